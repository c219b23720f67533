/** The frames that hosts exchange, their encoding, and packing them by destination. */
@NullMarked
package org.tidewater.replica.wire;

import org.jspecify.annotations.NullMarked;
