/** What an operator watches: metrics, and alarms in the log. */
@NullMarked
package org.tidewater.server.metrics;

import org.jspecify.annotations.NullMarked;
