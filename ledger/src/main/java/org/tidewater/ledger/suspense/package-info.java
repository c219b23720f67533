/** Settlements that a rebuilt ledger knows of, and cannot yet put to an account. */
@NullMarked
package org.tidewater.ledger.suspense;

import org.jspecify.annotations.NullMarked;
