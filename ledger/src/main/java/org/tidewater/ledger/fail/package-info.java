/** The daily record of instructions that missed a cut-off. */
@NullMarked
package org.tidewater.ledger.fail;

import org.jspecify.annotations.NullMarked;
