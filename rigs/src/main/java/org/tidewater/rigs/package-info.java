/** The commands that only test or measure. They are in a jar of their own, which no node runs. */
@NullMarked
package org.tidewater.rigs;

import org.jspecify.annotations.NullMarked;
