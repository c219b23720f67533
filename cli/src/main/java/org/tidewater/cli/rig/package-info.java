/** A network of real processes on this machine, and the faults that can be done to them. */
@NullMarked
package org.tidewater.cli.rig;

import org.jspecify.annotations.NullMarked;
