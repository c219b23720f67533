/** The {@code scenario} command: one class for each failure that it stages on real processes. */
@NullMarked
package org.tidewater.cli.scenario;

import org.jspecify.annotations.NullMarked;
