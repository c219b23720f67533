/** Clients' requests: who may ask, repeats, vetting and controls. */
@NullMarked
package org.tidewater.ledger.intake;

import org.jspecify.annotations.NullMarked;
