package org.tidewater.ledger.admission;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.ledger.admission.RefusalRule.Evidence;
import org.tidewater.ledger.admission.RefusalRule.Line;
import org.tidewater.ledger.admission.RefusalRule.Meeting;
import org.tidewater.ledger.admission.RefusalRule.Notes;
import org.tidewater.ledger.admission.RefusalRule.Past;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Keeps a flood out of a network that is queueing, here, where it has cost little yet. Before its
 * first EXPECT, lock or note, a party needs a place in its route's {@link Window}, and until then
 * it waits in a {@link StartLine} with nothing locked. A new one is refused only if its turn would
 * come too late.
 */
public final class Pacer {
  /**
   * What is between a client and the log, which the books cannot see.
   *
   * @param trades how many of the requests that wait there are {@link #paces paced}
   * @param queuedMillis how long the oldest has waited, if so many wait that they are the cause
   * @param hostMillis how long a new one is expected to wait for its host
   */
  public record Ahead(int trades, long queuedMillis, long hostMillis) {
    public static final Ahead NOTHING = new Ahead(0, 0);

    public Ahead(int trades, long queuedMillis) {
      this(trades, queuedMillis, 0);
    }

    public Ahead withOneMore() {
      return new Ahead(trades + 1, queuedMillis, hostMillis);
    }
  }

  /** How long an order's first note would wait for its pair's channel. */
  public interface NoteWaits {
    long millis(Order.Settle order, long nowMillis);
  }

  private record Lane(
      Route route, Window window, StartLine line, RecentTime settling, Spell spell) {}

  /** Parties start in runs, so that a line does not cost a commit for each. */
  private static final long TURN_MILLIS = 20;

  private static final long MOST_MARGINS_AT_A_LAST_CALL = 4;

  /** In a row, by READY on a deep route. */
  private static final long COMMITS_A_TRADE = 16;

  private static final long MOST_LAGS_A_TRADE = 20;

  /** Three notes cross the tree, and then an attempt goes by READY. */
  private static final long LAGS_BY_NOTES = 24;

  /** A spell of lag is expected to go on for so many times its age before the present lag. */
  private static final long SPELLS_TO_COME = 2;

  private static final long LONG_AGO_MILLIS = 1;

  private final Context context;
  private final InstructionTable table;
  private final Lag lag;
  private final Places places;
  private final List<Lane> lanes;
  private final Ranks ranks = new Ranks();
  private final RefusalRule rule;
  private final NoteWaits noteWaits;
  private long advancedMillis;

  /** The party whose turn has just come, within one command. */
  private long called;

  public Pacer(Context context, InstructionTable table, Lag lag, NoteWaits noteWaits) {
    this.context = context;
    this.noteWaits = noteWaits;
    this.table = table;
    this.lag = lag;
    rule = new RefusalRule(context.ladder());
    places = new Places(table);
    lanes =
        Stream.of(Route.values())
            .map(route ->
                new Lane(
                    route,
                    new Window(context.ladder()),
                    new StartLine(),
                    new RecentTime(),
                    new Spell()))
            .toList();
  }

  /**
   * Whether a {@link Days#timed} order is one side of an outside trade that would start at once.
   */
  public boolean paces(Order.Settle order, long nowMillis) {
    return order.kind() == Kind.TRADE && mayRefuse(order, context.rulebook().calendar(), nowMillis);
  }

  private static boolean mayRefuse(Order.Settle order, BusinessCalendar calendar, long nowMillis) {
    return (order.kind() == Kind.TRADE || !order.holdsSecret())
        && !order.scope().isInternal()
        && !order.held()
        && calendar.opensMillis(order.date()) <= nowMillis;
  }

  /** Whether {@link #admits} could be false for a trade. */
  public boolean isOn(Ahead ahead, long nowMillis) {
    return isOn(lane(Route.TRADE), ahead, nowMillis);
  }

  private boolean isOn(Lane lane, Ahead ahead, long nowMillis) {
    return isQueueing(lane, ahead, nowMillis)
        || mayHaveRefused(lane, nowMillis)
        || lane.window().isSlow(nowMillis);
  }

  private static boolean mayHaveRefused(Lane lane, long nowMillis) {
    return lane.window().isAfterOverload(nowMillis) || lane.spell().leavesAWake(nowMillis);
  }

  private static boolean isQueueing(Lane lane, Ahead ahead, long nowMillis) {
    return lane.window().hasQueue(nowMillis)
        || lane.window().isQueue(ahead.queuedMillis())
        || ahead.hostMillis() > RefusalRule.LEAST_HOST_MILLIS;
  }

  /** Whether a new instruction would be done in good time, by the {@link RefusalRule}. */
  public boolean admits(Order.Settle order, Ahead ahead, long nowMillis) {
    Lane lane = lane(routeOf(order));
    Meeting meeting = meetingOf(order);
    Past past = pastOf(lane, nowMillis);
    if ((meeting != Meeting.NOTES && past == Past.CALM && !isOn(lane, ahead, nowMillis))
        || !mayRefuse(order, context.rulebook().calendar(), nowMillis)) {
      return true;
    }
    long leftMillis = context.headroom().expiryMillis(order.scope(), order.deadline()) - nowMillis;
    boolean meetsALine =
        isQueueing(lane, ahead, nowMillis)
            || (meeting == Meeting.NOTES && (isFillingUp(lane) || past == Past.REFUSALS));
    Evidence evidence =
        new Evidence(
            meeting,
            past,
            Math.max(
                millisOfOthers(lane, nowMillis),
                meetsALine && order.ticket() == null ? millisOnTheWay(lane, nowMillis) : 0),
            meeting == Meeting.NOTES ? notesOf(order, lane, nowMillis) : Notes.NONE,
            meetsALine ? lineOf(order, lane, ahead, nowMillis) : Line.NONE);
    // The ledger will say that it is too late, which a client that is in doubt needs to hear.
    return leftMillis <= 0 || leftMillis >= rule.neededMillis(evidence);
  }

  private static Meeting meetingOf(Order.Settle order) {
    ByName byName = order.byName();
    if (byName != null) {
      return byName.commonId() == null ? Meeting.NOTES : Meeting.GUESSES;
    }
    return order.kind() != Kind.TRADE || order.ticket() != null ? Meeting.TAKES : Meeting.ISSUES;
  }

  private static Past pastOf(Lane lane, long nowMillis) {
    if (mayHaveRefused(lane, nowMillis)) {
      return Past.REFUSALS;
    }
    return lane.window().calmMillis() < Spell.LONGEST_WAKE_MILLIS ? Past.QUEUE : Past.CALM;
  }

  private Notes notesOf(Order.Settle order, Lane lane, long nowMillis) {
    return new Notes(
        millisOfLags(lane, nowMillis),
        noteWaits.millis(order, nowMillis),
        lane.window().calmMillis() >= context.ladder().longestAttemptMillis());
  }

  private Line lineOf(Order.Settle order, Lane lane, Ahead ahead, long nowMillis) {
    boolean isByName = order.byName() != null;
    long dueMillis = dueMillis(nowMillis, order.deadline(), order.holdsSecret());
    long before = ahead.trades() + lane.line().countBefore(dueMillis);
    boolean isFirst = before == 0 && !(isByName && lane.window().isAfterOverload(nowMillis));
    long rank = isByName && order.kind() == Kind.TRADE ? Ranks.of(order) : 0;
    return new Line(
        isFirst ? 0 : lane.window().millisBehind(before),
        ahead.hostMillis(),
        ranks.maySettle(rank) ? rank : Ranks.LIMIT,
        lane.window().hasLongBeenOverloaded(nowMillis));
  }

  /** The log has refused it. One that only the wake kept out must not prolong the wake. */
  public void putOff(Order.Settle order) {
    long expiryMillis = context.headroom().expiryMillis(order.scope(), order.latestDeadline());
    Lane lane = lane(routeOf(order));
    if (lane.window().isBusy()
        && expiryMillis - context.nowMillis()
            >= rule.reserveAfterRefusalsMillis(order.byName() != null)) {
      lane.spell().putOff(expiryMillis, context.nowMillis());
    }
  }

  /**
   * At a busy ledger a lag is likely to grow. At a light one a new lag is likely to be a
   * failover's.
   */
  private long millisOfLags(Lane lane, long nowMillis) {
    long lagMillis = lag.millis(lane.route(), nowMillis);
    return lane.window().isBusy()
        ? 2 * LAGS_BY_NOTES * lagMillis
        : Math.min(
            LAGS_BY_NOTES * lagMillis,
            lagMillis
                + SPELLS_TO_COME * Math.max(0, lane.spell().ageMillis(nowMillis) - lagMillis));
  }

  /** The first sign of a queue. By the time that it is plain, too many may be on their way. */
  private boolean isFillingUp(Lane lane) {
    return 2 * lag.queueMillis(lane.route()) >= context.ladder().hopMillis();
  }

  /** Half as long again as others have lately taken, so far as the lag bears that out. */
  private long millisOfOthers(Lane lane, long nowMillis) {
    long mostMillis =
        Math.min(
            MOST_LAGS_A_TRADE * lag.millis(lane.route(), nowMillis),
            context.ladder().longestAttemptMillis());
    return lane.window().isSlow(nowMillis)
        ? Math.min(3 * lane.settling().millis(nowMillis) / 2, mostMillis)
        : 0;
  }

  /** A lag that would make it longer is a stall, which may end at any moment. */
  private long millisOnTheWay(Lane lane, long nowMillis) {
    return Math.min(
        lane.window().millisOnTheWay(nowMillis, lag.queueMillis(lane.route())),
        context.ladder().longestAttemptMillis() / 2);
  }

  /** Halfway to its expiry. A seller is a little sooner, so as to be there for its buyer's bid. */
  private long dueMillis(long instructedMillis, Deadline deadline, boolean sells) {
    Ladder ladder = context.ladder();
    return (instructedMillis + ladder.expiryMillis(deadline)) / 2
        - (sells ? ladder.hopMillis() : 0);
  }

  private static Route routeOf(Order.Settle order) {
    return order.kind() == Kind.TRADE
        ? Route.TRADE
        : Route.ofTransferIn(order.cash() == null ? Tree.SECURITIES : Tree.CASH);
  }

  /** Whether a party has a place, or has had one. Otherwise it is now in line. */
  public boolean takeTurn(InstructionRow row) {
    if (places.hasBegun(row) || places.waits(row)) {
      return places.hasBegun(row);
    }
    Lane lane = lane(row.route());
    if (row.number() == called || hasRoom(lane, row)) {
      lane.window().take(context.nowMillis());
      places.noteBegun(row, context.nowMillis());
      return true;
    }
    if (row.isByName()) {
      // Its seller is likely to be in a line too, and so not at the cash root in time for a bid.
      row.dropTag();
    }
    places.noteWaiting(row, dueMillis(row.instructedMillis(), row.deadline(), row.holdsSecret()));
    join(row);
    return false;
  }

  /** A sale whose buyer is away finds out nothing, so a purchase may pass a line of them. */
  private boolean hasRoom(Lane lane, InstructionRow row) {
    return lane.line().isEmpty()
        ? lane.window().hasRoom()
        : !row.holdsSecret()
            && !row.isByName()
            && lane.window().hasASecondTry()
            && table.at(lane.line().first()).holdsSecret();
  }

  private void join(InstructionRow row) {
    lane(row.route()).line().add(row.slot(), places.millis(row), row.number());
  }

  void leaveLine(InstructionRow row) {
    if (places.waits(row)) {
      lane(row.route()).line().remove(row.slot(), places.millis(row));
      places.clear(row);
    }
  }

  /** Its lock has been up the route and back, so it now waits for its counterparty. */
  public void refunded(InstructionRow row) {
    if (places.hasBegun(row)) {
      lane(row.route()).window().giveBack(places.millis(row), false);
      places.noteBegun(row, LONG_AGO_MILLIS);
    }
  }

  /** {@code done} is whether the network has done what the party took its place for. */
  public void leave(InstructionRow row, boolean done) {
    leaveLine(row);
    if (places.hasBegun(row)) {
      Lane lane = lane(row.route());
      lane.window().giveBack(places.millis(row), done);
      if (done && places.millis(row) != LONG_AGO_MILLIS) {
        lane.settling().note(context.nowMillis() - places.millis(row), context.nowMillis());
      }
      places.clear(row);
      if (done && row.isByName() && row.route() == Route.TRADE && tradesQueue()) {
        ranks.settled(row.rank());
      }
    }
  }

  /** When it got its place: now, if it still waits for one, and 0 if it has asked for none. */
  public long begunMillis(InstructionRow row) {
    return places.waits(row) ? context.nowMillis() : places.millis(row);
  }

  /** Whether trades wait here, or many lately did. */
  public boolean isOverloaded() {
    return hasLine(Route.TRADE) || lane(Route.TRADE).window().isAfterOverload(advancedMillis);
  }

  /** Whether many trades are open, and many have lately settled. */
  public boolean isBusy() {
    return lane(Route.TRADE).window().isBusy();
  }

  public boolean isInLine(InstructionRow row) {
    return places.waits(row);
  }

  /** For how long trades have met no queue, and no slow syncs. */
  public long calmMillis() {
    return lane(Route.TRADE).window().calmMillis();
  }

  private boolean tradesQueue() {
    return lane(Route.TRADE).window().hasQueue(advancedMillis);
  }

  boolean hasLine(Route route) {
    return !lane(route).line().isEmpty();
  }

  @SuppressWarnings("EnumOrdinal") // They were listed in that order.
  private Lane lane(Route route) {
    return lanes.get(route.ordinal());
  }

  /** Before anything else happens to a party at this time. */
  void advance() {
    if (context.nowMillis() > advancedMillis) {
      long millis = context.nowMillis() - advancedMillis;
      if (!hasLine(Route.TRADE)
          && lane(Route.TRADE).window().isShort(lag.queueMillis(Route.TRADE))) {
        ranks.fade(millis);
      }
      advancedMillis = context.nowMillis();
      for (Lane lane : lanes) {
        lane.window()
            .advance(
                advancedMillis,
                lag.millis(lane.route()),
                lag.queueMillis(lane.route()),
                lane.line().size());
        noteSpell(lane, millis);
        if (mayBeRefusing(lane)) {
          lane.window().noteOverload(millis);
        }
      }
    }
  }

  private void noteSpell(Lane lane, long millis) {
    long lagMillis = lag.millis(lane.route());
    boolean holdsBack = lane.window().isQueue(lagMillis) || !lane.line().isEmpty();
    if (holdsBack || 2 * lagMillis >= context.ladder().hopMillis()) {
      lane.spell().note(millis, holdsBack && lane.window().isBusy(), advancedMillis);
    }
  }

  private boolean mayBeRefusing(Lane lane) {
    return lane.window().isLong(lane.line().size())
        || (lane.route() == Route.TRADE && tradesQueue() && ranks.cutsMany());
  }

  void callNext(BooleanSupplier hasPace, Consumer<InstructionRow> resume) {
    for (Lane lane : lanes) {
      while (!lane.line().isEmpty()
          && (lane.window().hasRoom() || isLastCall(lane))
          && hasPace.getAsBoolean()) {
        InstructionRow row = table.at(lane.line().first());
        leaveLine(row);
        called = row.number();
        resume.accept(row);
      }
    }
    called = 0;
  }

  /** It was taken, so it gets its chance, unless the queue is so long that it would only lapse. */
  private boolean isLastCall(Lane lane) {
    Ladder ladder = context.ladder();
    InstructionRow first = table.at(lane.line().first());
    long commitMillis = lane.spell().commitMillis();
    long leftMillis =
        context.headroom().expiryMillis(first.scope(), first.deadline()) - context.nowMillis();
    return leftMillis < Math.max(ladder.longestAttemptMillis() / 3, COMMITS_A_TRADE * commitMillis)
        && lag.queueMillis(lane.route()) - commitMillis
            < MOST_MARGINS_AT_A_LAST_CALL * ladder.hopMillis();
  }

  long nextTimerMillis() {
    for (Lane lane : lanes) {
      if (!lane.line().isEmpty()) {
        return context.nowMillis() + TURN_MILLIS;
      }
    }
    return Timers.NEVER;
  }

  Section spellsSection() {
    return Section.flat(
        "spells",
        out -> lanes.forEach(lane -> lane.spell().write(out)),
        in -> lanes.forEach(lane -> lane.spell().restore(in)));
  }

  Section section() {
    return new Section("windows", this::freeze, this::restore);
  }

  private Frozen freeze() {
    return Frozen.inOrder(
        Frozen.copyOf(out -> ranks.write(out.writeLong(advancedMillis))),
        Frozen.copyOf(out -> lanes.forEach(lane -> lane.window().write(out))),
        Frozen.copyOf(out -> lanes.forEach(lane -> lane.settling().write(out))),
        places.freeze());
  }

  private void restore(ByteReader in) {
    advancedMillis = in.readLong();
    ranks.restore(in);
    lanes.forEach(lane -> lane.window().restore(in));
    lanes.forEach(lane -> lane.settling().restore(in));
    places.restore(
        in,
        row -> {
          if (places.waits(row)) {
            join(row);
          } else if (places.hasBegun(row)) {
            lane(row.route()).window().take(places.millis(row));
          }
        });
  }
}
