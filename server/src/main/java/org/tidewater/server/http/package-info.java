/**
 * The HTTP API. It runs on its host's event loop, so it calls replicas directly and takes no locks.
 * This package reads each request and hands it to the one below that serves it.
 */
@NullMarked
package org.tidewater.server.http;

import org.jspecify.annotations.NullMarked;
