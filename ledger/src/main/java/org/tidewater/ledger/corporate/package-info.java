/**
 * Dividends and coupons. It keeps each account's position at a record time, passes the proceeds
 * down, turns vouchers into cash and pays the accounts. See docs/internals/corporate-actions.md.
 */
@NullMarked
package org.tidewater.ledger.corporate;

import org.jspecify.annotations.NullMarked;
