/** ISO 20022 requests about instructions that were sent before, and their answers. */
@NullMarked
package org.tidewater.server.http.message;

import org.jspecify.annotations.NullMarked;
