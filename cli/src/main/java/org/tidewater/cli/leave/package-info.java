/** The commands that move an institution to a new ledger, and close the one that it has left. */
@NullMarked
package org.tidewater.cli.leave;

import org.jspecify.annotations.NullMarked;
