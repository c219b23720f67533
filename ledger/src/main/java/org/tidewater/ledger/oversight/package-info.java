/** What waits for a second person, and the record of who did what. None of it leaves the ledger. */
@NullMarked
package org.tidewater.ledger.oversight;

import org.jspecify.annotations.NullMarked;
