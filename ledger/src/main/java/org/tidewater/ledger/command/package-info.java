/** What can be put to a ledger through its log, what it answers, and how both are encoded. */
@NullMarked
package org.tidewater.ledger.command;

import org.jspecify.annotations.NullMarked;
