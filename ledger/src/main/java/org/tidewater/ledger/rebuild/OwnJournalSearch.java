package org.tidewater.ledger.rebuild;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;

/** Looks for some attempts in a ledger's own journal, for its {@link Recollection}. */
public final class OwnJournalSearch {
  /** No attempt settles so long before its cut-off. */
  private static final long SLACK_MILLIS = 60_000;

  private final NavigableSet<Attempt> missing;
  private final NavigableSet<Attempt> found = new TreeSet<>(Evidence.BY_HASH);
  private final Postings postings;
  private @Nullable JournalLines lines;
  private boolean isDone;

  OwnJournalSearch(Postings postings, NavigableSet<Attempt> sought) {
    this.postings = postings;
    this.missing = sought;
  }

  /**
   * Reads some of the journal. It touches the disk and not the ledger, so any thread may call it.
   */
  public void read() {
    lines = lines == null ? open() : lines;
    for (int left = Deposition.LINES_A_STEP; left > 0 && !isDone; left--) {
      isDone = missing.isEmpty() || !lines.hasNext();
      if (!isDone && lines.next() instanceof JournalLine.Posting posting) {
        note(posting.cause());
      }
    }
  }

  /** What is older than the journal counts as booked, or an old payment could be made twice. */
  private JournalLines open() {
    missing.stream()
        .filter(one -> earliestMillis(one) < postings.keptFromMillis())
        .forEach(found::add);
    missing.removeAll(found);
    long fromMillis =
        missing.stream().mapToLong(OwnJournalSearch::earliestMillis).min().orElse(Long.MAX_VALUE);
    return new JournalLines(postings.tape(), postings.checkpointFor(fromMillis));
  }

  private static long earliestMillis(Attempt attempt) {
    return Math.max(0, attempt.cutoff().epochMillis() - SLACK_MILLIS);
  }

  /** An early release kept no cut-off, so its posting stands for every attempt under its hash. */
  private void note(Cause cause) {
    Cause.Proof proof = cause.proof();
    Receipt receipt = cause.receipt();
    if (proof == null || !Evidence.hasOneUnder(missing, proof.hash())) {
      return;
    }
    List<Attempt> its =
        missing.tailSet(new Attempt(proof.hash(), new Cutoff(0))).stream()
            .takeWhile(one -> one.hash().equals(proof.hash()))
            .filter(one -> receipt == null || receipt.cutoff().equals(one.cutoff()))
            .toList();
    found.addAll(its);
    its.forEach(missing::remove);
  }

  public boolean isDone() {
    return isDone;
  }

  /** Once it {@link #isDone}. Null after the last. */
  public Rebuilding.@Nullable Recalled nextPage() {
    boolean areBooked = !found.isEmpty();
    NavigableSet<Attempt> from = areBooked ? found : missing;
    List<Attempt> page = from.stream().limit(Deposition.PAGE_ITEMS).toList();
    page.forEach(from::remove);
    return page.isEmpty() ? null : new Rebuilding.Recalled(page, areBooked);
  }
}
