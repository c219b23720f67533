/** Starts, finds, asks and stops the nodes' processes on this machine. */
@NullMarked
package org.tidewater.cli.local;

import org.jspecify.annotations.NullMarked;
