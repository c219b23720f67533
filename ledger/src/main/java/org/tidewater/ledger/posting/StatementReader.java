package org.tidewater.ledger.posting;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/**
 * Draws one statement from the journal in one pass: the opening balances, then each movement, then
 * the closing balances. It holds one page and a figure for each asset.
 */
public final class StatementReader {
  private final StatementQuery query;
  private final JournalLines lines;
  private final SortedMap<Asset, Long> balances;
  private JournalLine.@Nullable Posting next;

  /**
   * Reads every page from the last checkpoint to the period's first movement, which {@link
   * AccountHistory} avoids. The period must be kept.
   */
  public StatementReader(Postings postings, StatementQuery query) {
    this(
        query,
        new TreeMap<>(),
        new JournalLines(
            postings.tape(),
            postings.checkpointFor(query.fromMillis()).address(),
            new LineReader(query.account(), _ -> {})));
    open(postings.checkpointFor(query.fromMillis()), IntUnaryOperator.identity());
  }

  /** From the opening balances, and lines that begin no later than the period. */
  StatementReader(StatementQuery query, SortedMap<Asset, Long> opening, JournalLines lines) {
    this.query = query;
    this.balances = opening;
    this.lines = lines.until(query.toMillis());
  }

  /** From lines that begin in a checkpoint, after which only some stretches are wanted. */
  static StatementReader from(
      Checkpoint checkpoint, JournalLines lines, StatementQuery query, IntUnaryOperator wanted) {
    StatementReader reader = new StatementReader(query, new TreeMap<>(), lines);
    reader.open(checkpoint, wanted);
    return reader;
  }

  private void open(Checkpoint checkpoint, IntUnaryOperator wanted) {
    if (checkpoint.fromMillis() > 0) {
      readCheckpoint();
    }
    lines.skipping(wanted);
    next = read(0);
    while (next != null && next.timeMillis() < query.fromMillis()) {
      add(next.asset(), next.amount());
      next = read(0);
    }
  }

  /** Whether a checkpoint has no more to say of an account or a group after this line. */
  static boolean endsCarrying(JournalLine line, @Nullable AccountPath top) {
    return line instanceof JournalLine.CheckpointEnded
        || (line instanceof JournalLine.CarriedThrough(AccountPath last)
            && top != null
            && last.compareTo(top) > 0
            && !top.contains(last));
  }

  /** A posting amid a checkpoint counts only if no later line will carry its effect. */
  private void readCheckpoint() {
    AccountPath passed = null;
    for (JournalLine line = lines.next();
        !endsCarrying(line, query.account());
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
    JournalLine.Posting movement = next != null ? next : read(query.fromMillis());
    next = null;
    if (movement != null) {
      add(movement.asset(), movement.amount());
    }
    return movement;
  }

  private JournalLine.@Nullable Posting read(long fromMillis) {
    while (lines.hasNext()) {
      if (lines.next() instanceof JournalLine.Posting posting
          && posting.timeMillis() >= fromMillis
          && query.covers(posting.account(), posting.asset())) {
        return posting;
      }
    }
    return null;
  }

  private void add(Asset asset, long amount) {
    balances.merge(asset, amount, Long::sum);
  }
}
