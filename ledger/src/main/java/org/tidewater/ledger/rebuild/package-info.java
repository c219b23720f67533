/**
 * Brings books that have gone back in time level with their neighbours. Start at {@link
 * org.tidewater.ledger.rebuild.Rebuild}.
 */
@NullMarked
package org.tidewater.ledger.rebuild;

import org.jspecify.annotations.NullMarked;
