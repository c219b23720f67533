/** What can go wrong with machines, disks, clocks and wires, by script or by chance. */
@NullMarked
package org.tidewater.simulator.fault;

import org.jspecify.annotations.NullMarked;
