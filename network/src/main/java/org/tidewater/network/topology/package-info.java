/** The shape of a whole network, which only a test rig or a local network knows. */
@NullMarked
package org.tidewater.network.topology;

import org.jspecify.annotations.NullMarked;
