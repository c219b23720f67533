/**
 * What every hop does: records EXPECTs and locks, passes them on, and books their outcomes (rules
 * 6, 7 and 12).
 */
@NullMarked
package org.tidewater.ledger.relay;

import org.jspecify.annotations.NullMarked;
