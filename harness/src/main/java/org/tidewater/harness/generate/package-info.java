/** Draws workloads from a seed: ordinary markets, and cases of scarce liquidity. */
@NullMarked
package org.tidewater.harness.generate;

import org.jspecify.annotations.NullMarked;
