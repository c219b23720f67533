/** Clients that trade, resend, cancel and read on every replica, and record all that they see. */
@NullMarked
package org.tidewater.harness.exercise;

import org.jspecify.annotations.NullMarked;
