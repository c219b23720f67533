/** Judges a run against the six promises. */
@NullMarked
package org.tidewater.simulator.oracle;

import org.jspecify.annotations.NullMarked;
