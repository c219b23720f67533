package org.tidewater.ledger.admission;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Tree;

/**
 * Lets funded parties start only as fast as the network can take them. It never decides who gets
 * funds. A party waits in one of its queues at a time, which its {@link Phase} names.
 */
public final class StartGate {
  private final Context context;
  private final InstructionTable table;
  private final Function<Tree, Relay> relays;
  private final Driver driver;
  private final StrandedParties stranded;

  private final CrowdedOut noRoomInSecurities;
  private final CrowdedOut noRoomInCash;

  /** One for each route, so that a queue on one holds back nobody on another. */
  private final Map<Route, Crowd> crowds = new EnumMap<>(Route.class);

  private final Pacer pacer;
  private final Lag lag;
  private final Consumer<InstructionRow> withdraw;

  /** Of all who start again after being set aside. */
  private final TidyingPace pace = TidyingPace.forStarts();

  /** The party that has just been given room for its EXPECT, within one command. */
  private long admitted;

  /**
   * False only if none waits but in the pacer's line. Every command asks, and the queues are cold.
   */
  private boolean someMayWait = true;

  public StartGate(
      Context context,
      InstructionTable table,
      Function<Tree, Relay> relays,
      Lag lag,
      Pacer pacer,
      Driver driver) {
    this.context = context;
    this.table = table;
    this.relays = relays;
    this.driver = driver;
    this.withdraw = driver::withdraw;
    this.lag = lag;
    this.pacer = pacer;

    for (Route route : Route.values()) {
      crowds.put(route, new Crowd(context, table, lag, route));
    }
    this.stranded = new StrandedParties(tree -> relay(tree).isParentCongested());
    this.noRoomInSecurities = new CrowdedOut(context, table, Tree.SECURITIES);
    this.noRoomInCash = new CrowdedOut(context, table, Tree.CASH);
  }

  private CrowdedOut crowdedOut(Tree tree) {
    return tree == Tree.CASH ? noRoomInCash : noRoomInSecurities;
  }

  /** Sets a party aside, and returns its phase, if either leg needs a parent that takes no work. */
  public @Nullable Phase barrier(InstructionRow row) {
    if (row.scope().stepsUp() == 0) {
      return null;
    } else if (row.has(OUT) && relay(row.tree(OUT)).isParentCongested()) {
      stranded.add(row.tree(OUT), table.enrol(row));
    } else if (row.has(IN) && relay(row.tree(IN)).isParentCongested()) {
      stranded.add(row.tree(IN), table.enrol(row));
    } else if (row.has(IN) && isCrowdedOut(row)) {
      crowdedOut(row.tree(IN)).join(row, withdraw);
      row.dropTag();
      someMayWait = true;
      return Phase.NO_ROOM;
    } else {
      return null;
    }
    someMayWait = true;
    return Phase.STALLED;
  }

  private boolean isCrowdedOut(InstructionRow row) {
    Tree tree = row.tree(IN);
    return !relay(tree).hasRoomToExpect()
        || (isLate(row) && row.number() != admitted && !crowdedOut(tree).isEmpty());
  }

  /** One that starts as it arrives was accepted only because there was room for it. */
  private boolean isLate(InstructionRow row) {
    return context.nowMillis() > row.instructedMillis();
  }

  /** A party sends its EXPECT. */
  public void asks(InstructionRow row) {
    if (isLate(row) && row.scope().stepsUp() != 0) {
      crowdedOut(row.tree(IN)).asks(row);
    }
  }

  boolean needsMoreAskers() {
    return someMayWait && (noRoomInSecurities.needsMoreAskers() || noRoomInCash.needsMoreAskers());
  }

  /** Its EXPECT has ended. */
  public void answered(InstructionRow row) {
    if (row.asksLate() || row.phase() == Phase.NO_ROOM) {
      crowdedOut(row.tree(IN)).remove(row);
    }
  }

  /** Queues a party, and returns its phase, unless it may begin now. */
  public @Nullable Phase queue(InstructionRow row) {
    if (row.number() == admitted) {
      // The room is a window too, and the crowd's would undo the order that both sides share.
      return null;
    } else if (!row.isDeferred()) {
      return !isPaced(row) || row.failures() > 0 || takeTurn(row) ? null : Phase.IN_LINE;
    } else if (crowd(row.route()).takeTurn(row)) {
      return null;
    }
    // Its seller is likely to be in a crowd too, and so not at the cash root in time for a bid.
    row.dropTag();
    someMayWait = true;
    return Phase.IN_CROWD;
  }

  private boolean takeTurn(InstructionRow row) {
    boolean begins = pacer.takeTurn(row);
    if (begins && pacer.calmMillis() == 0 && wouldBidFail()) {
      row.dropTag();
    }
    return begins;
  }

  /** The securities root waits only a margin for an EXPECT that its bid has outrun. */
  private boolean wouldBidFail() {
    return lag.millis(Route.SECURITIES_TRANSFER)
        > 2 * lag.millis(Route.CASH_TRANSFER) + context.ladder().hopMillis();
  }

  /** A transfer's receiver sends only an EXPECT, without which its payer's lock would fail. */
  private static boolean isPaced(InstructionRow row) {
    return row.has(OUT) && !row.scope().isInternal();
  }

  /** A party has its outcome. */
  public void ended(InstructionRow row, boolean settled) {
    if (settled && row.isDeferred()) {
      crowd(row.route()).settled();
    }
    pacer.leave(row, settled);
  }

  /** Takes a party out of whichever queue it is in. */
  public void leave(InstructionRow row) {
    switch (row.phase()) {
      case STALLED -> stranded.remove(row.number());
      case NO_ROOM -> crowdedOut(row.tree(IN)).remove(row);
      case IN_CROWD -> crowd(row.route()).remove(row);
      case IN_LINE, UNMATCHED -> pacer.leaveLine(row);
      default -> {}
    }
  }

  public void rehashed(InstructionRow row) {
    if (row.phase() == Phase.IN_CROWD) {
      crowd(row.route()).add(row);
    }
  }

  private Crowd crowd(Route route) {
    return requireNonNull(crowds.get(route));
  }

  public boolean hasCrowd(Route route) {
    return (someMayWait && !crowd(route).isEmpty()) || pacer.hasLine(route);
  }

  /** The crowds' timers are apart, since they run before the parties' own. */
  public void runCrowds() {
    pacer.advance();
    if (someMayWait) {
      crowds.values().forEach(crowd -> crowd.runTimers(this::hasPace, this::resume));
    }
    pacer.callNext(this::hasPace, this::resume);
  }

  public void runTimers() {
    if (!someMayWait) {
      return;
    }
    while (stranded.canResume() && hasPace()) {
      resume(table.get(stranded.removeNext()));
    }
    admit(Tree.SECURITIES);
    admit(Tree.CASH);
    someMayWait = !stranded.isEmpty() || !noRoomInSecurities.isEmpty() || !noRoomInCash.isEmpty();
    for (Crowd crowd : crowds.values()) {
      someMayWait |= !crowd.isEmpty();
    }
  }

  private void admit(Tree tree) {
    crowdedOut(tree).makeRoom(withdraw);
    while (canAdmit(tree) && hasPace()) {
      InstructionRow next = crowdedOut(tree).removeNext();
      admitted = next.number();
      resume(next);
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

  private void resume(InstructionRow row) {
    pace.step(context.nowMillis(), row.weight());
    driver.resume(row);
  }

  public long nextTimerMillis() {
    if (!someMayWait) {
      return pacer.nextTimerMillis();
    }
    long nowMillis = context.nowMillis();
    boolean canResume = stranded.canResume() || canAdmit(Tree.SECURITIES) || canAdmit(Tree.CASH);
    long roundMillis =
        Math.min(noRoomInSecurities.nextRoundMillis(), noRoomInCash.nextRoundMillis());
    long turnMillis = pacer.nextTimerMillis();
    for (Crowd crowd : crowds.values()) {
      turnMillis = Math.min(turnMillis, crowd.nextTimerMillis());
    }
    return Math.min(
        Math.min(canResume ? pace.nextMillis(nowMillis, nowMillis) : Timers.NEVER, roundMillis),
        turnMillis);
  }

  public List<Section> sections() {
    return List.of(
        Section.flat("stranded", stranded::write, stranded::restore),
        new Section(
            "no-room-in-securities", noRoomInSecurities::freeze, noRoomInSecurities::restore),
        new Section("no-room-in-cash", noRoomInCash::freeze, noRoomInCash::restore),
        new Section(
            "crowds",
            () ->
                Frozen.inOrder(crowds.values().stream().map(Crowd::freeze).toArray(Frozen[]::new)),
            in -> crowds.values().forEach(crowd -> crowd.restore(in))),
        Section.flat(
            "standing-lags",
            out -> crowds.values().forEach(crowd -> crowd.writeStandingLag(out)),
            in -> crowds.values().forEach(crowd -> crowd.restoreStandingLag(in))),
        Section.flat("starting-pace", pace::write, pace::restore),
        pacer.section(),
        pacer.spellsSection());
  }

  private Relay relay(Tree tree) {
    return relays.apply(tree);
  }
}
