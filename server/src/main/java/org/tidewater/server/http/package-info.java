/**
 * The HTTP API. It runs on its host's event loop, so it calls replicas directly and takes no locks.
 */
@NullMarked
package org.tidewater.server.http;

import org.jspecify.annotations.NullMarked;
