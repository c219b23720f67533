/** A replica's dealings with its keeper: what a leader sends there, and a start takes back. */
@NullMarked
package org.tidewater.replica.kept;

import org.jspecify.annotations.NullMarked;
