/** The runbook for disasters, as rules from what a ledger shows to what its operator does next. */
@NullMarked
package org.tidewater.cli.runbook;

import org.jspecify.annotations.NullMarked;
