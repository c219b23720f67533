/** The deepest route that a network may have, and a party at each end, for scenarios to strike. */
@NullMarked
package org.tidewater.rigs.scenario.route;

import org.jspecify.annotations.NullMarked;
