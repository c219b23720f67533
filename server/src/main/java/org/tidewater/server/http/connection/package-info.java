/** One connection: its limits, its requests' bodies, and the order of its requests and replies. */
@NullMarked
package org.tidewater.server.http.connection;

import org.jspecify.annotations.NullMarked;
