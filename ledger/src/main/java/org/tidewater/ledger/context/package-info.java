/**
 * What every part of a ledger shares: its configuration, the log's clock, timers, alarms and the
 * running digest.
 */
@NullMarked
package org.tidewater.ledger.context;

import org.jspecify.annotations.NullMarked;
