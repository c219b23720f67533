/** The {@code scenario} command: one class for each failure that it stages on real processes. */
@NullMarked
package org.tidewater.rigs.scenario;

import org.jspecify.annotations.NullMarked;
