/** Issuing an operator's keys and certificates. A running node does not use it. */
@NullMarked
package org.tidewater.server.pki;

import org.jspecify.annotations.NullMarked;
