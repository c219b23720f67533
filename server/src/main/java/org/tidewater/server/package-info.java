/** The real ports, TLS, HTTP, configuration and metrics. */
@NullMarked
package org.tidewater.server;

import org.jspecify.annotations.NullMarked;
