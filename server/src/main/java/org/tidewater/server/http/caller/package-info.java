/** Who may call each ledger, and how much of its replica each may take. */
@NullMarked
package org.tidewater.server.http.caller;

import org.jspecify.annotations.NullMarked;
