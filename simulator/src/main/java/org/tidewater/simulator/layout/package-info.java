/** A network's shape, its placement on machines, and the running whole. */
@NullMarked
package org.tidewater.simulator.layout;

import org.jspecify.annotations.NullMarked;
