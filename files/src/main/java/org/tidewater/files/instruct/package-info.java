/** Instruction files, as CSV or sese.023, and what a ledger says back to them. */
@NullMarked
package org.tidewater.files.instruct;

import org.jspecify.annotations.NullMarked;
