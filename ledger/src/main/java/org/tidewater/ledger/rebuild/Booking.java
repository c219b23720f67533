package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Books the settlements on which all the evidence agrees, a few in each entry. They are nearly all
 * that was lost, so the {@link Restatement} that follows is left with what was in flight. No
 * evidence may come meanwhile. See journal/bugs/rebuild-is-one-entry.md.
 */
final class Booking {
  private enum Phase {
    IDLE,
    /** Finds whose each due is, in order of hash. */
    SORTING,
    /** Posts the children's, in the order of the links. */
    POSTING,
    /** Puts the rest in suspense, and forgets what is done, in order of hash. */
    CLEARING
  }

  /** A child's due, with its place on the link above. */
  private record Turn(Due due, long place) {
    static final Comparator<Turn> BY_PLACE =
        Comparator.comparingLong(Turn::place)
            .thenComparing(turn -> Due.Key.of(turn.due.settlement, turn.due.local), Due.Key.ORDER);

    /** One that its child has not shown is numbered after all others. */
    static final Comparator<Turn> ON_ONE_LINK =
        Comparator.comparingLong((Turn turn) ->
                turn.due.shownPosition == 0 ? Long.MAX_VALUE : turn.due.shownPosition)
            .thenComparing(BY_PLACE);
  }

  private final Role role;
  private final Suspense suspense;
  private final Witnesses witnesses;
  private final Evidence evidence;

  private Phase phase = Phase.IDLE;
  private @Nullable HashLock reached;

  /** The children whose next due only the restatement can book, and so all after it too. */
  private final Set<Integer> stopped = new TreeSet<>();

  // These two follow from the rest.
  private final Map<Integer, NavigableSet<Turn>> byChild = new TreeMap<>();
  private final NavigableSet<Turn> firsts = new TreeSet<>(Turn.BY_PLACE);

  Booking(Role role, Suspense suspense, Witnesses witnesses, Evidence evidence) {
    this.role = role;
    this.suspense = suspense;
    this.witnesses = witnesses;
    this.evidence = evidence;
  }

  void begin() {
    stopped.clear();
    phase = evidence.dues.isEmpty() ? Phase.IDLE : Phase.SORTING;
  }

  boolean isUnderWay() {
    return phase != Phase.IDLE;
  }

  void step(Inference inference, Restatement books) {
    switch (phase) {
      case SORTING -> visitNext(Phase.POSTING, hash -> sort(hash, inference));
      case POSTING -> postNext(books);
      case CLEARING -> visitNext(Phase.IDLE, hash -> clear(hash, books));
      case IDLE -> {}
    }
  }

  private void visitNext(Phase afterLast, Consumer<HashLock> visit) {
    NavigableMap<Due.Key, Due> left =
        reached == null
            ? evidence.dues
            : evidence.dues.tailMap(Due.Key.first(reached, Long.MAX_VALUE), true);
    if (left.isEmpty()) {
      reached = null;
      phase = afterLast;
    } else {
      reached = left.firstKey().hash();
      visit.accept(reached);
    }
  }

  private void sort(HashLock hash, Inference inference) {
    if (!suspense.holds(hash)) {
      inference.nameHoldersUnder(hash);
    }
    evidence.duesOf(hash).forEach(this::enqueue);
  }

  private void enqueue(Due due) {
    if (due.stage != Due.Stage.NEW
        || witnesses.childWith(due.holder) == null
        || stopped.contains(due.holder)) {
      return;
    }
    NavigableSet<Turn> its =
        byChild.computeIfAbsent(due.holder, _ -> new TreeSet<>(Turn.ON_ONE_LINK));
    if (!its.isEmpty()) {
      firsts.remove(its.first());
    }
    its.add(new Turn(due, evidence.placeOf(due)));
    firsts.add(its.first());
  }

  private void postNext(Restatement books) {
    if (firsts.isEmpty()) {
      phase = Phase.CLEARING;
      return;
    }
    Due due = firsts.removeFirst().due();
    NavigableSet<Turn> its = requireNonNull(byChild.get(due.holder));
    its.removeFirst();
    Witness child = requireNonNull(witnesses.childWith(due.holder));
    boolean isNewsToIt = due.shownPosition == 0 && child.listens();
    if (isNewsToIt || !isAgreedAbove(due) || !books.tryToBook(due, child)) {
      stopped.add(due.holder);
      its.clear();
    } else if (!its.isEmpty()) {
      firsts.add(its.first());
    }
  }

  /**
   * Whether the parent or the other root has it too, and no earlier rebuild has left a leg of it.
   */
  private boolean isAgreedAbove(Due due) {
    boolean endsHere = due.local && (!role.isRoot() || due.settlement.kind() == Kind.TRANSFER);
    return (endsHere || evidence.rankOf(due) != 0) && !suspense.holds(due.attempt().hash());
  }

  private void clear(HashLock hash, Restatement books) {
    Collection<Due> dues = evidence.duesOf(hash);
    List<Due> left = dues.stream().filter(due -> due.stage == Due.Stage.NEW).toList();
    if (evidence.saysMoreOf(hash)
        || dues.stream().anyMatch(Due::isOfAnEarlierRebuild)
        || left.stream()
            .anyMatch(due -> witnesses.childWith(due.holder) != null || !isAgreedAbove(due))) {
      return;
    }
    left.forEach(books::suspend);
    // An instruction in the old books takes its credit without a detour.
    if (left.stream().noneMatch(due -> evidence.awaited.containsKey(due.asAwaited()))) {
      suspense.park(hash);
    }
    dues.removeIf(books::isDone);
  }

  /** It follows the evidence. */
  Section section() {
    return Section.flat(
        "booking",
        out ->
            out.writeEnum(phase)
                .writeNullable(reached, HashLock::write)
                .writeList(stopped, (code, to) -> to.writeInt(code)),
        this::restore);
  }

  private void restore(ByteReader in) {
    phase = in.readEnum(Phase.values());
    reached = in.readNullable(HashLock::read);
    stopped.addAll(in.readList(ByteReader::readInt));
    if (phase == Phase.POSTING) {
      evidence.dues.values().forEach(this::enqueue);
    } else if (phase == Phase.SORTING && reached != null) {
      evidence.dues.headMap(Due.Key.first(reached, Long.MAX_VALUE)).values().forEach(this::enqueue);
    }
  }
}
