/** An instruction by name: its terms go in, and an agreement comes out. */
@NullMarked
package org.tidewater.ledger.naming;

import org.jspecify.annotations.NullMarked;
