/** Simulated ports and faults under the real replica and ledger. */
@NullMarked
package org.tidewater.simulator;

import org.jspecify.annotations.NullMarked;
