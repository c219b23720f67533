/** Where a network's replicas go, and the keys and files that each process is given. */
@NullMarked
package org.tidewater.cli.layout;

import org.jspecify.annotations.NullMarked;
