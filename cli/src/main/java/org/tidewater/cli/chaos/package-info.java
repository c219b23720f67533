/** Runs real processes under load and every kind of fault, and has the history judged. */
@NullMarked
package org.tidewater.cli.chaos;

import org.jspecify.annotations.NullMarked;
