/** Turns a seed into a network, a workload and faults, and runs many seeds. */
@NullMarked
package org.tidewater.simulator.seed;

import org.jspecify.annotations.NullMarked;
