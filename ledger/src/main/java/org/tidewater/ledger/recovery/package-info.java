/** Instructions and requests from before a loss. */
@NullMarked
package org.tidewater.ledger.recovery;

import org.jspecify.annotations.NullMarked;
