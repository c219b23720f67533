/** Turns documents into commands, alone or in batches, and their results into replies. */
@NullMarked
package org.tidewater.server.http.write;

import org.jspecify.annotations.NullMarked;
