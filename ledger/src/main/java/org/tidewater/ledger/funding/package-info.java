/** Which instructions keep their funds, and how the allocator reaches them. */
@NullMarked
package org.tidewater.ledger.funding;

import org.jspecify.annotations.NullMarked;
