/** How assets, amounts and times are spelled outside the ledger. */
@NullMarked
package org.tidewater.api.text;

import org.jspecify.annotations.NullMarked;
