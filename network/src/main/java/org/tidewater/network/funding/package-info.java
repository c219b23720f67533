/** Puts opening holdings on a network, and takes them off, through its public API. */
@NullMarked
package org.tidewater.network.funding;

import org.jspecify.annotations.NullMarked;
