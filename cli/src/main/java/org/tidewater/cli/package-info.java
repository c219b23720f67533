/** The tidewater command. */
@NullMarked
package org.tidewater.cli;

import org.jspecify.annotations.NullMarked;
