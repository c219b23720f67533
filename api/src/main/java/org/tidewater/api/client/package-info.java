/**
 * The asynchronous Java client. A {@link org.tidewater.api.client.Connector} owns the threads, and
 * makes a {@link org.tidewater.api.client.LedgerClient} for each ledger.
 */
@NullMarked
package org.tidewater.api.client;

import org.jspecify.annotations.NullMarked;
