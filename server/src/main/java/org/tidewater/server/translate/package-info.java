/**
 * Between the API's documents and the ledger's types. Every value from a client is checked here.
 */
@NullMarked
package org.tidewater.server.translate;

import org.jspecify.annotations.NullMarked;
