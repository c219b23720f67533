/** One institution at the limits of a ledger, in replicas with a fixed heap. */
@NullMarked
package org.tidewater.rigs.scenario.large;

import org.jspecify.annotations.NullMarked;
