/** The {@code workload} and {@code bench} commands, and the faults that can run beside a replay. */
@NullMarked
package org.tidewater.rigs.bench;

import org.jspecify.annotations.NullMarked;
