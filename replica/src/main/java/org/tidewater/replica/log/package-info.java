/** The replicated log as values: positions, entries, what an entry holds, and replaying them. */
@NullMarked
package org.tidewater.replica.log;

import org.jspecify.annotations.NullMarked;
