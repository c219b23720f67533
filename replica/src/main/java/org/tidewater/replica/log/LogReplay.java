package org.tidewater.replica.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.StateMachine;

/**
 * Rebuilds a replica from a ledger at some position and runs of entries, which come from its own
 * disk or from a peer. An entry is taken only if it continues the log, so whatever is missing from
 * the input, the result is a log that some leader once had.
 */
public final class LogReplay {
  /** Applied entries that are kept, so that a peer a little behind needs no copy of the ledger. */
  private static final int HISTORY = 16;

  private final StateMachine ledger;
  private final ArrayDeque<Entry> history = new ArrayDeque<>();
  private final ArrayDeque<Entry> unapplied = new ArrayDeque<>();
  private Position beforeHistory;
  private Position applied;
  private Lineage lineage;

  public LogReplay(StateMachine ledger, Position applied, Lineage lineage) {
    this.ledger = ledger;
    this.lineage = lineage;
    this.applied = applied;
    this.beforeHistory = applied;
  }

  /**
   * Writes a run over the end of the log.
   *
   * @param committed an index that was known to be committed in the log that the run is from
   * @return whether any of its entries was taken
   */
  public boolean add(EntryRun run, long committed) {
    EntryBody.checkRules(run, ledger);
    boolean taken = false;
    Position previous = run.previous();
    if (run.entries().isEmpty() && previous.equals(last())) {
      applyThrough(committed);
    }
    for (Entry entry : run.entries()) {
      while (!unapplied.isEmpty() && unapplied.getLast().index() >= entry.index()) {
        unapplied.removeLast();
      }
      if (entry.index() > applied.index()) {
        if (!previous.equals(last())) {
          break;
        }
        unapplied.add(entry);
        taken = true;
        applyThrough(committed);
      }
      previous = entry.position();
    }
    return taken;
  }

  private void applyThrough(long committed) {
    while (!unapplied.isEmpty() && unapplied.getFirst().index() <= committed) {
      Entry entry = unapplied.removeFirst();
      EntryBody.apply(entry.body(), ledger, (_, _) -> {});
      lineage = lineage.advance(applied, entry.position());
      applied = entry.position();
      history.add(entry);
      if (history.size() > HISTORY) {
        beforeHistory = history.removeFirst().position();
      }
    }
  }

  private Position last() {
    return unapplied.isEmpty() ? applied : unapplied.getLast().position();
  }

  public StateMachine ledger() {
    return ledger;
  }

  public Position applied() {
    return applied;
  }

  public Lineage lineage() {
    return lineage;
  }

  /** The end of the log, from a little before {@link #applied}. */
  public EntryRun log() {
    List<Entry> entries = new ArrayList<>(history);
    entries.addAll(unapplied);
    return new EntryRun(beforeHistory, entries);
  }
}
