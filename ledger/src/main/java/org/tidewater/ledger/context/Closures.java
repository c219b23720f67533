package org.tidewater.ledger.context;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.LedgerName;

/** Where an operator has stopped new work: from some children, or from all children and clients. */
public final class Closures {
  /** One child's suspension, or the drain. */
  public record Closure(boolean closed, Revision revision) {
    private static final Closure NEVER_CLOSED = new Closure(false, Revision.FIRST);

    private void addTo(RunningDigest digest) {
      digest.mix(2 * revision.number() + (closed ? 1 : 0));
    }
  }

  /** A child that is resumed stays here, for its revision. */
  private final Map<LedgerName, Closure> suspensions = new TreeMap<>();

  private Closure drain = Closure.NEVER_CLOSED;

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
    Closure next = new Closure(closed, of(child).revision().next());
    if (child == null) {
      drain = next;
    } else {
      suspensions.put(child, next);
    }
  }

  void addTo(RunningDigest digest) {
    drain.addTo(digest);
    suspensions.values().forEach(suspension -> suspension.addTo(digest));
  }

  private record Stored(Closure drain, Map<LedgerName, Closure> suspensions) {}

  Section section() {
    return Section.ofRecord(
        "closures",
        Stored.class,
        () -> new Stored(drain, new TreeMap<>(suspensions)),
        stored -> {
          drain = stored.drain();
          suspensions.putAll(stored.suspensions());
        });
  }
}
