/** What applying a trade costs at each role, on unreplicated ledgers in virtual time. */
@NullMarked
package org.tidewater.rigs.meter;

import org.jspecify.annotations.NullMarked;
