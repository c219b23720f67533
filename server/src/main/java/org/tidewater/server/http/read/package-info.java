/** Answers from the books: look-ups, balances, listings, events and history. */
@NullMarked
package org.tidewater.server.http.read;

import org.jspecify.annotations.NullMarked;
