/** The HTTP API's types and the Java client. */
@NullMarked
package org.tidewater.api;

import org.jspecify.annotations.NullMarked;
