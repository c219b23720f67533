package org.tidewater.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.CENTRAL_BANK;
import static org.tidewater.simulator.layout.TopologyBuilder.DEPOSITORY;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery.Stage;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.SimulatedMachine;

/** A child books nothing that the ledger which decided it could deny after going back in time. */
@SuppressWarnings("NullAway.Init")
class WitnessTest {
  private static final int PAST_THE_DEADLINE_MILLIS = 40_000;

  /** Who decides a transfer of its own, through which child it goes, and who receives it. */
  enum Decider {
    INSTITUTION("alice", "fund", "fund", SHARES),
    FUND("fund", "subfund", "subfund", CASH),
    SECURITIES_ROOT(DEPOSITORY, "alice-custodian", "alice", SHARES),
    CASH_ROOT(CENTRAL_BANK, "alice-bank", "alice", CASH);

    final String ledger;
    final String child;
    final String receiver;

    @SuppressWarnings("ImmutableEnumChecker")
    final Asset asset;

    Decider(String ledger, String child, String receiver, Asset asset) {
      this.ledger = ledger;
      this.child = child;
      this.receiver = receiver;
      this.asset = asset;
    }
  }

  /** A covered ledger's keeper loses its run in the same blow. */
  enum Keeper {
    NONE,
    DOWN,
    COVERING
  }

  private final List<Fault> keeperFaults = new ArrayList<>();
  private Simulation sim;

  @CartesianTest
  void oldBooksHaltIfAChildHasBookedWhatTheyLack(
      @CartesianTest.Enum Decider decider, @CartesianTest.Enum Keeper keeper) {
    Deal delivery = claimFrom(decider, keeper);
    Supplier<Fault> blow = prepareBlow(decider.ledger);
    sim.runUntil("it is booked", () -> statusOf(delivery.receiver()) == Status.SETTLED);

    sim.faults().cut(sim.ledger(decider.ledger), sim.ledger(decider.child));
    blow.get().heal();
    sim.runFor(PAST_THE_DEADLINE_MILLIS);

    assertThat(books(decider.ledger).recovery().stage()).isEqualTo(Stage.HALTED);
    assertThat(statusOf(delivery.deliverer())).isEqualTo(Status.LOCKED);
  }

  @CartesianTest
  void noChildBooksADecisionWhileNoParentCanHearOfIt(
      @CartesianTest.Enum Decider decider, @CartesianTest.Enum Keeper keeper) {
    Deal delivery = claimFrom(decider, keeper);
    List<Fault> cuts = cutFromParents(decider.ledger);
    Supplier<Fault> blow = prepareBlow(decider.ledger);
    sim.runFor(3_000);
    assertThat(statusOf(delivery.deliverer())).isEqualTo(Status.SETTLED);

    Fault childIsDown = sim.faults().cut(sim.ledger(decider.ledger), sim.ledger(decider.child));
    blow.get().heal();
    cuts.forEach(Fault::heal);
    sim.runFor(PAST_THE_DEADLINE_MILLIS);
    childIsDown.heal();
    sim.runFor(5_000);

    assertThat(statusOf(delivery.deliverer())).isNotEqualTo(Status.SETTLED);
    assertThat(statusOf(delivery.receiver())).isNotEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @EnumSource
  void norDoesTheNextLeaderTellItUntilAParentIsBack(Decider decider) {
    Deal delivery = claimFrom(decider, Keeper.COVERING);
    List<Fault> cuts = cutFromParents(decider.ledger);
    sim.runFor(1_000);
    sim.faults().kill(sim.leader(decider.ledger));
    sim.runFor(3_000);
    assertThat(statusOf(delivery.receiver())).isEqualTo(Status.LOCKED);

    cuts.getLast().heal();

    sim.runUntil("it is booked", () -> statusOf(delivery.receiver()) == Status.SETTLED);
  }

  @CartesianTest
  void anOperatorCanStandInForAParentThatIsGone(
      @CartesianTest.Enum Decider decider, @CartesianTest.Enum Keeper keeper) {
    Deal delivery = claimFrom(decider, keeper);
    var _ = cutFromParents(decider.ledger);
    sim.runFor(3_000);
    assertThat(statusOf(delivery.receiver())).isEqualTo(Status.LOCKED);
    LedgerName ledger = sim.ledger(decider.ledger);
    if (keeper != Keeper.NONE) {
      sim.leader(decider.ledger)
          .call(
              ledger,
              replica ->
                  assertThat(replica.keeper().obstacle())
                      .isEqualTo(KeeperStatus.Obstacle.REFEREE_SILENT));
    }

    sim.faults().vouch(sim.leader(decider.ledger), ledger);

    sim.runUntil("it is booked", () -> statusOf(delivery.receiver()) == Status.SETTLED);
  }

  @Test
  void aChildThatIsRebuiltIsNotToldEither() {
    start(Keeper.NONE, "alice");
    sim.fund("alice", SHARES, 10);
    byte[] backup = sim.backUp(sim.ledger("fund"));
    Deal delivery = sim.transfer("alice", "fund", SHARES, 10);
    sim.runUntilSent("fund", Message.Claim.class);
    stopJudging();
    List<Fault> cuts = cutFromParents("alice");
    sim.runFor(1_000);

    sim.faults().ofKeepers().restore(sim.ledger("fund"), backup).heal();
    sim.runUntil("it is behind", isAt("fund", Stage.BEHIND));
    sim.runFor(1_000);
    sim.leader("fund").call(sim.ledger("fund"), Replica::rebuild);
    sim.runFor(5_000);
    assertThat(statusOf(delivery.deliverer())).isEqualTo(Status.SETTLED);
    assertThat(books("fund").recovery().stage()).isEqualTo(Stage.REBUILDING);

    cuts.forEach(Fault::heal);

    sim.runUntil("it is rebuilt", isAt("fund", Stage.SERVING));
  }

  @Test
  void anOperatorCanStandInForTheWitnessOfARebuild() {
    start(Keeper.NONE, "alice");
    sim.fund("alice", SHARES, 10);
    byte[] backup = sim.backUp(sim.ledger("fund"));
    sim.runUntil("it settles", sim.transfer("alice", "fund", SHARES, 10)::isSettled);
    sim.runFor(2_000);
    stopJudging();
    var _ = cutFromParents("alice");
    sim.faults().ofKeepers().restore(sim.ledger("fund"), backup).heal();
    sim.runUntil("it is behind", isAt("fund", Stage.BEHIND));
    sim.runFor(1_000);
    sim.leader("fund").call(sim.ledger("fund"), Replica::rebuild);
    sim.runFor(5_000);
    assertThat(books("fund").recovery().stage()).isEqualTo(Stage.REBUILDING);

    sim.faults().vouch(sim.leader("alice"), sim.ledger("alice"));

    sim.runUntil("it is rebuilt", isAt("fund", Stage.SERVING));
  }

  @Test
  void oldBooksThatReachNoParentRefundNothingThatAChildHasBooked() {
    start(Keeper.DOWN, DEPOSITORY);
    LedgerName root = sim.ledger(DEPOSITORY);
    sim.fund("alice", SHARES, 10);
    sim.runFor(3_000);
    Deal delivery = sim.transfer("alice", "bob", SHARES, 10);
    sim.runUntilSent("bob-custodian", Message.Claim.class);
    stopJudging();
    Fault delivererIsAway = sim.faults().cut(root, sim.ledger("alice-custodian"));
    Supplier<Fault> blow = prepareBlow(DEPOSITORY);
    sim.runUntil("it is booked", () -> statusOf(delivery.receiver()) == Status.SETTLED);
    sim.runFor(3_000);
    long refunded = sim.health("alice").refundedLocks();

    var _ = cutFromParents(DEPOSITORY);
    sim.faults().cut(root, sim.ledger("bob-custodian"));
    blow.get().heal();
    delivererIsAway.heal();
    sim.runFor(PAST_THE_DEADLINE_MILLIS);

    assertThat(sim.health("alice").refundedLocks())
        .as("refunds at the deliverer")
        .isEqualTo(refunded);
  }

  @CartesianTest
  void norDoTheyTakeBackTheirOwnDelivery(
      @CartesianTest.Enum Decider decider, @CartesianTest.Enum Keeper keeper) {
    Deal delivery = claimFrom(decider, keeper);
    Supplier<Fault> blow = prepareBlow(decider.ledger);
    sim.runUntil("it is booked", () -> statusOf(delivery.receiver()) == Status.SETTLED);
    sim.runFor(3_000);

    List<Fault> cuts = cutFromParents(decider.ledger);
    sim.faults().cut(sim.ledger(decider.ledger), sim.ledger(decider.child));
    blow.get().heal();
    sim.runFor(PAST_THE_DEADLINE_MILLIS);
    assertThat(sim.health(decider.ledger).refundedLocks()).isZero();

    cuts.forEach(Fault::heal);
    sim.runUntil("it halts", isAt(decider.ledger, Stage.HALTED));
  }

  @CartesianTest
  void rightBooksRefundOnceTheirParentsAnswerOrAnOperatorVouches(
      @CartesianTest.Enum Decider decider,
      @CartesianTest.Values(booleans = {false, true}) boolean vouches) {
    Deal delivery = claimFrom(decider, Keeper.COVERING);
    LedgerName ledger = sim.ledger(decider.ledger);
    sim.faults().cut(ledger, sim.ledger(decider.child));
    List<Fault> cuts = cutFromParents(decider.ledger);
    sim.group(decider.ledger).stream().map(sim.faults()::kill).toList().forEach(Fault::heal);
    sim.runFor(PAST_THE_DEADLINE_MILLIS);
    assertThat(sim.health(decider.ledger).refundedLocks()).isZero();

    if (vouches) {
      sim.faults().vouch(sim.leader(decider.ledger), ledger);
    } else {
      cuts.forEach(Fault::heal);
    }

    sim.runUntil("it expires", () -> statusOf(delivery.deliverer()) == Status.EXPIRED);
  }

  /** The fund is ahead by an acknowledgement and a LOCKED, which nobody else knows of. */
  @Test
  void anInstitutionThatLosesOnlyAMatchServesAndSaysNothingFalse() {
    start(Keeper.NONE, "alice");
    sim.fund("alice", SHARES, 10);
    Deal delivery = sim.transfer("alice", "fund", SHARES, 10);
    sim.runUntilSent("fund", Message.Expect.class);
    stopJudging();
    List<Fault> cuts = cutFromParents("alice");
    Supplier<Fault> blow = prepareBlow("alice");
    sim.runUntil("the fund claims", () -> statusOf(delivery.receiver()) == Status.LOCKED);

    blow.get().heal();
    cuts.forEach(Fault::heal);
    sim.runFor(PAST_THE_DEADLINE_MILLIS);
    assertThat(sim.health("alice").alarms()).containsKey(Alarm.CHILD_AHEAD);
    assertThat(sim.balance("alice", SHARES)).isEqualTo(10);
    sim.leader("alice").call(sim.ledger("alice"), Replica::rebuild);
    sim.runFor(PAST_THE_DEADLINE_MILLIS);

    assertThat(statusOf(delivery.receiver())).isEqualTo(Status.EXPIRED);
    assertThat(sim.balance("alice", SHARES)).isEqualTo(10);
    assertThat(sim.balance("fund", SHARES)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "DOWN"})
  void anUncoveredCashRootPaysForNoTradeThatItCouldStillRefund(Keeper keeper) {
    assertOldCashRootSplitsNoTrade(keeper);
  }

  @Test
  @ExpectedToFail(value = "old-root-serves-without-witness", withExceptions = AssertionError.class)
  void norDoesOneThatGoesBackWithItsKeeper() {
    assertOldCashRootSplitsNoTrade(Keeper.COVERING);
  }

  private void assertOldCashRootSplitsNoTrade(Keeper keeper) {
    claimTrade(keeper);
    Health before = sim.health("alice");
    List<Fault> cuts = cutFromParents(CENTRAL_BANK);
    Supplier<Fault> blow = prepareBlow(CENTRAL_BANK);
    sim.runFor(3_000);

    List.of("alice-bank", "bob-bank")
        .forEach(bank -> sim.faults().cut(sim.ledger(CENTRAL_BANK), sim.ledger(bank)));
    blow.get().heal();
    cuts.forEach(Fault::heal);
    sim.runFor(PAST_THE_DEADLINE_MILLIS);

    Health after = sim.health("alice");
    assertThat(after.refundedLocks())
        .as("its shares are back")
        .isGreaterThan(before.refundedLocks());
    assertThat(after.settledLocks()).as("it was not paid too").isEqualTo(before.settledLocks());
  }

  @Test
  void aCoveredCashRootsTradeWaitsForNoBookmark() {
    claimTrade(Keeper.COVERING);
    long settled = sim.health("alice").settledLocks();
    var _ = cutFromParents(CENTRAL_BANK);

    sim.runUntil("the seller is paid", () -> sim.health("alice").settledLocks() > settled);
  }

  @ParameterizedTest
  @EnumSource
  void norDoesWhatALedgerOnlyPassesOn(Keeper keeper) {
    start(keeper, "alice");
    sim.fund("bob", SHARES, 10);
    Deal delivery = sim.transfer("bob", "fund", SHARES, 10);
    sim.runUntilSent("alice-custodian", Message.Settled.class);
    sim.clients().stopFollowing();
    for (String parent : List.of("alice-custodian", "alice-bank")) {
      sim.faults().cutOneWay(sim.group("alice"), sim.group(parent));
    }

    sim.runUntil("it is booked", () -> statusOf(delivery.receiver()) == Status.SETTLED);
  }

  private void start(Keeper keeper, String ledger) {
    Layout layout =
        Layout.of(
            TopologyBuilder.ofInstitutions("alice", "bob")
                .fund("fund", "alice")
                .fund("subfund", "fund"));
    sim = Simulation.start(keeper == Keeper.NONE ? layout.bookmarked() : layout.kept(false), 1);
    sim.runFor(3_000);
    if (keeper == Keeper.DOWN) {
      keeperFaults.add(sim.faults().ofKeepers().crash(sim.cluster().keeper(sim.ledger(ledger))));
      sim.open(Map.of(sim.ledger(ledger), List.of(Simulation.mainAccount(sim.ledger(ledger)))));
      sim.runUntil("it is uncovered", () -> !books(ledger).recovery().protection().isCovered());
    }
  }

  /** Stops just before the claim reaches the ledger that decides. */
  private Deal claimFrom(Decider decider, Keeper keeper) {
    start(keeper, decider.ledger);
    sim.fund(decider.ledger, decider.asset, 10);
    Deal delivery = sim.transfer(decider.ledger, decider.receiver, decider.asset, 10);
    sim.runUntilSent(decider.child, Message.Claim.class);
    stopJudging();
    return delivery;
  }

  /** Stops when the cash root has MATCHED, and lacks only the seller's claim. */
  private void claimTrade(Keeper keeper) {
    start(keeper, CENTRAL_BANK);
    sim.fund("alice", SHARES, 10);
    sim.fund("bob", CASH, 100);
    sim.trade("alice", "bob", 10, 100);
    sim.runUntilSent("alice", Message.Claim.class);
    Fault delay = sim.faults().cut(sim.ledger("alice"), sim.ledger("alice-bank"));
    sim.runUntilSent(DEPOSITORY, Message.Matched.class);
    Link roots = books(DEPOSITORY).links().get(sim.ledger(CENTRAL_BANK));
    long matched = roots.sent();
    sim.runUntil("the cash root has it", () -> roots.acknowledged() >= matched);
    delay.heal();
    sim.runUntilSent("alice-bank", Message.Claim.class);
    stopJudging();
  }

  private void stopJudging() {
    sim.clients().stopFollowing();
    sim.oracle().transcript().stop();
  }

  private List<Fault> cutFromParents(String name) {
    LedgerName ledger = sim.ledger(name);
    return books(name).config().neighbours().stream()
        .filter(books(name).config()::trusts)
        .map(parent -> sim.faults().cut(ledger, parent))
        .toList();
  }

  /**
   * Returns what puts its machines back to this moment, and starts its keeper. One that covered it
   * has lost its run.
   */
  private Supplier<Fault> prepareBlow(String name) {
    LedgerName ledger = sim.ledger(name);
    Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();
    sim.group(name).forEach(one -> moments.put(one, one.drive().remember()));
    boolean isCovered = books(name).recovery().protection().isCovered();
    return () -> {
      if (isCovered) {
        KeeperMachine keeper = sim.cluster().keeper(ledger);
        keeper.crash();
        keeper.vault().files(ledger).forEach(file -> keeper.vault().delete(ledger, file));
        keeper.start();
      }
      keeperFaults.forEach(Fault::heal);
      return sim.faults().ofKeepers().rollBack(ledger, one -> requireNonNull(moments.get(one)));
    };
  }

  private BooleanSupplier isAt(String ledger, Stage stage) {
    return () -> sim.cluster().isWhole() && books(ledger).recovery().stage() == stage;
  }

  private LedgerReader books(String ledger) {
    return sim.cluster().books(sim.ledger(ledger));
  }

  private Status statusOf(SimulatedParty party) {
    return requireNonNull(
            sim.cluster()
                .books(party.ledger())
                .lookUpBriefly(ClientHistory.client(party.ledger()), party.reference()))
        .status();
  }
}
