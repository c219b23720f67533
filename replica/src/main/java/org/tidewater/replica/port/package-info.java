/** Everything that a host needs from outside. The server and the simulator each supply a set. */
@NullMarked
package org.tidewater.replica.port;

import org.jspecify.annotations.NullMarked;
