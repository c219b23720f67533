/** A process's TLS identity, and which operators it trusts. */
@NullMarked
package org.tidewater.server.tls;

import org.jspecify.annotations.NullMarked;
