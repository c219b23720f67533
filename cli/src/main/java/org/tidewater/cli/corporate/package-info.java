/** The commands that announce, pay and show dividends and coupons. */
@NullMarked
package org.tidewater.cli.corporate;

import org.jspecify.annotations.NullMarked;
