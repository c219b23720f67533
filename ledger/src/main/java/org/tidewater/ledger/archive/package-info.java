/**
 * Finished instructions, kept for look-up, idempotency and each client's events. They are stored as
 * pages of bytes, which cost the collector nothing and which snapshots share.
 */
@NullMarked
package org.tidewater.ledger.archive;

import org.jspecify.annotations.NullMarked;
