/** The record of a run: what clients sent and got back, and what was done to the network. */
@NullMarked
package org.tidewater.harness.history;

import org.jspecify.annotations.NullMarked;
