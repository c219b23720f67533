/** The keeper: it holds ledgers' sealed logs beyond their replicas, and can read none of them. */
@NullMarked
package org.tidewater.replica.keeper;

import org.jspecify.annotations.NullMarked;
