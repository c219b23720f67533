/** Coming back with a disk that may be old or empty: sessions, the right to vote, and copies. */
@NullMarked
package org.tidewater.replica.rejoin;

import org.jspecify.annotations.NullMarked;
