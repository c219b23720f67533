/** The network port: packets between hosts over mutual TLS. */
@NullMarked
package org.tidewater.server.peer;

import org.jspecify.annotations.NullMarked;
