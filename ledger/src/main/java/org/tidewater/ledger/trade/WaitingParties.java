package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.liquidity.BlindLocks;
import org.tidewater.ledger.liquidity.Strength;
import org.tidewater.ledger.liquidity.WaitingRoom;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Tree;

/**
 * Everywhere that a party waits with nothing locked: for funds, for its parent, or for its turn in
 * a crowd. Each knows it by its number. Most parties never wait, so only one that {@link
 * PartyRow#mayBeWaiting} is indexed by number, or looked for here.
 */
final class WaitingParties {
  private final Context context;
  private final PartyTable table;
  private final Function<Tree, Relay> relays;
  private final LongConsumer advance;
  private final StallWatch stalls;
  private final WaitingRoom room;
  private final StrandedParties stranded;

  private final CrowdedOut noRoomInSecurities;
  private final CrowdedOut noRoomInCash;

  /** One for each route, so that a queue on one holds back nobody on another. */
  private final Map<Route, Crowd> crowds = new EnumMap<>(Route.class);

  private final Map<Route, PayerLine> payers = new EnumMap<>(Route.class);
  private final Consumer<PartyRow> withdraw;

  /** Of all who start again after being set aside. */
  private final TidyingPace pace = TidyingPace.forStarts();

  /** The party that has just been given room for its EXPECT, within one command. */
  private long admitted;

  WaitingParties(
      Context context,
      PartyTable table,
      Book book,
      Function<Tree, Relay> relays,
      Lag lag,
      BooleanSupplier hasDesks,
      LongConsumer advance,
      Consumer<PartyRow> withdraw) {
    this.context = context;
    this.table = table;
    this.relays = relays;
    this.advance = advance;
    this.withdraw = withdraw;
    this.stalls = new StallWatch(context, lag, table);
    this.room =
        new WaitingRoom(
            context, new EnrolledParties(context, table, book, stalls, advance), hasDesks);
    LongUnaryOperator expiryMillis =
        number -> context.ladder().expiryMillis(table.get(number).deadline());
    for (Route route : Route.values()) {
      crowds.put(route, new Crowd(context, () -> lag.millis(route), expiryMillis));
      payers.put(route, new PayerLine(context, () -> lag.millis(route)));
    }
    this.stranded = new StrandedParties(tree -> relay(tree).isParentCongested());
    this.noRoomInSecurities = new CrowdedOut(context, table);
    this.noRoomInCash = new CrowdedOut(context, table);
  }

  private CrowdedOut crowdedOut(Tree tree) {
    return tree == Tree.CASH ? noRoomInCash : noRoomInSecurities;
  }

  /** See {@link WaitingRoom}, as for the next few. */
  boolean waitIfShort(PartyRow row, ResolvedLeg stake) {
    return mayHaveToWait(row, stake)
        && (row.isRefusedPayer()
            ? room.waitIfUncovered(table.enrol(row), row.priority(), stake)
            : room.waitIfShort(table.enrol(row), row.priority(), stake, row.failures() > 0));
  }

  boolean waitIfCannotLock(PartyRow row, ResolvedLeg stake) {
    return mayHaveToWait(row, stake)
        && room.waitIfCannotLock(table.enrol(row), row.priority(), stake);
  }

  /** See {@link BlindLocks}, as for the next few. */
  boolean mayBid(PartyRow row, ResolvedLeg stake) {
    return !(blindLocks().hasLulls() || (row.priority() > 0 && mayHaveToWait(row, stake)))
        || blindLocks().mayBid(table.enrol(row), row.priority(), stake);
  }

  boolean mayRetry(PartyRow row, ResolvedLeg stake) {
    return !mayHaveToWait(row, stake)
        || blindLocks().mayRetry(table.enrol(row), row.priority(), stake);
  }

  boolean callLullToRetry(PartyRow row, ResolvedLeg stake) {
    return stalls.isOverdue(row)
        && blindLocks().callLullToRetry(table.enrol(row), row.priority(), stake);
  }

  /**
   * A lock that this ledger decides is over within its command. The lulls on a block's accounts may
   * never all be over at once, so each attempt waits only as long as one lasts.
   */
  boolean waitsForLull(PartyRow row, ResolvedLeg stake) {
    return blindLocks().hasLulls()
        && row.scope().stepsUp() != 0
        && row.timesGivenWay() < BlindLocks.MARGINS_OF_A_LULL
        && blindLocks().waitsForLull(table.enrol(row), row.priority(), stake);
  }

  private BlindLocks blindLocks() {
    return room.blindLocks();
  }

  private boolean mayHaveToWait(PartyRow row, ResolvedLeg stake) {
    return row.mayBeWaiting() || !stake.isFunded() || room.isContested(stake);
  }

  void locked(PartyRow row) {
    if (row.mayBeWaiting()) {
      room.locked(row.number());
    }
  }

  void takeLien(PartyRow row, ResolvedLeg stake, Strength strength) {
    room.takeLien(table.enrol(row), row.priority(), stake, strength);
  }

  /** Sets a party aside if either leg needs a parent that is taking no work. */
  boolean waitIfStranded(PartyRow row) {
    if (row.scope().stepsUp() == 0) {
      return false;
    } else if (row.has(OUT) && relay(row.tree(OUT)).isParentCongested()) {
      stranded.add(row.tree(OUT), table.enrol(row));
    } else if (row.has(IN) && relay(row.tree(IN)).isParentCongested()) {
      stranded.add(row.tree(IN), table.enrol(row));
    } else if (row.has(IN) && isCrowdedOut(row)) {
      crowdedOut(row.tree(IN)).add(row);
      row.dropTag();
    } else {
      return false;
    }
    room.leaveLine(row.number());
    return true;
  }

  private boolean isCrowdedOut(PartyRow row) {
    Tree tree = row.tree(IN);
    return !relay(tree).hasRoomToExpect()
        || (isLate(row) && row.number() != admitted && !crowdedOut(tree).isEmpty());
  }

  /** One that starts as it arrives was accepted only because there was room for it. */
  private boolean isLate(PartyRow row) {
    return context.nowMillis() > row.instructedMillis();
  }

  /** A party sends its EXPECT. */
  void asks(PartyRow row) {
    answered(row);
    stalls.begins(row);
    if (context.nowMillis() < row.passMillis()) {
      blindLocks().callLullToAsk(row.number());
    }
    if (isLate(row) && row.scope().stepsUp() != 0) {
      crowdedOut(row.tree(IN)).asks(row);
    }
  }

  /** Its EXPECT has ended. */
  void answered(PartyRow row) {
    if (row.mayBeWaiting() && row.has(IN)) {
      crowdedOut(row.tree(IN)).remove(row);
    }
  }

  /** Whether a party may begin now. Otherwise it is set aside until it may. */
  boolean takeTurn(PartyRow row) {
    Crowd crowd = crowd(row.route());
    if (row.number() == admitted) {
      // The room is a window too, and the crowd's would undo the order that both sides share.
      return true;
    } else if (!row.isDeferred()) {
      return !isInLine(row) || row.failures() > 0 || takePayersTurn(row);
    } else if (crowd.takeTurn(table.enrol(row))) {
      return true;
    }
    // Its seller is likely to be in a crowd too, and so not at the cash root in time for a bid.
    row.dropTag();
    return false;
  }

  private boolean takePayersTurn(PartyRow row) {
    PayerLine line = payers(row.route());
    if (line.takeTurn(row.number())) {
      if (wouldBidFail()) {
        row.dropTag();
      }
      return true;
    }
    line.add(table.enrol(row));
    return false;
  }

  /** The securities root waits only a margin for an EXPECT that its bid has outrun. */
  private boolean wouldBidFail() {
    return payers(Route.SECURITIES_TRANSFER).peakLagMillis()
        > 2 * payers(Route.CASH_TRANSFER).peakLagMillis() + context.ladder().hopMillis();
  }

  /** Whether its first attempt goes through a {@link PayerLine}. */
  private static boolean isInLine(PartyRow row) {
    return !row.holdsSecret() && !row.scope().isInternal() && !row.isDeferred();
  }

  /** False for a buyer or payer that would start at once, but whose turn would come too late. */
  boolean hasTimeFor(Order.Settle order) {
    return order.holdsSecret()
        || order.scope().isInternal()
        || order.held()
        || order.notBeforeMillis() > context.nowMillis()
        || payers(routeOf(order))
            .admits(context.headroom().expiryMillis(order.scope(), order.deadline()));
  }

  private static Route routeOf(Order.Settle order) {
    return order.kind() == Kind.TRADE
        ? Route.TRADE
        : Route.ofTransferIn(order.cash() == null ? Tree.SECURITIES : Tree.CASH);
  }

  /** A party's own lock has come back. */
  void refunded(PartyRow row) {
    payers(row.route()).refunded(row.number());
  }

  /** A party has its outcome. */
  void ended(PartyRow row, boolean settled) {
    if (settled && row.isDeferred()) {
      crowd(row.route()).settled();
    }
    if (!row.holdsSecret() && !row.scope().isInternal()) {
      payers(row.route()).ended(row.number(), settled);
    }
    stop(row);
  }

  void stop(PartyRow row) {
    if (row.mayBeWaiting()) {
      room.leave(row.number());
      stranded.remove(row.number());
      answered(row);
      crowd(row.route()).remove(row.number());
      payers(row.route()).remove(row.number());
    }
  }

  boolean isStranded(long number) {
    PartyRow row = table.get(number);
    return stranded.contains(number)
        || crowd(row.route()).contains(number)
        || payers(row.route()).contains(number)
        || (row.has(IN) && crowdedOut(row.tree(IN)).contains(row));
  }

  /** All for which {@link #isStranded} holds. */
  long[] strandedNumbers() {
    return Stream.of(
            stranded.numbers(),
            noRoomInSecurities.numbers(),
            noRoomInCash.numbers(),
            crowds.values().stream().flatMap(Crowd::numbers),
            payers.values().stream().flatMap(PayerLine::numbers))
        .flatMap(Function.identity())
        .mapToLong(Long::longValue)
        .toArray();
  }

  StallWatch stalls() {
    return stalls;
  }

  WaitingRoom room() {
    return room;
  }

  private Crowd crowd(Route route) {
    return requireNonNull(crowds.get(route));
  }

  private PayerLine payers(Route route) {
    return requireNonNull(payers.get(route));
  }

  boolean hasCrowd(Route route) {
    return !crowd(route).isEmpty() || !payers(route).isEmpty();
  }

  /** The crowds' timers are apart, since they run before the parties' own. */
  void runCrowds(int parties) {
    for (Crowd crowd : crowds.values()) {
      crowd.runTimers(this::hasPace, this::resume, parties);
    }
    for (PayerLine line : payers.values()) {
      line.runTimers(this::hasPace, this::resume);
    }
  }

  void runTimers() {
    stalls.runTimers();
    room.runTimers();
    while (stranded.canResume() && hasPace()) {
      resume(stranded.removeNext());
    }
    admit(Tree.SECURITIES);
    admit(Tree.CASH);
  }

  private void admit(Tree tree) {
    crowdedOut(tree).makeRoom(withdraw);
    while (canAdmit(tree) && hasPace()) {
      admitted = crowdedOut(tree).removeNext().number();
      resume(admitted);
    }
    admitted = 0;
  }

  private boolean canAdmit(Tree tree) {
    return !crowdedOut(tree).isEmpty()
        && relay(tree).hasRoomToExpect()
        && !relay(tree).isParentCongested();
  }

  private boolean hasPace() {
    return pace.allowsStep(context.nowMillis());
  }

  private void resume(long number) {
    pace.step(context.nowMillis(), table.get(number).weight());
    advance.accept(number);
  }

  long nextTimerMillis() {
    long nowMillis = context.nowMillis();
    boolean canResume = stranded.canResume() || canAdmit(Tree.SECURITIES) || canAdmit(Tree.CASH);
    long roundMillis =
        Math.min(noRoomInSecurities.nextRoundMillis(), noRoomInCash.nextRoundMillis());
    long turnMillis = Timers.NEVER;
    for (Crowd crowd : crowds.values()) {
      turnMillis = Math.min(turnMillis, crowd.nextTimerMillis());
    }
    for (PayerLine line : payers.values()) {
      turnMillis = Math.min(turnMillis, line.nextTimerMillis());
    }
    return Math.min(
        Math.min(canResume ? pace.nextMillis(nowMillis, nowMillis) : Timers.NEVER, roundMillis),
        Math.min(Math.min(turnMillis, room.nextTimerMillis()), stalls.nextTimerMillis()));
  }

  List<Section> sections(Book book) {
    return Stream.concat(
            room.sections(book).stream(),
            Stream.of(
                Section.flat("stranded", stranded::write, stranded::restore),
                Section.flat(
                    "no-room-in-securities",
                    noRoomInSecurities::write,
                    noRoomInSecurities::restore),
                Section.flat("no-room-in-cash", noRoomInCash::write, noRoomInCash::restore),
                Section.flat(
                    "crowds",
                    out -> crowds.values().forEach(crowd -> crowd.write(out)),
                    in -> crowds.values().forEach(crowd -> crowd.restore(in))),
                Section.flat("starting-pace", pace::write, pace::restore),
                Section.flat("stalls", stalls::write, stalls::restore),
                Section.flat(
                    "payers",
                    out -> payers.values().forEach(line -> line.write(out)),
                    in -> payers.values().forEach(line -> line.restore(in)))))
        .toList();
  }

  private Relay relay(Tree tree) {
    return relays.apply(tree);
  }
}
