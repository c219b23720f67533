/** The commands that run a node or a local network. */
@NullMarked
package org.tidewater.cli.network;

import org.jspecify.annotations.NullMarked;
