/** The yardstick for a run: what a settler with no delay and no locks would have settled. */
@NullMarked
package org.tidewater.harness.ideal;

import org.jspecify.annotations.NullMarked;
