/** The disk port: real files. */
@NullMarked
package org.tidewater.server.disk;

import org.jspecify.annotations.NullMarked;
