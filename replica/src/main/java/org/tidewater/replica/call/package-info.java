/** What writes and reads share: waiting on a leader, asking again, and timing out. */
@NullMarked
package org.tidewater.replica.call;

import org.jspecify.annotations.NullMarked;
