/**
 * Flat storage for state that is large and changes often: rows of numbers in pages, an index and
 * timers over them, and views of one moment that another thread can write out. Which slot a row has
 * may differ between replicas, so no result depends on it.
 */
@NullMarked
package org.tidewater.ledger.table;

import org.jspecify.annotations.NullMarked;
