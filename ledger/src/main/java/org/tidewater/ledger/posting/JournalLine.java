package org.tidewater.ledger.posting;

import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/** One record of the journal. */
public sealed interface JournalLine {
  /**
   * A change to one account's balance in one asset.
   *
   * @param sequence its place among the ledger's postings, from 1 and without gaps
   * @param timeMillis the log's time
   * @param amount negative for a debit
   * @param balance the account's, afterwards
   */
  record Posting(
      long sequence,
      long timeMillis,
      AccountPath account,
      Asset asset,
      long amount,
      long balance,
      Cause cause)
      implements JournalLine {}

  /** Who did what, by the log's time. It follows any postings that it made at once. */
  record Acted(long timeMillis, Action action) implements JournalLine {}

  /** Begins a checkpoint, which states every balance in order of account, amid later postings. */
  record CheckpointBegun() implements JournalLine {}

  /** One balance of a checkpoint, as it is at this line. A balance of zero is left out. */
  record Carried(AccountPath account, Asset asset, long balance) implements JournalLine {}

  /** Every account up to this one has now been carried forward. */
  record CarriedThrough(AccountPath account) implements JournalLine {}

  /** Every account has now been carried forward. */
  record CheckpointEnded() implements JournalLine {}
}
