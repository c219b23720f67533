/**
 * Accounts and what they hold. Every change of a balance goes through {@link
 * org.tidewater.ledger.book.Book}.
 */
@NullMarked
package org.tidewater.ledger.book;

import org.jspecify.annotations.NullMarked;
