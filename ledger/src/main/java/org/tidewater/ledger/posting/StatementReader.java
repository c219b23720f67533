package org.tidewater.ledger.posting;

import java.util.Iterator;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/**
 * Draws one statement from the journal in one pass: the opening balances, then each movement, then
 * the closing balances. It holds one page and a figure for each asset.
 */
public final class StatementReader {
  private final StatementQuery query;
  private final Iterator<JournalLine> lines;
  private final SortedMap<Asset, Long> balances = new TreeMap<>();
  private JournalLine.@Nullable Posting next;

  /** Reads as far as the period's first movement. The period must be kept. */
  public StatementReader(Postings postings, StatementQuery query) {
    this.query = query;
    Checkpoint checkpoint = postings.checkpointFor(query.fromMillis());
    lines = new JournalLines(postings.tape(), checkpoint);
    if (checkpoint.fromMillis() > 0) {
      readCheckpoint();
    }
    next = read();
    while (next != null && next.timeMillis() < query.fromMillis()) {
      add(next.asset(), next.amount());
      next = read();
    }
  }

  /** A posting amid a checkpoint counts only if no later line will carry its effect. */
  private void readCheckpoint() {
    AccountPath passed = null;
    for (JournalLine line = lines.next();
        !(line instanceof JournalLine.CheckpointEnded);
        line = lines.next()) {
      if (line instanceof JournalLine.CarriedThrough through) {
        passed = through.account();
      } else if (line instanceof JournalLine.Carried carried
          && query.covers(carried.account(), carried.asset())) {
        add(carried.asset(), carried.balance());
      } else if (line instanceof JournalLine.Posting posting
          && passed != null
          && posting.account().compareTo(passed) <= 0
          && query.covers(posting.account(), posting.asset())) {
        add(posting.asset(), posting.amount());
      }
    }
  }

  /**
   * Each asset's balance after the movements taken so far: the opening, and at last the closing.
   */
  public SortedMap<Asset, Long> balances() {
    return new TreeMap<>(balances);
  }

  /** The next movement, or null when the period has no more. */
  public JournalLine.@Nullable Posting nextMovement() {
    JournalLine.Posting movement = next;
    if (movement != null) {
      add(movement.asset(), movement.amount());
      next = read();
    }
    return movement;
  }

  private JournalLine.@Nullable Posting read() {
    while (lines.hasNext()) {
      if (lines.next() instanceof JournalLine.Posting posting) {
        if (posting.timeMillis() >= query.toMillis()) {
          return null;
        }
        if (query.covers(posting.account(), posting.asset())) {
          return posting;
        }
      }
    }
    return null;
  }

  private void add(Asset asset, long amount) {
    balances.merge(asset, amount, Long::sum);
  }
}
