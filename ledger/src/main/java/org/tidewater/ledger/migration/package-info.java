/**
 * All that only opens the books of earlier releases. It turns their bytes into today's sections,
 * and spells out each old layout itself, so the live classes may change without breaking it.
 */
@NullMarked
package org.tidewater.ledger.migration;

import org.jspecify.annotations.NullMarked;
