/**
 * Finished instructions and refusals, kept for look-up, idempotency and each client's events. They
 * and their indexes are on disk.
 */
@NullMarked
package org.tidewater.ledger.archive;

import org.jspecify.annotations.NullMarked;
