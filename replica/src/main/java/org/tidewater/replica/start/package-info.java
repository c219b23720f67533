/** Whether books may serve after a start: the evidence, and the one rule that weighs it. */
@NullMarked
package org.tidewater.replica.start;

import org.jspecify.annotations.NullMarked;
