/** When a funded instruction may start, and when a new one is put off. */
@NullMarked
package org.tidewater.ledger.admission;

import org.jspecify.annotations.NullMarked;
