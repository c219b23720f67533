/**
 * Who gets an account's funds. The {@link org.tidewater.ledger.liquidity.Allocator} decides, by the
 * rules in docs/integrate/liquidity.md.
 */
@NullMarked
package org.tidewater.ledger.liquidity;

import org.jspecify.annotations.NullMarked;
