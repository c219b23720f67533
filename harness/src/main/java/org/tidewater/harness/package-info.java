/** Workloads, load, recorded histories and their checker. */
@NullMarked
package org.tidewater.harness;

import org.jspecify.annotations.NullMarked;
