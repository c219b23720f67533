package org.tidewater.ledger.rebuild;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;

/**
 * Which attempts the old books have booked. Their venue remembers each whose cut-off is later than
 * their time, unless a rebuild booked it. Of all others the journal is asked.
 */
public final class Recollection {
  private final NavigableSet<Attempt> asked = new TreeSet<>(Evidence.BY_HASH);
  private final NavigableSet<Attempt> booked = new TreeSet<>(Evidence.BY_HASH);
  private final NavigableSet<Attempt> unbooked = new TreeSet<>(Evidence.BY_HASH);

  /** A rebuild may have booked attempts with cut-offs up to this, and no venue remembers them. */
  private long forgottenMillis;

  private record Forgotten(long millis) {}

  Recollection() {}

  void noteForgotten(long cutoffMillis) {
    forgottenMillis = Math.max(forgottenMillis, cutoffMillis);
  }

  private boolean isTooLate(Attempt attempt, long booksMillis) {
    return attempt.cutoff().epochMillis() > Math.max(booksMillis, forgottenMillis);
  }

  void ask(Attempt attempt, long booksMillis) {
    if (!booked.contains(attempt) && !unbooked.contains(attempt)) {
      // That it is too late is kept, since this rebuild may yet forget later ones.
      (isTooLate(attempt, booksMillis) ? unbooked : asked).add(attempt);
    }
  }

  /** Whether the leader is to {@link #search} the journal. */
  public boolean isAwaited() {
    return !asked.isEmpty();
  }

  boolean isAwaitedFor(Attempt attempt) {
    return asked.contains(attempt);
  }

  boolean isAwaitedFor(HashLock hash) {
    return Evidence.hasOneUnder(asked, hash);
  }

  boolean isUnbooked(Attempt attempt, long booksMillis) {
    return isTooLate(attempt, booksMillis) || unbooked.contains(attempt);
  }

  public OwnJournalSearch search(Postings postings) {
    return new OwnJournalSearch(postings, new TreeSet<>(asked));
  }

  void take(Rebuilding.Recalled page) {
    for (Attempt attempt : page.attempts()) {
      if (asked.remove(attempt)) {
        (page.areBooked() ? booked : unbooked).add(attempt);
      }
    }
  }

  void clear() {
    all().forEach(Set::clear);
  }

  private List<Set<Attempt>> all() {
    return List.of(asked, booked, unbooked);
  }

  Section forgottenSection() {
    return Section.ofRecord(
        "forgotten-cutoffs",
        Forgotten.class,
        () -> new Forgotten(forgottenMillis),
        stored -> forgottenMillis = stored.millis());
  }

  /** It follows the evidence, whose reading asks everything again. */
  Section section() {
    return Section.flat(
        "recollection",
        out -> all().forEach(set -> out.writeList(set, Attempt::write)),
        in -> {
          clear();
          all().forEach(set -> set.addAll(in.readList(Attempt::read)));
        });
  }
}
