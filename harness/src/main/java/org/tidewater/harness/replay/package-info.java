/** Replays a workload's trades in an open loop, and records what each party is told. */
@NullMarked
package org.tidewater.harness.replay;

import org.jspecify.annotations.NullMarked;
