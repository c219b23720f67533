/** Simulated time, chance, disks, wires and machines: the ports under a real host. */
@NullMarked
package org.tidewater.simulator.world;

import org.jspecify.annotations.NullMarked;
