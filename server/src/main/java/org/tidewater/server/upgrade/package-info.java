/** Carries stopped replicas over from the rules that wrote their logs to this program's. */
@NullMarked
package org.tidewater.server.upgrade;

import org.jspecify.annotations.NullMarked;
