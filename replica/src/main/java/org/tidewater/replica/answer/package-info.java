/** What a replica tells its callers. */
@NullMarked
package org.tidewater.replica.answer;

import org.jspecify.annotations.NullMarked;
