/** Simulated clients, and the record of what they asked and were told. */
@NullMarked
package org.tidewater.simulator.client;

import org.jspecify.annotations.NullMarked;
