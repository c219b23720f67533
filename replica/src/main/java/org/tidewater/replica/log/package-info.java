/**
 * The replicated log as values: positions, entries, what an entry holds, and replaying them.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Entry body.</b> Empty for a term's first entry. Otherwise version (1), rules (8), time
 *       (8), then items to the end: {@code 1} and a command; or {@code 2}, a batch's id (8), its
 *       count (4) and its commands ({@code bytes}).
 * </ul>
 */
@NullMarked
package org.tidewater.replica.log;

import org.jspecify.annotations.NullMarked;
