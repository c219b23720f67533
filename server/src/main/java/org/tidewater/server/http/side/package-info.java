/** Work towards a reply that is too long for the loop, and so has a thread of its own. */
@NullMarked
package org.tidewater.server.http.side;

import org.jspecify.annotations.NullMarked;
