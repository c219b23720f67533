package org.tidewater.ledger.admission;

import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/**
 * Lets funded parties start only as fast as the network can take them. It never decides who gets
 * funds. A party waits in one of its queues at a time, which its {@link Phase} names.
 */
public final class StartGate {
  private final Context context;
  private final Function<Tree, Relay> relays;
  private final Driver driver;
  private final CrowdedOut noRoomInSecurities;
  private final CrowdedOut noRoomInCash;

  private final Pacer pacer;
  private final Consumer<InstructionRow> withdraw;
  private final Consumer<InstructionRow> resume = this::resume;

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
      Pacer pacer,
      Driver driver) {
    this.context = context;
    this.relays = relays;
    this.driver = driver;
    this.withdraw = driver::withdraw;
    this.pacer = pacer;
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
    } else if (isStalled(row, OUT) || isStalled(row, IN)) {
      pacer.join(row);
      return Phase.STALLED;
    } else if (row.has(IN) && isCrowdedOut(row)) {
      crowdedOut(row.tree(IN)).join(row, withdraw);
      row.dropTag();
      someMayWait = true;
      return Phase.NO_ROOM;
    }
    return null;
  }

  private boolean isStalled(InstructionRow row, Direction leg) {
    return row.has(leg) && relay(row.tree(leg)).isParentCongested();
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
    // The room is a window too, and the pacer's would undo the order that both sides share.
    if (row.number() == admitted
        || !Pacer.needsAPlace(row)
        || (row.failures() > 0 && !row.isDeferred())) {
      return null;
    } else if (!pacer.takeTurn(row)) {
      return Phase.IN_LINE;
    }
    return null;
  }

  static boolean waitsForATurn(InstructionRow row) {
    return switch (row.phase()) {
      case STALLED, IN_CROWD, IN_LINE -> true;
      case UNMATCHED -> row.pairing() == Pairing.WAITING && row.getting() == Getting.OPEN;
      default -> false;
    };
  }

  /** A party has its outcome. */
  public void ended(InstructionRow row, boolean settled) {
    if (settled && pacer.hasLine(row.route())) {
      // Or a line could never move faster than the pace, however much the route carries.
      pace.giveBack();
    }
    pacer.leave(row, settled);
  }

  /** Takes a party out of whichever queue it is in. */
  public void leave(InstructionRow row) {
    switch (row.phase()) {
      case NO_ROOM -> crowdedOut(row.tree(IN)).remove(row);
      case STALLED, IN_CROWD, IN_LINE, UNMATCHED -> pacer.leaveLine(row);
      default -> {}
    }
  }

  public void rehashed(InstructionRow row) {
    pacer.rehashed(row);
  }

  public boolean hasCrowd(Route route) {
    return pacer.hasLine(route);
  }

  /** The line's timers are apart, since they run before the parties' own. */
  public void runCrowds() {
    pacer.runTimers(pace, resume);
  }

  public void runTimers() {
    if (!someMayWait) {
      return;
    }
    admit(Tree.SECURITIES);
    admit(Tree.CASH);
    someMayWait = !noRoomInSecurities.isEmpty() || !noRoomInCash.isEmpty();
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
    boolean canResume = canAdmit(Tree.SECURITIES) || canAdmit(Tree.CASH);
    long roundMillis =
        Math.min(noRoomInSecurities.nextRoundMillis(), noRoomInCash.nextRoundMillis());
    return Math.min(
        Math.min(canResume ? pace.nextMillis(nowMillis, nowMillis) : Timers.NEVER, roundMillis),
        pacer.nextTimerMillis());
  }

  public List<Section> sections() {
    return List.of(
        new Section(
            "no-room-in-securities", noRoomInSecurities::freeze, noRoomInSecurities::restore),
        new Section("no-room-in-cash", noRoomInCash::freeze, noRoomInCash::restore),
        Section.flat("starting-pace", pace::write, pace::restore),
        pacer.section());
  }

  private Relay relay(Tree tree) {
    return relays.apply(tree);
  }
}
