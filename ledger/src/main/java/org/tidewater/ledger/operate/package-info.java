/**
 * What operators do to a whole ledger: admitting children, stopping new work, and restoring it from
 * a backup.
 */
@NullMarked
package org.tidewater.ledger.operate;

import org.jspecify.annotations.NullMarked;
