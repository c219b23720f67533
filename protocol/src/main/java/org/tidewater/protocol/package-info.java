/** Values, neighbour messages, their encoding and the ladder. */
@NullMarked
package org.tidewater.protocol;

import org.jspecify.annotations.NullMarked;
