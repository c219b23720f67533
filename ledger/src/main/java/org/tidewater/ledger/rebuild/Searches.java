package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.rebuild.Strays.Movement;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Finds the legs that a ledger and its parent have both forgotten the owner of. The instruction
 * still knows its hash, so its ledger asks upward for it, and whoever has the leg in suspense hands
 * it down. Until the answer comes, the instruction does not end.
 */
public final class Searches {
  /** {@code asker} is a child, or this ledger. */
  private record Search(LedgerName asker, Message.Seek seek, boolean awaitsParent) {}

  record Seeker(int holder, Leg leg, boolean knowsAmount) {}

  /** Two parties have four legs, and each may be asked for in two ways. The rest is slack. */
  private static final int MOST_UNDER_A_HASH = 64;

  /** Two under its guess, and two under its offer. */
  private static final int LEGS_OF_A_CLAIM = 4;

  private final Context context;
  private final Links links;
  private final Suspense suspense;
  private final Witnesses witnesses;
  private final Evidence evidence;
  private final Workings workings;
  private final Runnable restate;

  /** The trees in which a ledger above may have a leg that is this one's. */
  private final Set<Tree> doubted = EnumSet.noneOf(Tree.class);

  private final Strays strays;

  /** The legs of this ledger's own open instructions that have been sought to the end. */
  private final Set<Testimony.Awaited> answered = new TreeSet<>(Evidence.BY_LEG);

  private final Map<HashLock, List<Search>> open = new TreeMap<>();

  /** The hashes of open searches that are only offers', by their marks' versions. */
  private final Map<Long, HashLock> offers = new TreeMap<>();

  Searches(
      Context context,
      Links links,
      Suspense suspense,
      Witnesses witnesses,
      Evidence evidence,
      Workings workings,
      Runnable restate) {
    this.restate = restate;
    this.context = context;
    this.links = links;
    this.suspense = suspense;
    this.witnesses = witnesses;
    this.evidence = evidence;
    this.workings = workings;
    this.strays = new Strays(suspense);
    suspense.whenOneGoes(leg -> context.later(() -> strays.removeIfPlaced(leg)));
  }

  /** Whether an instruction here may have settled without this ledger's knowing. */
  public boolean areNeeded() {
    return !doubted.isEmpty() || !open.isEmpty() || mayDecideMore();
  }

  /** Seeks a leg for an instruction here, unless that has been done. True once it has an answer. */
  public boolean seek(Message.Seek seek) {
    if (!answered.contains(keyOf(seek))) {
      begin(context.config().name(), seek);
    }
    return answered.contains(keyOf(seek));
  }

  /** Whether a claim may begin more. An answer that is dropped here is only asked for again. */
  public boolean makeRoom() {
    if (answered.size() / LEGS_OF_A_CLAIM >= context.memory().mostExpects()) {
      answered.clear();
    }
    return open.size() < context.memory().mostExpects();
  }

  /** Seeks a leg that a child has shown. */
  void seekForChild(HashLock hash, Direction direction, Leg leg, @Nullable Scope scope) {
    if (doubted.contains(leg.tree()) && !Scopes.HERE.equals(scope)) {
      var _ =
          seek(
              new Message.Seek(
                  hash,
                  direction,
                  leg,
                  Objects.requireNonNullElse(scope, Scope.NETWORK),
                  false,
                  Message.Seek.Knows.HASH_AND_AMOUNT));
    }
  }

  /** Passes up a late word that this leg was booked, which a search for it then follows. */
  void report(Settlement leg, @Nullable Scope scope) {
    doubted.add(leg.leg().tree());
    // An answer from before this word no longer holds.
    answered.remove(new Testimony.Awaited(leg.attempt().hash(), leg.leg().tree(), leg.direction()));
    LedgerName parent = requireNonNull(parentIn(leg.leg().tree()));
    sendIfOpen(
        parent,
        leg.restated(
            Scopes.forParent(context.config(), scope), Seal.NONE, context.levels().with(parent)));
  }

  /** Its instruction has ended. */
  public void forget(Message.Seek seek) {
    answered.remove(keyOf(seek));
  }

  /** Whether a child's leg in this tree may yet turn up, here or further up. */
  boolean mayFindMore(Tree tree) {
    return doubted.contains(tree) || mayDecideMore() || !strays.isEmpty();
  }

  private boolean mayDecideMore() {
    return !context.config().role().isHub()
        && (witnesses.lacksSome() || evidence.holdsAny() || !evidence.legless.isEmpty());
  }

  /** The parents have just said whether they have placed everything. Children will ask again. */
  void startAfresh() {
    open.clear();
    offers.clear();
    answered.clear();
    doubted.clear();
    for (Tree tree : Tree.values()) {
      Witness parent = witnesses.find(parentIn(tree));
      if (parent != null && !parent.isSure()) {
        doubted.add(tree);
      }
    }
  }

  boolean isDoubted(Tree tree) {
    return doubted.contains(tree);
  }

  boolean hasStray(LedgerName child, boolean orNobodys, Predicate<Asset> assets) {
    return !strays.isEmpty() && strays.hasOneOf(child, orNobodys, assets);
  }

  /** The legs under this hash that are in suspense, and may be that child's. */
  Stream<SuspenseEntry> straysOf(LedgerName child, HashLock hash) {
    return suspense.legsUnder(hash).stream()
        .filter(leg -> strays.mayBeOf(child, hash, new Movement(leg.direction(), leg.leg())))
        .map(leg -> suspense.find(hash, leg.direction(), leg.leg()))
        .filter(Objects::nonNull);
  }

  boolean hasStrayDebit(Asset asset) {
    return !strays.isEmpty() && strays.hasDebit(asset);
  }

  void noteStray(Settlement leg, int holder) {
    strays.add(leg, holder);
  }

  /** False if the sender may not ask this. */
  boolean fromChild(Link sender, Message.Seek seek) {
    boolean mayAsk =
        !context.config().trusts(sender.neighbour())
            && open.size() < context.memory().mostExpects()
            && under(seek.hash()).size() < MOST_UNDER_A_HASH;
    if (mayAsk) {
      begin(sender.neighbour(), seek);
    }
    return mayAsk;
  }

  /** False if the sender is not the parent in that tree. */
  boolean fromParent(Link sender, Message.Unseen answer) {
    Tree tree = answer.sought().leg().tree();
    if (!sender.neighbour().equals(parentIn(tree))) {
      return false;
    }
    if (answer.isLast()) {
      doubted.remove(tree);
    }
    heardOf(answer.sought().hash(), seek -> atParent(seek).equals(answer.sought()));
    return true;
  }

  /** The parent has handed this leg down. Says whether it was sought. */
  boolean found(Settlement leg) {
    boolean wasSought = open.containsKey(leg.attempt().hash());
    noteStray(leg, HolderCode.UNKNOWN);
    // It may have gone straight to the child that awaited it.
    strays.removeIfPlaced(leg);
    heardOf(leg.attempt().hash(), seek -> isLike(leg, seek));
    HashLock offer = offers.get(suspense.marks().markIn(leg).version());
    if (offer != null) {
      heardOf(offer, seek -> isLike(leg, seek));
    }
    return wasSought || offer != null;
  }

  private void heardOf(HashLock hash, Predicate<Message.Seek> isAnswered) {
    under(hash)
        .replaceAll(one ->
            one.awaitsParent() && isAnswered.test(one.seek())
                ? new Search(one.asker(), one.seek(), false)
                : one);
    review(hash);
  }

  /** A cut has dropped the questions to this neighbour, or their answers. */
  void askAgain(Link link) {
    all()
        .filter(
            one -> one.awaitsParent() && link.neighbour().equals(parentIn(one.seek().leg().tree())))
        .forEach(one -> link.send(atParent(one.seek())));
  }

  private void begin(LedgerName asker, Message.Seek seek) {
    if (under(seek.hash()).stream()
        .anyMatch(one -> one.asker().equals(asker) && isRepeat(one, seek))) {
      return;
    }
    Tree tree = seek.leg().tree();
    Search search =
        new Search(
            asker, seek, doubted.contains(tree) && !isDecidedHere(seek) && entryOf(seek) == null);
    if (search.awaitsParent()) {
      sendIfOpen(requireNonNull(parentIn(tree)), atParent(seek));
    }
    if (!tryToEnd(search)) {
      add(search);
      if (evidence.legless.containsKey(seek.hash())) {
        context.later(restate);
      }
    }
  }

  /** A seller of vouchers asks again for either leg once the other has shown it the amount. */
  private boolean isRepeat(Search earlier, Message.Seek seek) {
    boolean mayKnowMore =
        Vouchers.isOne(seek.leg().asset())
            || (awaitsUnknownCash(earlier.seek())
                && seek.knows() == Message.Seek.Knows.HASH_AND_AMOUNT);
    return (isOwn(earlier) && !mayKnowMore)
        ? keyOf(earlier.seek()).equals(keyOf(seek))
        : earlier.seek().equals(seek);
  }

  private static boolean awaitsUnknownCash(Message.Seek seek) {
    return seek.leg().tree() == Tree.CASH
        && seek.direction() == Direction.IN
        && seek.knows() == Message.Seek.Knows.HASH;
  }

  void reviewAll() {
    List.copyOf(open.keySet()).forEach(this::review);
  }

  /** Answers what can now be answered. This ledger's own instructions take their legs first. */
  void review(HashLock hash) {
    under(hash).removeIf(one -> isOwn(one) && tryToEnd(one));
    workings.offer(hash);
    under(hash).removeIf(this::tryToEnd);
    if (open.remove(hash, List.of())) {
      offers.remove(Mark.of(hash, 0).version(), hash);
    }

    if (!areNeeded()) {
      answered.clear();
    }
  }

  private boolean tryToEnd(Search search) {
    Message.Seek seek = search.seek();
    SuspenseEntry entry = entryOf(seek);

    if (entry == null && (search.awaitsParent() || mayYetBeShown(seek))) {
      return false;
    }
    if (isOwn(search)) {
      answered.add(keyOf(seek));
    } else if (entry != null && mayTake(search, entry.settlement())) {
      suspense.handTo(links.get(search.asker()), entry);
    } else {
      sendIfOpen(search.asker(), new Message.Unseen(seek, !mayFindMore(seek.leg().tree())));
    }
    return true;
  }

  private boolean mayTake(Search search, Settlement leg) {
    return strays.mayBeOf(
            search.asker(), leg.attempt().hash(), new Movement(leg.direction(), leg.leg()))
        && links.get(search.asker()).state() == Link.State.OPEN;
  }

  private boolean mayYetBeShown(Message.Seek seek) {
    if (evidence.legless.containsKey(seek.hash())) {
      return evidence.rulings.getOrDefault(seek.hash(), true);
    }
    return !evidence.rulings.containsKey(seek.hash())
        && (evidence.holds(seek.hash())
            || (!seek.knowsHash() && seek.isPatient() && evidence.holdsAny())
            || (isDecidedHere(seek) && seek.isPatient() && witnesses.lacksSome()));
  }

  /** Those that only an absent child, or this ledger's operator, can answer. */
  Stream<Rebuild.Held> held() {
    return all()
        .filter(one -> !one.awaitsParent() && !evidence.holds(one.seek().hash()))
        .map(one ->
            new Rebuild.Held(
                one.seek().hash(),
                one.asker(),
                one.seek().direction(),
                one.seek().leg(),
                evidence.legless.containsKey(one.seek().hash()),
                true));
  }

  /** Why an operator here cannot say that what is sought under this hash never settled, or null. */
  @Nullable Refusal whyNotRuleOut(HashLock hash) {
    if (under(hash).isEmpty()) {
      return Refusal.NOT_IN_SUSPENSE;
    }
    return under(hash).stream().allMatch(Search::awaitsParent) ? Refusal.DECIDED_ELSEWHERE : null;
  }

  /** Those that an operator may have to attend to. */
  long waiting() {
    return all().filter(one -> one.seek().isPatient() || !one.awaitsParent()).count();
  }

  /** A search for the other side may be this ledger's own, and wait for that very child. */
  boolean awaitsParent(Assertion childs) {
    Due.Key key = childs.key();
    var leg = new Testimony.Awaited(key.hash(), key.tree(), key.direction());
    return under(key.hash()).stream()
        .anyMatch(one -> isOwn(one) && one.awaitsParent() && keyOf(one.seek()).equals(leg));
  }

  boolean awaitsParent(HashLock hash) {
    return under(hash).stream().anyMatch(one -> isOwn(one) && one.awaitsParent());
  }

  /**
   * Those who own up to that side of the trade under this hash. A buyer's cash is right to within a
   * tolerance, but a seller that cannot tell the size of a part or a piece names another.
   */
  List<Seeker> seekers(HashLock hash, Direction direction) {
    return under(hash).stream()
        .filter(one -> one.seek().direction() == direction)
        .filter(one ->
            (one.seek().leg().tree() == Tree.CASH && !awaitsUnknownCash(one.seek()))
                || one.seek().knows() == Message.Seek.Knows.HASH_AND_AMOUNT)
        .map(one ->
            new Seeker(
                isOwn(one) ? HolderCode.OWN : HolderCode.of(one.asker()),
                one.seek().leg(),
                one.seek().knows() == Message.Seek.Knows.HASH_AND_AMOUNT))
        .toList();
  }

  private void sendIfOpen(LedgerName neighbour, Message message) {
    Link link = links.get(neighbour);
    if (link.state() == Link.State.OPEN) {
      link.send(message);
    }
  }

  private boolean isOwn(Search search) {
    return search.asker().equals(context.config().name());
  }

  private boolean isDecidedHere(Message.Seek seek) {
    return seek.scope().stepsUp() == 0 || parentIn(seek.leg().tree()) == null;
  }

  @Nullable LedgerName parentIn(Tree tree) {
    Branch branch = context.config().branch(tree);
    return branch == null ? null : branch.parent();
  }

  /** The offer of one that was matched by notes has left its mark in the secret. */
  private @Nullable SuspenseEntry entryOf(Message.Seek seek) {
    SuspenseEntry exact = suspense.find(seek.hash(), seek.direction(), seek.leg());
    if (seek.knowsHash() && exact != null) {
      return exact;
    }
    Stream<HashLock> hashes =
        seek.knowsHash()
            ? Stream.of(seek.hash())
            : suspense.marks().withVersionOf(Mark.of(seek.hash(), 0));
    return hashes
        .flatMap(hash -> suspense.legsUnder(hash).stream())
        .filter(leg -> isLike(leg, seek))
        .map(leg -> suspense.find(leg.attempt().hash(), leg.direction(), leg.leg()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** A buyer by name may have paid another amount than its own, even if it has found its hash. */
  private static boolean isLike(Settlement leg, Message.Seek seek) {
    boolean isPrice = leg.kind() == Kind.TRADE && leg.isDebit() && leg.leg().tree() == Tree.CASH;
    return leg.direction() == seek.direction()
        && leg.leg().asset().equals(seek.leg().asset())
        && (isPrice
            || seek.knows() != Message.Seek.Knows.HASH_AND_AMOUNT
            || leg.leg().equals(seek.leg()));
  }

  private static Message.Seek atParent(Message.Seek seek) {
    return new Message.Seek(
        seek.hash(),
        seek.direction(),
        seek.leg(),
        seek.scope().atParent(),
        seek.isPatient(),
        seek.knows());
  }

  private static Testimony.Awaited keyOf(Message.Seek seek) {
    return new Testimony.Awaited(seek.hash(), seek.leg().tree(), seek.direction());
  }

  private void add(Search search) {
    if (!search.seek().knowsHash()) {
      offers.put(Mark.of(search.seek().hash(), 0).version(), search.seek().hash());
    }

    open.computeIfAbsent(search.seek().hash(), _ -> new ArrayList<>(2)).add(search);
  }

  private List<Search> under(HashLock hash) {
    return open.getOrDefault(hash, new ArrayList<>());
  }

  private Stream<Search> all() {
    return open.values().stream().flatMap(List::stream);
  }

  void write(ByteWriter out) {
    out.writeList(doubted, (tree, _) -> out.writeEnum(tree));
    out.writeList(answered, Testimony::writeItem);
    strays.write(out);
    out.writeList(
        all().toList(),
        (one, _) -> {
          one.asker().write(out);
          MessageCodec.write(one.seek(), out);
          out.writeBoolean(one.awaitsParent());
        });
  }

  void restore(ByteReader in) {
    doubted.addAll(in.readList(Tree::read));
    answered.addAll(in.readList(_ -> (Testimony.Awaited) Testimony.readItem(in)));
    strays.restore(in);
    in.readList(_ ->
            new Search(LedgerName.read(in), (Message.Seek) MessageCodec.read(in), in.readBoolean()))
        .forEach(this::add);
  }
}
