/** The endpoints, and what a request's head says: its caller, its endpoint and its parameters. */
@NullMarked
package org.tidewater.server.http.route;

import org.jspecify.annotations.NullMarked;
