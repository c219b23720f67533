/** A leader's part in rebuilding its ledger from its neighbours, and in answering one of theirs. */
@NullMarked
package org.tidewater.replica.rebuild;

import org.jspecify.annotations.NullMarked;
