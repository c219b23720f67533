/** Everything that one ledger can say to another through its log, and how it is encoded. */
@NullMarked
package org.tidewater.protocol.message;

import org.jspecify.annotations.NullMarked;
