package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What the neighbours have shown, in whatever order and however often. A parent and the other root
 * are believed. A child is believed where it shows this ledger's own seal.
 */
final class Evidence {
  /** A SETTLED that the old books had yet to see acknowledged. */
  record Unsent(LedgerName child, long position, Message.Settled message) {}

  static final Comparator<Testimony.Awaited> BY_LEG =
      Comparator.comparing(Testimony.Awaited::hash)
          .thenComparing(Testimony.Awaited::tree)
          .thenComparing(Testimony.Awaited::direction);

  static final Comparator<Attempt> BY_HASH =
      Comparator.comparing(Attempt::hash).thenComparing(Comparator.naturalOrder());

  private static final int MOST_AWAITED = 1_000_000;

  private final Context context;
  private final Witnesses witnesses;

  final NavigableMap<Due.Key, Due> dues = new TreeMap<>(Due.Key.ORDER);
  final NavigableMap<HashLock, NavigableSet<Assertion>> assertions = new TreeMap<>();
  final NavigableMap<HashLock, List<Unsent>> unsent = new TreeMap<>();

  /** Trades that have settled, of which no memo tells the leg here. */
  final NavigableMap<Attempt, Testimony.Decided> decided = new TreeMap<>();

  /** Trades whose shares are locked, and whose outcome the cash root has yet to give. */
  final NavigableSet<Attempt> undecided = new TreeSet<>(BY_HASH);

  final Recollection recollection = new Recollection();

  /** Settled trades whose leg no child has shown either. It waits for its payer to seek it. */
  final Map<HashLock, Testimony.Decided> legless = new TreeMap<>();

  /** At the cash root, trades that a ledger under the depository says it has booked. */
  final Map<HashLock, Testimony.Hearsay> hearsay = new TreeMap<>();

  /** The attempts that the old books had ended ahead of their cut-offs. */
  final NavigableSet<Attempt> ended = new TreeSet<>();

  /** Who was waiting for each leg in books that went back, unless two were. */
  final Map<Testimony.Awaited, Integer> awaited = new TreeMap<>(BY_LEG);

  /** Whether an operator has said that the attempt under each hash settled. */
  final Map<HashLock, Boolean> rulings = new TreeMap<>();

  Evidence(Context context, Witnesses witnesses) {
    this.context = context;
    this.witnesses = witnesses;
  }

  /** Keeps the outcomes in the outboxes, which are about to be dropped. */
  void begin() {
    assertions.clear();
    rulings.clear();
    hearsay.clear();
    undecided.clear();
    recollection.clear();
    for (Witness witness : witnesses.all()) {
      long position = witness.link.acknowledged();
      for (Message message :
          witness.link.after(position, witness.link.backlog()).decode(context.hasher())) {
        position++;
        if (message instanceof Message.Settled settled) {
          add(new Unsent(witness.name(), position, settled));
        } else if (message instanceof Message.Restated leg && witness.isChild) {
          add(
              new Unsent(
                  witness.name(),
                  position,
                  new Message.Settled(
                      leg.leg().tree(),
                      leg.attempt(),
                      leg.direction(),
                      leg.secret(),
                      Amount.ZERO)));
        } else if (message instanceof Message.Decided(Attempt attempt, Secret secret, _)) {
          decided.put(attempt, new Testimony.Decided(0, new Message.Decided(attempt, secret)));
        }
      }
    }
  }

  private void add(Unsent one) {
    unsent.computeIfAbsent(one.message().attempt().hash(), _ -> new ArrayList<>()).add(one);
  }

  void take(Witness from, Testimony.Item item) {
    boolean across = from.name().equals(context.config().otherRoot());
    switch (item) {
      case Testimony.Posted posted when from.isChild -> takeFromChild(from, posted);
      case Testimony.Open open when from.isChild -> takeFromChild(from, open);
      case Testimony.Posted posted when !across && posted.position() <= from.request.since() -> {}
      case Testimony.Posted posted when !across -> {
        Settlement settlement = posted.settlement();
        Due due = due(settlement, false);
        due.name(
            witnesses.known(
                context
                    .seals()
                    .holderOf(posted.via(), settlement.attempt(), settlement.direction())));
        due.abovePosition = posted.position();
        due.seal = posted.seal();
        if (settlement.isDebit() && !context.config().role().isHub()) {
          due.returned = posted.via();
        }
        due.learn(Scopes.fromParent(context.config(), posted.scope()));
      }
      case Testimony.Awaited leg when from.isChild -> await(leg, HolderCode.of(from.name()));
      case Testimony.Hearsay word when across -> hearsay.put(word.secret().hash(), word);
      case Testimony.Decided one
          when across && one.position() != 0 && one.position() <= from.request.since() -> {}
      case Testimony.Decided one when across -> {
        // The cash root's old books have booked those in their outbox.
        if (context.config().role() != Role.CENTRAL_BANK
            || !decided.containsKey(one.decision().attempt())) {
          takeFromOtherRoot(one);
        }
      }
      case Testimony.Undecided(Attempt attempt) when across -> undecided.add(attempt);
      default -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  void takeFromOtherRoot(Testimony.Decided one) {
    if (one.position() == 0) {
      Witness root = requireNonNull(witnesses.find(context.config().otherRoot()));
      recollection.ask(one.decision().attempt(), root.request.booksMillis());
    }
    take(one);
  }

  void take(Testimony.Decided one) {
    Message.Decided decision = one.decision();
    Seals.Match match = context.seals().read(decision.memo(), decision.attempt());
    if (match == null) {
      decided.merge(decision.attempt(), one, (known, next) -> next.position() == 0 ? known : next);
    } else {
      Settlement paid =
          new Settlement(
              decision.attempt(), decision.secret(), Kind.TRADE, Direction.OUT, match.leg());
      pair(paid, match.payer(), match.receiver()).abovePosition = one.position();
    }
  }

  void await(Testimony.Awaited leg, int holder) {
    if (awaited.size() < MOST_AWAITED) {
      awaited.merge(
          leg, holder, (first, second) -> first.equals(second) ? first : HolderCode.UNKNOWN);
    }
  }

  /** Notes both sides of a lock that was matched here, and returns the payer's. */
  Due pair(Settlement paid, int payer, int receiver) {
    Due debit = due(paid, true);
    Due credit = due(paid.opposite(), true);
    debit.name(witnesses.known(payer));
    credit.name(witnesses.known(receiver));
    debit.other = credit.holder;
    credit.other = debit.holder;
    return debit;
  }

  /** Makes sure of the other side of a lock that was matched here. */
  void balance(Due due) {
    if (due.local && due.stage == Due.Stage.NEW) {
      Due opposite = due(due.settlement.opposite(), true);
      opposite.name(due.other);
      opposite.other = due.holder;
    }
  }

  Due due(Settlement settlement, boolean local) {
    return dues.computeIfAbsent(Due.Key.of(settlement, local), _ -> new Due(settlement, local));
  }

  /** Whether the books have booked this posting of a child's. */
  boolean isOld(Witness child, Testimony.Posted posted) {
    return (posted.position() != 0 && posted.position() <= child.request.since())
        || wasUnsent(child.name(), posted.settlement());
  }

  /** The time of the books that went back. */
  long booksMillis() {
    return witnesses.above().request.booksMillis();
  }

  private void takeFromChild(Witness child, Testimony.Posted posted) {
    Settlement settlement = posted.settlement();
    if (isOld(child, posted)) {
      return;
    }
    int code = HolderCode.of(child.name());
    var subject =
        new Seals.Subject(
            code,
            posted.position(),
            settlement.attempt(),
            settlement.kind(),
            settlement.direction(),
            settlement.leg());
    OptionalInt other = context.seals().open(posted.seal(), subject);
    Scope scope = Scopes.fromChild(context.config(), posted.scope());
    if (other.isEmpty() || posted.position() == Seals.OF_LOCKED) {
      Due.Key key =
          Due.Key.of(settlement, !context.config().role().isHub() && !Scopes.isAbove(scope));
      add(
          new Assertion(
              child.name(), key, settlement.kind(), settlement.leg(), OptionalInt.empty(), posted));
    } else {
      Due due = due(settlement, other.getAsInt() != HolderCode.ABOVE);
      due.name(code);
      due.other = witnesses.known(other.getAsInt());
      due.shownPosition = posted.position();
      due.via = posted.via();
      due.learn(scope);
    }
  }

  /** An earlier rebuild from these same books has sent it again, at a later position. */
  private boolean wasUnsent(LedgerName child, Settlement settlement) {
    return unsentOf(settlement.attempt().hash()).stream()
        .anyMatch(one ->
            one.child().equals(child)
                && one.message().attempt().equals(settlement.attempt())
                && one.message().tree() == settlement.leg().tree()
                && one.message().direction() == settlement.direction());
  }

  private void takeFromChild(Witness child, Testimony.Open open) {
    Terms terms = open.terms();
    Cutoff cutoff = open.cutoff();
    Role role = context.config().role();
    boolean local = role.isRoot() || (role == Role.INSTITUTION && terms.scope().stepsUp() == 0);
    Direction direction = cutoff == null ? Direction.IN : open.direction();
    OptionalInt payer =
        cutoff == null
            ? OptionalInt.empty()
            : context
                .seals()
                .open(
                    open.seal(),
                    new Seals.Subject(
                        HolderCode.of(child.name()),
                        Seals.OF_LOCKED,
                        new Attempt(open.hash(), cutoff),
                        terms.kind(),
                        direction,
                        terms.leg()));
    Due.Key key =
        new Due.Key(
            open.hash(), cutoff == null ? 0 : cutoff.epochMillis(), terms.tree(), direction, local);
    add(new Assertion(child.name(), key, terms.kind(), terms.leg(), payer, open));
  }

  private void add(Assertion assertion) {
    if (assertion.key().local() && !assertion.isExpect()) {
      recollection.ask(assertion.attempt(), witnesses.of(assertion).request.booksMillis());
    }
    NavigableSet<Assertion> same =
        assertions.computeIfAbsent(assertion.key().hash(), _ -> new TreeSet<>(Assertion.ORDER));
    if (same.add(assertion)) {
      witnesses.of(assertion).assertions++;
    } else if (assertion.item() instanceof Testimony.Posted posted && posted.position() != 0) {
      // The child has booked what it also passes on from below, and must not be told it as news.
      same.remove(assertion);
      same.add(assertion);
    }
  }

  void remove(Assertion assertion) {
    NavigableSet<Assertion> same = requireNonNull(assertions.get(assertion.key().hash()));
    same.remove(assertion);
    witnesses.of(assertion).assertions--;
    if (same.isEmpty()) {
      assertions.remove(assertion.key().hash());
    }
  }

  /** Those of the children that have said all. */
  List<Assertion> asserted() {
    return assertions.values().stream().flatMap(Set::stream).filter(this::counts).toList();
  }

  /** What this child says, and no due bears out. */
  Stream<Assertion> unmatched(Witness child) {
    return assertions.values().stream()
        .flatMap(Set::stream)
        .filter(one ->
            one.child().equals(child.name())
                && duesOf(one.key().hash()).stream().noneMatch(one::fits));
  }

  List<Assertion> assertedOf(HashLock hash) {
    return assertions.getOrDefault(hash, Collections.emptyNavigableSet()).stream()
        .filter(this::counts)
        .toList();
  }

  private boolean counts(Assertion assertion) {
    return !witnesses.of(assertion).isAbsent() && !recollection.isAwaitedFor(assertion.attempt());
  }

  Collection<Due> duesOf(HashLock hash) {
    return dues.subMap(Due.Key.first(hash, 0), Due.Key.first(hash, Long.MAX_VALUE)).values();
  }

  /** Its place on the link above, or 0. At a root, only the debit bears that of the DECIDED. */
  long rankOf(Due due) {
    Due debit =
        due.local && !due.settlement.isDebit()
            ? dues.get(Due.Key.of(due.settlement.opposite(), true))
            : null;
    return (debit == null ? due : debit).abovePosition;
  }

  /** The same, with each debit ahead of its credit. */
  long placeOf(Due due) {
    return 2 * rankOf(due) + (due.settlement.isDebit() ? 0 : 1);
  }

  /** Whether a settlement that is yet to be booked, or another's open lock, is this child's. */
  boolean implicates(Witness child) {
    int code = HolderCode.of(child.name());
    return dues.values().stream()
            .anyMatch(
                due -> due.stage == Due.Stage.NEW && (due.holder == code || due.other == code))
        || assertions.values().stream()
            .flatMap(Set::stream)
            .anyMatch(one -> one.payer().equals(OptionalInt.of(code)));
  }

  /** Whether anything but its dues is known under this hash. */
  boolean saysMoreOf(HashLock hash) {
    return assertions.containsKey(hash)
        || unsent.containsKey(hash)
        || legless.containsKey(hash)
        || hearsay.containsKey(hash)
        || hasOneUnder(undecided, hash)
        || duesOf(hash).stream().anyMatch(due -> decided.containsKey(due.attempt()));
  }

  List<Unsent> unsentOf(HashLock hash) {
    return unsent.getOrDefault(hash, List.of());
  }

  boolean isUndecided(Assertion assertion) {
    Attempt next = undecided.ceiling(assertion.attempt());
    return next != null && next.hash().equals(assertion.key().hash()) && assertion.isOf(next);
  }

  /** Whether an attempt under this hash has no outcome yet. */
  boolean holds(HashLock hash) {
    return !assertedOf(hash).isEmpty()
        || hasOneUnder(undecided, hash)
        || recollection.isAwaitedFor(hash);
  }

  /** Of a set that is sorted {@link #BY_HASH}. */
  static boolean hasOneUnder(NavigableSet<Attempt> attempts, HashLock hash) {
    Attempt next = attempts.ceiling(new Attempt(hash, new Cutoff(0)));
    return next != null && next.hash().equals(hash);
  }

  boolean holdsAny() {
    return !assertions.isEmpty() || !undecided.isEmpty() || recollection.isAwaited();
  }

  /** What is left once a {@link Restatement} has run. */
  List<Rebuild.Held> held() {
    List<Rebuild.Held> held = new ArrayList<>();
    for (Assertion one : asserted()) {
      held.add(
          new Rebuild.Held(
              one.key().hash(),
              one.child(),
              one.key().direction(),
              one.leg(),
              !one.isOpen()
                  || legless.containsKey(one.key().hash())
                  || hearsay.containsKey(one.key().hash()),
              false));
    }
    undecided.stream()
        .filter(attempt -> assertedOf(attempt.hash()).isEmpty())
        .forEach(attempt ->
            held.add(
                new Rebuild.Held(
                    attempt.hash(), null, null, null, hearsay.containsKey(attempt.hash()), false)));
    return held;
  }

  void write(ByteWriter out) {
    out.writeList(
        awaited.entrySet(),
        (one, _) -> {
          Testimony.writeItem(one.getKey(), out);
          out.writeInt(one.getValue());
        });
    out.writeList(dues.values(), Due::write);
    out.writeList(ended, Attempt::write);
    out.writeList(hearsay.values(), Testimony::writeItem);
    out.writeList(legless.values(), Testimony::writeItem);
    out.writeList(
        assertions.values().stream().flatMap(Set::stream).toList(),
        (one, _) -> {
          one.child().write(out);
          Testimony.writeItem(one.item(), out);
        });
    out.writeList(
        unsent.values().stream().flatMap(List::stream).toList(),
        (one, _) -> {
          one.child().write(out);
          MessageCodec.write(one.message(), out.writeLong(one.position()));
        });
    out.writeList(decided.values(), Testimony::writeItem).writeList(undecided, Attempt::write);
    out.writeList(
        rulings.entrySet(),
        (one, _) -> {
          one.getKey().write(out);
          out.writeBoolean(one.getValue());
        });
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      awaited.put((Testimony.Awaited) Testimony.readItem(in), in.readInt());
    }
    in.readList(Due::read).forEach(due -> dues.put(Due.Key.of(due.settlement, due.local), due));
    ended.addAll(in.readList(Attempt::read));
    in.readList(_ -> (Testimony.Hearsay) Testimony.readItem(in))
        .forEach(word -> hearsay.put(word.secret().hash(), word));
    in.readList(_ -> (Testimony.Decided) Testimony.readItem(in))
        .forEach(one -> legless.put(one.decision().attempt().hash(), one));
    for (int left = in.readCount(); left > 0; left--) {
      take(requireNonNull(witnesses.find(LedgerName.read(in))), Testimony.readItem(in));
    }
    in.readList(_ ->
            new Unsent(LedgerName.read(in), in.readLong(), (Message.Settled) MessageCodec.read(in)))
        .forEach(this::add);
    in.readList(Testimony::readItem).forEach(one -> take((Testimony.Decided) one));
    undecided.addAll(in.readList(Attempt::read));
    for (int left = in.readCount(); left > 0; left--) {
      rulings.put(HashLock.read(in), in.readBoolean());
    }
  }
}
