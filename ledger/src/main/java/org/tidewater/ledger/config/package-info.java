/**
 * What one ledger is told about itself and its neighbours. All its replicas must be told the same.
 */
@NullMarked
package org.tidewater.ledger.config;

import org.jspecify.annotations.NullMarked;
