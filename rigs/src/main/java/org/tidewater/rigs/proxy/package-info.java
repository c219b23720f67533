/** Proxies between processes, at which a rig cuts or slows the network. */
@NullMarked
package org.tidewater.rigs.proxy;

import org.jspecify.annotations.NullMarked;
