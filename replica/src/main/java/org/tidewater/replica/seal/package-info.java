/** A ledger's key, and the encryption of whatever leaves its machines to be stored. */
@NullMarked
package org.tidewater.replica.seal;

import org.jspecify.annotations.NullMarked;
