/**
 * Finished instructions and refusals, kept for look-up, idempotency and each client's events. They
 * and their indexes are on disk.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Outcome.</b> The client's number, the event, the reference, the order as in the log but
 *       with no ticket that only repeats its terms, {@code 0x80} with the status and {@code 0x10}
 *       if a cancel was asked for (1), and the time. A trade or transfer then has its hash (32) and
 *       milestones. Times are distances from a near one, as {@code Outcome} says.
 *   <li><b>Outcome of 0.1.</b> The same fields, with an order whose first byte is 1 to 4, and 0 or
 *       1 after it. A tape may have both types.
 *   <li><b>Record of the register.</b> {@code 0} and an outcome. Or a refusal: its subject's kind
 *       (1: a reference, 2: another client's control, 3: a grant, 4: a child), owner and name
 *       ({@code text}), how many came before and its number ({@code number}, 0 if it is for good),
 *       a checksum of the order (4), the reason and field ({@code text}), and the allocation plus
 *       one.
 * </ul>
 */
@NullMarked
package org.tidewater.ledger.archive;

import org.jspecify.annotations.NullMarked;
