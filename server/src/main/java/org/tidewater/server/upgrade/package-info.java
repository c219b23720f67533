/**
 * Carries stopped replicas over from the rules that wrote their logs to this program's.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Draft of an upgrade.</b> A zip of the host's new folder. Its {@code
 *       upgraded-to-RULES.json} has the host, its settings, the SHA-256 of the folder that was
 *       gathered, and each ledger's position and whether this log was counted.
 * </ul>
 */
@NullMarked
package org.tidewater.server.upgrade;

import org.jspecify.annotations.NullMarked;
