/**
 * Numbers each change of status for the clients that ask, so that they need not poll. It only looks
 * at the books, and nothing of it leaves the ledger but to that client.
 */
@NullMarked
package org.tidewater.ledger.feed;

import org.jspecify.annotations.NullMarked;
