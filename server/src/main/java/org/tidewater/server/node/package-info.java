/** One process, put together from its configuration. */
@NullMarked
package org.tidewater.server.node;

import org.jspecify.annotations.NullMarked;
