/** The commands for approvals, and for the record of who did what. */
@NullMarked
package org.tidewater.cli.oversight;

import org.jspecify.annotations.NullMarked;
