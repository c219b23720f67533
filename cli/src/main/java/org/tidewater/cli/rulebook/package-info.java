/** The commands for the network's calendar, tolerances and instruments, and for fails. */
@NullMarked
package org.tidewater.cli.rulebook;

import org.jspecify.annotations.NullMarked;
