/**
 * Matches instructions by name with their counterparties', through sealed notes. It owns the
 * allegements, and knows nothing of accounts or locks. model/matching.pml has its rules.
 */
@NullMarked
package org.tidewater.ledger.matching;

import org.jspecify.annotations.NullMarked;
