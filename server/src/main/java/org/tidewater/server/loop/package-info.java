/** The event loop that drives one host, and its clock, randomness and background ports. */
@NullMarked
package org.tidewater.server.loop;

import org.jspecify.annotations.NullMarked;
