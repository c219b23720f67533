/** A replica as a member of its group: its ledger, kept in step with its peers' across restarts. */
@NullMarked
package org.tidewater.replica.member;

import org.jspecify.annotations.NullMarked;
