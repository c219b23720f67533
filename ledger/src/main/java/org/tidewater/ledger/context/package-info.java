/** What every part of a ledger shares: its configuration, the log's clock, timers and alarms. */
@NullMarked
package org.tidewater.ledger.context;

import org.jspecify.annotations.NullMarked;
