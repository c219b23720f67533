/** A keeper as a process: its connections, and its files on a real disk. */
@NullMarked
package org.tidewater.server.keeper;

import org.jspecify.annotations.NullMarked;
