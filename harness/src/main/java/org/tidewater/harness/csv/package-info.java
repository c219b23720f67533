/** Reads CSV tables as people save them, and writes clean ones. */
@NullMarked
package org.tidewater.harness.csv;

import org.jspecify.annotations.NullMarked;
