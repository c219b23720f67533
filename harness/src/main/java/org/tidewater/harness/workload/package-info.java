/** A network, its opening holdings and its trades, and the folder that stores them. */
@NullMarked
package org.tidewater.harness.workload;

import org.jspecify.annotations.NullMarked;
