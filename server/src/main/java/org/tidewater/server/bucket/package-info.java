/** The real object store, over the S3 protocol. */
@NullMarked
package org.tidewater.server.bucket;

import org.jspecify.annotations.NullMarked;
