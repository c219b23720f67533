package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Timeline;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Turnstile;
import org.tidewater.ledger.liquidity.WaitingRoom;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The trades and transfers that this ledger is party to and that are still open. */
public final class Parties {
  /** Clients choose these keys, and a hash table needs their order to stay fast if they collide. */
  private record Name(ClientId client, Reference reference) implements Comparable<Name> {
    @Override
    public int compareTo(Name other) {
      int byReference = reference.compareTo(other.reference);
      return byReference != 0 ? byReference : client.compareTo(other.client);
    }
  }

  private record Part(HashLock hash, boolean holdsSecret) implements Comparable<Part> {
    @Override
    public int compareTo(Part other) {
      int byHash = hash.compareTo(other.hash);
      return byHash != 0 ? byHash : Boolean.compare(holdsSecret, other.holdsSecret);
    }
  }

  /** So one ledger retries at most 250 lapsed attempts a second, until they fill ten seconds. */
  private static final long STAGGER_MILLIS = 4;

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Function<Tree, Relay> relays;
  private final WaitingRoom room;
  private final Stranded stranded;

  /** Those whose EXPECT the parent has no room for. */
  private final Stranded crowdedOut;

  private final Pacer pacer;
  private final Agenda<Long> timers = new Agenda<>();

  /** A settlement date opens, and its cut-off comes, for every instruction at once. */
  private final Turnstile<Long> turnstile = new Turnstile<>(timers);

  private final Map<Long, Party> byNumber = new LinkedHashMap<>();
  private final Map<Name, Party> unfinished = new LinkedHashMap<>();

  /** Who plays each part. There is more than one only if the later ones are shadowed. */
  private final Map<Part, List<Party>> parts = new LinkedHashMap<>();

  private long lastNumber;
  private long weight;

  public Parties(Context context, Book book, Archive archive, Function<Tree, Relay> relays) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.relays = relays;
    this.room = new WaitingRoom(context, this::orderOf, this::advance);
    this.pacer = new Pacer(context);
    this.stranded = new Stranded(tree -> relay(tree).isParentCongested());
    this.crowdedOut =
        new Stranded(tree -> !relay(tree).hasRoomToExpect() || relay(tree).isParentCongested());
  }

  void start(
      ClientId client,
      Reference reference,
      Order.Settle order,
      HashLock hash,
      @Nullable Secret secret,
      boolean shadowed,
      HoldState hold) {
    Party party =
        new Party(
            this,
            context,
            book,
            new Brief(++lastNumber, client, reference, order, hash, secret, book));
    party.shadowed = shadowed;
    add(party);
    pacer.started(order);
    party.setHold(hold);
  }

  private void add(Party party) {
    Brief brief = party.brief();
    byNumber.put(brief.number(), party);
    weight += brief.order().weight();
    if (!party.isFinished()) {
      unfinished.put(new Name(brief.client(), brief.reference()), party);
      parts
          .computeIfAbsent(
              new Part(brief.hash(), brief.order().holdsSecret()), _ -> new ArrayList<>(1))
          .add(party);
      party.countDue(Direction.IN, 1);
      party.countDue(Direction.OUT, 1);
      pacer.opened(brief.order());
    }
  }

  private Order.Settle orderOf(long number) {
    return requireNonNull(byNumber.get(number)).brief().order();
  }

  private void advance(long number) {
    Party party = byNumber.get(number);
    if (party != null) {
      party.advance();
    }
  }

  void finish(Party party, Status outcome, boolean cancelRequested, Timeline timeline) {
    Brief brief = party.brief();
    unfinished.remove(new Name(brief.client(), brief.reference()));
    leavePart(party, outcome);
    pacer.finished(brief.order());
    stopWaiting(brief.number());
    archive.add(
        brief.client(),
        brief.reference(),
        brief.order(),
        brief.hash(),
        outcome,
        cancelRequested,
        timeline);
  }

  /**
   * A ticket whose instruction is cancelled may be used again, so it passes to the next in line.
   */
  private void leavePart(Party party, Status outcome) {
    Part part = new Part(party.brief().hash(), party.brief().order().holdsSecret());
    List<Party> players = requireNonNull(parts.get(part));
    players.remove(party);
    if (players.isEmpty()) {
      parts.remove(part);
    } else if (outcome == Status.CANCELLED && !party.shadowed) {
      Party next = players.getFirst();
      next.shadowed = false;
      context.later(next::advance);
    }
  }

  /** What an open instruction with this status waits for. */
  Standing.Cause cause(Brief brief, Status status) {
    return switch (status) {
      case HELD -> Standing.Cause.HOLD;
      case SCHEDULED -> Standing.Cause.SETTLEMENT_DATE;
      case SHORT ->
          requireNonNull(brief.order().gives()).asset().tree() == Tree.CASH
              ? Standing.Cause.OWN_CASH
              : Standing.Cause.OWN_SECURITIES;
      case LOCKED -> Standing.Cause.NETWORK;
      default ->
          stranded.contains(brief.number()) || crowdedOut.contains(brief.number())
              ? Standing.Cause.NETWORK
              : Standing.Cause.OTHER_SIDE;
    };
  }

  /** Sets a party aside if either leg needs a parent that is taking no work. */
  boolean waitIfStranded(Brief brief) {
    if (waitIfStranded(brief, brief.gives()) || waitIfStranded(brief, brief.gets())) {
      return true;
    } else if (hasRoomToExpect(brief.order())) {
      return false;
    }
    room.leave(brief.number());
    crowdedOut.add(brief.receivingTree(), brief.number());
    return true;
  }

  boolean hasRoomToExpect(Order.Settle order) {
    Split gets = order.gets();
    return gets == null
        || order.scope().stepsUp() == 0
        || relay(gets.asset().tree()).hasRoomToExpect();
  }

  private boolean waitIfStranded(Brief brief, @Nullable Stake stake) {
    if (stake == null
        || brief.order().scope().stepsUp() == 0
        || !relay(stake.asset().tree()).isParentCongested()) {
      return false;
    }
    room.leave(brief.number());
    stranded.add(stake.asset().tree(), brief.number());
    return true;
  }

  /**
   * When this ledger is due to have booked a party's locks with these cut-offs; 0 if it has none.
   */
  long rungMillis(Brief brief, @Nullable Cutoff paying, @Nullable Cutoff receiving) {
    return Math.max(rungMillis(brief.gives(), paying), rungMillis(brief.gets(), receiving));
  }

  private long rungMillis(@Nullable Stake stake, @Nullable Cutoff cutoff) {
    return stake == null || cutoff == null ? 0 : relay(stake.asset().tree()).rungMillis(cutoff);
  }

  /**
   * How long a party waits to ask again after its lock has lapsed. A stall ends with all its locks
   * refunded together, and their retries would otherwise crowd out every other trade.
   */
  long staggerMillis(Stake gives) {
    return STAGGER_MILLIS
        * relay(gives.asset().tree()).recordsWithParent()
        % context.ladder().longestAttemptMillis();
  }

  void stopWaiting(long number) {
    room.leave(number);
    stranded.remove(number);
    crowdedOut.remove(number);
  }

  void forget(Brief brief) {
    if (byNumber.remove(brief.number()) != null) {
      weight -= brief.order().weight();
    }
  }

  @Nullable Party find(ClientId client, Reference reference) {
    return unfinished.get(new Name(client, reference));
  }

  /** The open instructions that play this part. */
  List<Party> players(HashLock hash, boolean holdsSecret) {
    return parts.getOrDefault(new Part(hash, holdsSecret), List.of());
  }

  Collection<Party> unfinished() {
    return unfinished.values();
  }

  Relay relay(Tree tree) {
    return relays.apply(tree);
  }

  Agenda<Long> timers() {
    return timers;
  }

  Pacer pacer() {
    return pacer;
  }

  public WaitingRoom room() {
    return room;
  }

  public int size() {
    return byNumber.size();
  }

  /** The sum of their orders' weights. */
  long weight() {
    return weight;
  }

  public Holder get(long number) {
    return requireNonNull(byNumber.get(number), "no such party");
  }

  public void runTimers() {
    turnstile.fire(context.nowMillis(), this::advance);
    room.runTimers();
    stranded.resume(this::advance);
    crowdedOut.resume(this::advance);
  }

  public long nextTimerMillis() {
    return stranded.canResume() || crowdedOut.canResume()
        ? context.nowMillis()
        : Math.min(turnstile.nextMillis(), room.nextTimerMillis());
  }

  public void write(ByteWriter out) {
    out.writeLong(lastNumber).writeInt(byNumber.size());
    for (Party party : byNumber.values()) {
      party.brief().write(out);
      party.write(out);
    }
    room.write(out);
    stranded.write(out);
    pacer.write(out);
    turnstile.write(out);
    crowdedOut.write(out);
  }

  public void restore(ByteReader in) {
    lastNumber = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      Party party = new Party(this, context, book, Brief.read(in, book));
      party.restore(in);
      add(party);
    }
    room.restore(in, book);
    stranded.restore(in);
    pacer.restore(in);
    turnstile.restore(in);
    if (!in.isVersionOne()) {
      crowdedOut.restore(in);
    }
  }
}
