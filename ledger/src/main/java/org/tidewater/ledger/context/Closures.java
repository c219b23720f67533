package org.tidewater.ledger.context;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.LedgerName;

/** Where an operator has stopped new work: from some children, or from all children and clients. */
public final class Closures {
  /**
   * One child's suspension, or the drain.
   *
   * @param hasLeft whether the child was found empty, so that nobody need wait for it
   */
  public record Closure(boolean closed, Revision revision, boolean hasLeft) {
    private static final Closure NEVER_CLOSED = new Closure(false, Revision.FIRST, false);

    private void addTo(RunningDigest digest) {
      long mark = 2 * revision.number() + (closed ? 1 : 0);
      digest.mix(hasLeft ? -mark : mark);
    }
  }

  /** A child that is resumed stays here, for its revision. */
  private final Map<LedgerName, Closure> suspensions = new TreeMap<>();

  private final Map<LedgerName, Revision> excusedAt = new TreeMap<>();

  private Closure drain = Closure.NEVER_CLOSED;
  private boolean holdsCards;
  private boolean keepsAllPostings;

  /** A child's suspension or, given null, the drain. */
  public Closure of(@Nullable LedgerName child) {
    return child == null ? drain : suspensions.getOrDefault(child, Closure.NEVER_CLOSED);
  }

  public boolean isDraining() {
    return drain.closed();
  }

  public boolean isSuspended(LedgerName child) {
    return of(child).closed();
  }

  public boolean shutsOut(LedgerName child) {
    return isDraining() || isSuspended(child);
  }

  public void set(@Nullable LedgerName child, boolean closed) {
    Closure next = new Closure(closed, of(child).revision().next(), closed && of(child).hasLeft());
    if (child == null) {
      drain = next;
      holdsCards &= closed;
    } else {
      suspensions.put(child, next);
    }
  }

  /** Suspends a child that books which went back are to go on without. */
  public void excuse(LedgerName child) {
    set(child, true);
    excusedAt.put(child, of(child).revision());
  }

  /** Whether it is suspended only for that, and no operator has had a word on it since. */
  public boolean isExcused(LedgerName child) {
    return of(child).revision().equals(excusedAt.get(child));
  }

  public boolean hasLeft(LedgerName child) {
    return of(child).hasLeft();
  }

  public void markLeft(LedgerName child) {
    suspensions.put(child, new Closure(true, of(child).revision().next(), true));
  }

  /** It has settled something since, in a span that is lost. It stays suspended. */
  public void forgetLeaving(LedgerName child) {
    if (hasLeft(child)) {
      suspensions.put(child, new Closure(true, of(child).revision().next(), false));
    }
  }

  /** No books can show what was forbidden or raised in the span that they have lost. */
  public void closeAfterLoss(boolean hasCards) {
    set(null, true);
    holdsCards |= hasCards;
    keepsAllPostings = true;
  }

  /** Whether the drain can end only on an operator's word that the cards are right. */
  public boolean holdsCards() {
    return holdsCards;
  }

  /** Whether no operator has stated a keeping time since a loss. */
  public boolean keepsAllPostings() {
    return keepsAllPostings;
  }

  void noteKeepingTime() {
    keepsAllPostings = false;
  }

  void addTo(RunningDigest digest) {
    drain.addTo(digest);
    suspensions.values().forEach(suspension -> suspension.addTo(digest));
  }

  private record Stored(
      Closure drain,
      Map<LedgerName, Closure> suspensions,
      boolean holdsCards,
      boolean keepsAllPostings,
      @Nullable Map<LedgerName, Revision> excusedAt) {}

  Section section() {
    return Section.ofRecord(
        "closures",
        Stored.class,
        () ->
            new Stored(
                drain,
                new TreeMap<>(suspensions),
                holdsCards,
                keepsAllPostings,
                new TreeMap<>(excusedAt)),
        stored -> {
          drain = stored.drain();
          holdsCards = stored.holdsCards();
          keepsAllPostings = stored.keepsAllPostings();
          suspensions.putAll(stored.suspensions());
          excusedAt.putAll(requireNonNullElse(stored.excusedAt(), Map.of()));
        });
  }
}
