package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Books a child's settlement as soon as both links have shown it, and forgets it. The books then
 * stand as if they had gone back less far. Only the witnesses that this waits for are asked for
 * another page, so the evidence holds about one page of each. See journal/rebuilding-in-step.md.
 */
final class EarlyBooking {
  /** More than a page brings, so that it catches up. */
  private static final int MOST_STEPS = 2 * Deposition.PAGE_ITEMS;

  /** What it needs of the rebuild. */
  interface Books {
    /** False, with nothing booked, if the omnibus cannot take it. */
    boolean tryToBook(Due due, Witness child);
  }

  /**
   * The next settlement on a child's link.
   *
   * @param word null if it bore this ledger's seal
   * @param place on the link above
   */
  private record Turn(Witness child, long position, Due due, @Nullable Assertion word, long place) {
    static final Comparator<Turn> ORDER =
        Comparator.comparingLong(Turn::place).thenComparing(turn -> turn.child.name());
  }

  private final Suspense suspense;
  private final Witnesses witnesses;
  private final Evidence evidence;

  /** The position up to which each witness has given all, if it says so. */
  private final Map<LedgerName, Long> through = new TreeMap<>();

  /** What each child has shown, and is not booked yet, by its position. */
  private final Map<LedgerName, NavigableMap<Long, HashLock>> shown = new TreeMap<>();

  private final Set<LedgerName> paused = new TreeSet<>();
  private boolean isOn;

  EarlyBooking(Suspense suspense, Witnesses witnesses, Evidence evidence) {
    this.suspense = suspense;
    this.witnesses = witnesses;
    this.evidence = evidence;
  }

  void begin() {
    end();
    isOn = true;
  }

  /** What is left stays in the evidence. */
  void end() {
    isOn = false;
    through.clear();
    shown.clear();
    paused.clear();
  }

  void hear(Witness from, Testimony.Item item) {
    if (!isOn) {
      return;
    }
    if (item instanceof Testimony.Through(long position)) {
      through.merge(from.name(), position, Math::max);
    } else if (item instanceof Testimony.Posted posted
        && from.isChild
        && posted.position() != 0
        && !evidence.isOld(from, posted)) {
      shownBy(from.name()).putIfAbsent(posted.position(), posted.settlement().attempt().hash());
    }
  }

  private NavigableMap<Long, HashLock> shownBy(LedgerName child) {
    return shown.computeIfAbsent(child, _ -> new TreeMap<>());
  }

  /** Whether that witness is ahead of the others, and is not to be asked for more now. */
  boolean isPaused(Witness witness) {
    return paused.contains(witness.name());
  }

  /** Merges the children's links in the order of the link above, as far as all have been heard. */
  void run(Predicate<Witness> isAwaited, Books books) {
    paused.clear();
    if (!isOn) {
      return;
    }
    Witness above = witnesses.above();
    boolean waitsForChild = false;
    // Whatever a witness says beside its settlements comes before them.
    if (through.containsKey(above.name()) && (throughOf(above) > 0 || !above.isAbsent())) {
      NavigableSet<Turn> turns = new TreeSet<>(Turn.ORDER);
      for (Witness child : witnesses.children().toList()) {
        waitsForChild |= !enter(child, above, turns) && isAwaited.test(child);
      }
      for (int steps = 0; !waitsForChild && !turns.isEmpty(); steps++) {
        if (steps == MOST_STEPS) {
          return;
        }
        Turn turn = turns.removeFirst();
        book(turn, above, books);
        waitsForChild = !enter(turn.child, above, turns) && isAwaited.test(turn.child);
      }
    }
    if (waitsForChild) {
      paused.add(above.name());
    }
    if (waitsForChild || above.isAbsent()) {
      witnesses
          .children()
          .filter(one -> nextOf(one) != null)
          .forEach(one -> paused.add(one.name()));
    }
  }

  /** Null unless that child has shown a settlement before which it will show no other. */
  private Map.@Nullable Entry<Long, HashLock> nextOf(Witness child) {
    NavigableMap<Long, HashLock> its = shown.get(child.name());
    Map.Entry<Long, HashLock> next = its == null ? null : its.firstEntry();
    return next != null && (child.listens() || next.getKey() <= throughOf(child)) ? next : null;
  }

  private long throughOf(Witness witness) {
    return through.getOrDefault(witness.name(), 0L);
  }

  /** False if the child has shown no next one. One that the link above lacks gets no turn. */
  private boolean enter(Witness child, Witness above, Set<Turn> turns) {
    Map.Entry<Long, HashLock> next = nextOf(child);
    if (next == null || suspense.holds(next.getValue())) {
      return next != null;
    }
    long position = next.getKey();
    Assertion word = wordAt(child, position, next.getValue());
    int code = HolderCode.of(child.name());
    for (Due due : evidence.duesOf(next.getValue())) {
      if (due.stage == Due.Stage.NEW
          && due.holder == code
          && (word == null ? due.shownPosition == position : word.fits(due))
          && isAgreedAbove(due, above)) {
        turns.add(new Turn(child, position, due, word, evidence.placeOf(due)));
        break;
      }
    }
    return true;
  }

  private @Nullable Assertion wordAt(Witness child, long position, HashLock hash) {
    for (Assertion one : evidence.assertions.getOrDefault(hash, Collections.emptyNavigableSet())) {
      if (one.item() instanceof Testimony.Posted posted
          && posted.position() == position
          && one.child().equals(child.name())) {
        return one;
      }
    }
    return null;
  }

  private boolean isAgreedAbove(Due due, Witness above) {
    long rank = evidence.rankOf(due);
    return (due.local && due.settlement.kind() == Kind.TRANSFER)
        || (rank != 0 && rank <= throughOf(above));
  }

  /** One that the omnibus cannot take yet stays in the evidence, with its position. */
  private void book(Turn turn, Witness above, Books books) {
    Due due = turn.due;
    evidence.balance(due);
    if (turn.word != null) {
      due.via = turn.word.via();
      due.shownPosition = turn.position;
      evidence.remove(turn.word);
    }
    if (books.tryToBook(due, turn.child)) {
      forget(due);
    }
    requireNonNull(shown.get(turn.child.name())).remove(turn.position);
    // Whatever they say again of these positions is booked, or in the evidence.
    turn.child.request = turn.child.request.after(turn.position);
    above.request = above.request.after(throughOf(above));
  }

  /** The two sides of a lock that was matched here go together. */
  private void forget(Due due) {
    HashLock hash = due.attempt().hash();
    Due.Key key = Due.Key.of(due.settlement, due.local);
    if (!due.local) {
      evidence.dues.remove(key);
      return;
    }
    Collection<Due> dues = evidence.duesOf(hash);
    if (dues.size() == 2
        && dues.stream()
            .allMatch(one -> one.stage == Due.Stage.BOOKED && !one.isOfAnEarlierRebuild())
        && !evidence.saysMoreOf(hash)) {
      dues.clear();
      evidence.recollection.noteForgotten(key.cutoffMillis());
    }
  }

  Section section() {
    return Section.flat("early-booking", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    out.writeBoolean(isOn).writeList(paused, LedgerName::write);
    out.writeInt(through.size());
    through.forEach((name, position) -> name.write(out.writeLong(position)));
    out.writeInt(shown.size());
    shown.forEach((child, its) -> {
      child.write(out);
      out.writeInt(its.size());
      its.forEach((position, hash) -> hash.write(out.writeLong(position)));
    });
  }

  private void restore(ByteReader in) {
    isOn = in.readBoolean();
    paused.addAll(in.readList(LedgerName::read));
    for (int left = in.readCount(); left > 0; left--) {
      long position = in.readLong();
      through.put(LedgerName.read(in), position);
    }
    for (int children = in.readCount(); children > 0; children--) {
      NavigableMap<Long, HashLock> its = shownBy(LedgerName.read(in));
      for (int left = in.readCount(); left > 0; left--) {
        its.put(in.readLong(), HashLock.read(in));
      }
    }
  }
}
