/** The two roots as real processes, under load from mock custodians and banks. */
@NullMarked
package org.tidewater.rigs.meter.roots;

import org.jspecify.annotations.NullMarked;
