/**
 * The tagged sections in which a snapshot holds a ledger's state. Each part of the ledger owns its
 * own, and knows nothing of the others or of earlier releases.
 */
@NullMarked
package org.tidewater.ledger.section;

import org.jspecify.annotations.NullMarked;
