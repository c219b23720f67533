/** What can be read from a ledger without changing it. */
@NullMarked
package org.tidewater.ledger.view;

import org.jspecify.annotations.NullMarked;
