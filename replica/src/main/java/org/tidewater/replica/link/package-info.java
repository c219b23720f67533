/** Carrying each ledger's committed outboxes to its neighbours, in order and exactly once. */
@NullMarked
package org.tidewater.replica.link;

import org.jspecify.annotations.NullMarked;
