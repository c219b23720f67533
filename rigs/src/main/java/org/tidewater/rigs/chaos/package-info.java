/** Runs real processes under load and every kind of fault, and has the history judged. */
@NullMarked
package org.tidewater.rigs.chaos;

import org.jspecify.annotations.NullMarked;
