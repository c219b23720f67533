/** Accounts anywhere in a network, and what they hold. */
@NullMarked
package org.tidewater.network.holding;

import org.jspecify.annotations.NullMarked;
