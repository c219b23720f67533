package org.tidewater.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.operate.Recovery.Stage;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.KeeperFaults;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.SimulatedMachine;

/** Restores in which a neighbour has gone back in time too, or is not in the backup. */
@SuppressWarnings("NullAway.Init")
class RestoredTogetherTest {
  private static final LedgerName FUND = new LedgerName("fund");
  private static final int LONG_ENOUGH_MILLIS = 20_000;

  private Simulation sim;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anInstitutionAndItsFundDoNotConfirmEachOthersOldBooks(int seed) throws IOException {
    start(withFund(), seed);
    Map<String, byte[]> backups = backUp("alice", "fund");
    subscribe();

    restore(backups, List.of());
    sim.runFor(LONG_ENOUGH_MILLIS);

    assertThat(recovery("alice").stage()).isEqualTo(Stage.CONFIRMING);
    assertThat(recovery("fund").stage()).isEqualTo(Stage.CONFIRMING);
    assertThat(recovery("alice").isUnwitnessed(FUND)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyGoOnFromCurrentBackupsOnTheOperatorsWord(int seed) throws IOException {
    start(withFund(), seed);
    subscribe();

    restore(backUp("alice", "fund"), List.of());
    excuseFund();

    await(Stage.SERVING, "alice", "fund");
    operate("alice", new Command.Restrict(FUND, false, Revision.ANY));
    sim.runUntil(
        "the fund is resumed",
        () -> !sim.cluster().books(sim.ledger("alice")).closures().isSuspended(FUND));
    reopen("alice", "fund");
    subscribe();
    assertThat(sim.balance("fund", SHARES)).isEqualTo(20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anInstitutionComesBackBesideAFrozenFund(int seed) throws IOException {
    start(withFund(), seed);
    Map<String, byte[]> old = backUp("fund");
    subscribe();
    restore(old, List.of());
    await(Stage.BEHIND, "fund");

    restore(backUp("alice"), List.of());
    excuseFund();

    await(Stage.SERVING, "alice");
    assertThat(recovery("fund").stage()).isEqualTo(Stage.BEHIND);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRingOfCurrentBackupsComesBackByItself(int seed) throws IOException {
    start(
        Layout.of(
            TopologyBuilder.ofInstitutions("alice")
                .institution("bob", "alice-custodian", "alice-bank")),
        seed);
    sim.fund("bob", CASH, 1_000);
    String[] ring = {"alice", "alice-custodian", "bob", "alice-bank"};

    restore(backUp(ring), List.of());

    await(Stage.SERVING, ring);
    reopen(ring);
    Deal deal = sim.trade("alice", "bob", 1, 100);
    sim.runUntil("they trade again", deal::isSettled);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCustodianThatIsBehindDoesNotConfirmAChildThatIsAsOld(int seed) throws IOException {
    start(Layout.of(TopologyBuilder.ofInstitutions("alice")), seed);
    Map<String, byte[]> backups = backUp("alice", "alice-custodian");
    sim.fund("alice", SHARES, 1);
    sim.runFor(2_000);

    restore(backups, List.of());
    sim.runFor(LONG_ENOUGH_MILLIS);

    assertThat(recovery("alice-custodian").stage()).isEqualTo(Stage.BEHIND);
    assertThat(recovery("alice").stage()).isEqualTo(Stage.CONFIRMING);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFundThatJoinedAfterTheBackupIsAskedToo(int seed) throws IOException {
    start(withFund().joiningLate(List.of(FUND)), seed);
    Map<String, byte[]> backup = backUp("alice");
    sim.runUntil("it is admitted", sim.admit(FUND));
    boolean paid = seed % 2 == 0;
    if (paid) {
      subscribe();
    }

    restore(backup, List.copyOf(sim.cluster().layout().requestsOf(FUND).values()));

    await(paid ? Stage.BEHIND : Stage.SERVING, "alice");
    assertThat(sim.cluster().books(sim.ledger("alice")).links().find(FUND)).isNotNull();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFundThatHasOnlyRestartedConfirmsItsInstitution(int seed) throws IOException {
    start(withFund(), seed);
    Map<String, byte[]> current = backUp("alice");

    restore(current, List.of(), sim.faults().cutPower(FUND));

    await(Stage.SERVING, "alice", "fund");
    reopen("alice");
    subscribe();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oldBooksAreNotServedThoughEveryRecordOfAnAdmissionIsLost(int seed) throws IOException {
    start(withFund().joiningLate(List.of(FUND)).kept(false), seed);
    Map<String, byte[]> backup = backUp("alice");
    sim.runUntil("it is admitted", sim.admit(FUND));
    subscribe();
    LedgerName alice = sim.ledger("alice");

    sim.cluster().keeper(alice).crash();
    restore(backup, List.of());
    sim.runFor(LONG_ENOUGH_MILLIS);

    assertThat(recovery("alice").isServing()).isFalse();
    sim.leader("alice")
        .call(
            alice,
            replica -> {
              assertThat(replica.keeper().obstacle()).isEqualTo(KeeperStatus.Obstacle.FUND_MISSING);
              assertThat(replica.acceptLoss()).isTrue();
              assertThat(replica.countFunds(0)).isTrue();
            });
    await(Stage.SERVING, "alice");
  }

  @Test
  void norIfTheRefereeHasLostItsCountToo() throws IOException {
    assertWaitsForItsFund(false);
  }

  @Test
  void norIfBothParentsHave() throws IOException {
    assertWaitsForItsFund(true);
  }

  private void assertWaitsForItsFund(boolean bothParentsAreLost) throws IOException {
    start(withFund().joiningLate(List.of(FUND)).kept(false), 1);
    LedgerName referee = requireNonNull(recovery("alice").protection().referee());
    Stream<LedgerName> parents =
        bothParentsAreLost
            ? sim.cluster().books(sim.ledger("alice")).config().neighbours().stream()
            : Stream.of(referee);
    Map<String, byte[]> backups =
        backUp(
            Stream.concat(Stream.of("alice"), parents.map(LedgerName::value))
                .toArray(String[]::new));
    sim.runUntil("it is admitted", sim.admit(FUND));
    subscribe();

    backups.keySet().forEach(ledger -> sim.cluster().keeper(sim.ledger(ledger)).crash());
    restore(backups, List.of());
    sim.runFor(LONG_ENOUGH_MILLIS);

    assertThat(recovery("alice").isServing()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oldDisksThatStartWhileTheirParentIsRebuiltAreNotProvedByIt(int seed) throws IOException {
    start(Layout.of(TopologyBuilder.ofInstitutions("alice")), seed);
    LedgerName root = sim.ledger(TopologyBuilder.DEPOSITORY);
    LedgerName custodian = sim.ledger("alice-custodian");
    sim.fund(root.value(), SHARES, 10);
    byte[] backup = requireNonNull(backUp(root.value()).get(root.value()));
    Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();
    sim.cluster().group(custodian).forEach(one -> moments.put(one, one.drive().remember()));
    sim.runUntil("it settles", sim.transfer(root.value(), "alice", SHARES, 10)::isSettled);

    sim.clients().stopFollowing();
    sim.oracle().transcript().stop();
    KeeperFaults faults = sim.faults().ofKeepers();
    Fault oldDisks = faults.rollBack(custodian, one -> requireNonNull(moments.get(one)));
    Fault loss = faults.restore(root, backup);
    List.of(root, custodian).forEach(sim.oracle()::forgetWhatNeverLeft);
    loss.heal();
    sim.runUntil("the root has a leader", () -> sim.cluster().leader(root).isPresent());
    sim.runFor(2_000);
    sim.leader(root.value()).call(root, Replica::rebuild);
    await(Stage.REBUILDING, root.value());
    oldDisks.heal();
    sim.runFor(LONG_ENOUGH_MILLIS);

    assertThat(recovery(custodian.value()).isUnheard(root)).isTrue();
    assertThat(sim.cluster().books(root).rebuild().absent()).containsExactly(custodian);
  }

  @Test
  void aRootOnOldDisksIsFoundOutThoughItsOnlyWitnessIsLostToo() throws IOException {
    sim = Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice")).bookmarked(), 1);
    LedgerName root = sim.ledger(TopologyBuilder.DEPOSITORY);
    LedgerName custodian = sim.ledger("alice-custodian");
    Fault cut = sim.faults().cut(root, sim.ledger(TopologyBuilder.CENTRAL_BANK));
    goOnWithoutTheOtherRoot(root);
    sim.fund("alice", SHARES, 100);
    sim.fund(root.value(), SHARES, 10);
    byte[] backup = requireNonNull(backUp(custodian.value()).get(custodian.value()));
    Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();
    sim.cluster().group(root).forEach(one -> moments.put(one, one.drive().remember()));
    sim.runUntil("it settles", sim.transfer(root.value(), "alice", SHARES, 10)::isSettled);

    sim.clients().stopFollowing();
    sim.oracle().transcript().stop();
    KeeperFaults faults = sim.faults().ofKeepers();
    List<Fault> blows =
        List.of(
            faults.rollBack(root, one -> requireNonNull(moments.get(one))),
            faults.restore(custodian, backup),
            cut);
    List.of(root, custodian).forEach(sim.oracle()::forgetWhatNeverLeft);
    blows.forEach(Fault::heal);
    sim.runUntil("every ledger has a leader", sim.cluster()::isWhole);
    await(Stage.BEHIND, custodian.value());
    sim.leader(custodian.value()).call(custodian, Replica::rebuild);
    sim.runFor(LONG_ENOUGH_MILLIS);
    assertThat(recovery(root.value()).stage()).isEqualTo(Stage.BEHIND);

    sim.leader(root.value()).call(root, Replica::rebuild);
    await(Stage.SERVING, root.value());
    sim.runFor(LONG_ENOUGH_MILLIS);
    HashLock held = sim.cluster().books(root).rebuild().held().getFirst().hash();
    operate(root.value(), new Clearing.Decide(held, true));
    await(Stage.SERVING, custodian.value());
    assertThat(sim.cluster().books(custodian).health(0).alarms()).containsOnlyKeys(Alarm.REBUILT);
    operate(root.value(), new Clearing.Allocate(held, SHARES, Simulation.mainAccount(root)));
    sim.runUntil(
        "the root's own leg is placed",
        () -> !sim.health(root.value()).alarms().containsKey(Alarm.SUSPENSE));
    var omnibus = new BalanceQuery(AccountPath.omnibusOf(custodian), null, SHARES, 0, null, 1);
    var page = (Balances.Page) sim.cluster().books(root).balances(omnibus);
    assertThat(page.totals().getFirst().balance().units()).isEqualTo(110);
  }

  /** The other root's bookmark gives the disks away, unless it is older than they are. */
  @ParameterizedTest
  @ValueSource(ints = {0, 120_000})
  void aRootOnOldDisksDoesNotEndUnsettledWhatItsChildHasBooked(int downMillis) {
    sim = Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice")).bookmarked(), 1);
    LedgerName root = sim.ledger(TopologyBuilder.DEPOSITORY);
    sim.fund(root.value(), SHARES, 10);
    Deal delivery = sim.transfer(root.value(), "alice", SHARES, 10);
    sim.runUntilSent("alice", Message.Claim.class);
    Fault cut = sim.faults().cut(root, sim.ledger(TopologyBuilder.CENTRAL_BANK));
    Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();
    sim.cluster().group(root).forEach(one -> moments.put(one, one.drive().remember()));
    sim.clients().stopFollowing();
    goOnWithoutTheOtherRoot(root);
    sim.runUntil("alice books it", () -> statusOf(delivery.receiver()) == Status.SETTLED);

    sim.oracle().transcript().stop();
    Fault blow = sim.faults().ofKeepers().rollBack(root, one -> requireNonNull(moments.get(one)));
    sim.oracle().forgetWhatNeverLeft(root);
    sim.runFor(downMillis);
    List.of(blow, cut).forEach(Fault::heal);
    sim.runUntil("it is found out", () -> sim.cluster().isWhole() && isFoundOut(root));
    sim.runFor(2 * LONG_ENOUGH_MILLIS);

    assertThat(statusOf(delivery.deliverer())).isEqualTo(Status.LOCKED);

    sim.leader(root.value()).call(root, Replica::rebuild);
    await(Stage.SERVING, root.value());
    assertThat(statusOf(delivery.deliverer())).isEqualTo(Status.SETTLED);
  }

  /** Only on an operator's word does a decision leave with no witness. */
  private void goOnWithoutTheOtherRoot(LedgerName root) {
    sim.after(2_000, () -> sim.faults().vouch(sim.leader(root.value()), root));
  }

  private boolean isFoundOut(LedgerName root) {
    return !recovery(root.value()).isServing() || recovery(root.value()).mayBeRebuilt();
  }

  private Status statusOf(SimulatedParty party) {
    return requireNonNull(
            sim.cluster()
                .books(party.ledger())
                .lookUpBriefly(ClientHistory.client(party.ledger()), party.reference()))
        .status();
  }

  private static Layout withFund() {
    return Layout.of(TopologyBuilder.ofInstitutions("alice").fund("fund", "alice"));
  }

  private void start(Layout layout, int seed) {
    sim = Simulation.start(layout, seed);
    sim.fund("alice", SHARES, 100);
  }

  private void operate(String ledger, Command.Request request) {
    sim.clients().takeNewProfile(sim.ledger(ledger));
    sim.clients().submit(sim.ledger(ledger), List.of(request), _ -> {});
  }

  private void reopen(String... ledgers) {
    for (String ledger : ledgers) {
      operate(ledger, new Command.Restrict(null, false, Revision.ANY, true));
      operate(ledger, new Command.ClearAlarms(Revision.ANY));
      sim.runUntil(
          "its alarms are cleared", () -> !sim.health(ledger).alarms().containsKey(Alarm.RESTORED));
      sim.runUntil(
          "it is open", () -> !sim.cluster().books(sim.ledger(ledger)).closures().isDraining());
    }
  }

  /** A transfer that moves no link but the fund's. */
  private void subscribe() {
    Deal deal = sim.transfer("alice", "fund", SHARES, 10);
    sim.runUntil("the fund is paid", deal::isSettled);
    sim.runFor(2_000);
  }

  private void excuseFund() {
    sim.runUntil("the fund has answered", () -> recovery("alice").isUnwitnessed(FUND));
    sim.leader("alice").call(sim.ledger("alice"), replica -> replica.excuse(FUND));
  }

  private Map<String, byte[]> backUp(String... ledgers) throws IOException {
    sim.runFor(3_000);
    Map<String, byte[]> backups = new TreeMap<>();
    for (String ledger : ledgers) {
      List<Answer<Backup>> answers = new ArrayList<>();
      sim.leader(ledger).call(sim.ledger(ledger), replica -> replica.backUp(answers::add));
      sim.runUntil("the backup is frozen", () -> !answers.isEmpty());
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      ((Answer.Ok<Backup>) answers.getFirst()).value().writeTo(out);
      backups.put(ledger, out.toByteArray());
    }
    return backups;
  }

  private void restore(Map<String, byte[]> backups, List<Newcomer> admitted, Fault... alsoDown)
      throws IOException {
    Layout layout = sim.cluster().layout();
    List<Fault> outages = new ArrayList<>(List.of(alsoDown));
    for (Map.Entry<String, byte[]> backup : backups.entrySet()) {
      LedgerName ledger = sim.ledger(backup.getKey());
      outages.add(sim.faults().cutPower(ledger));
      List<SimulatedMachine> group = sim.cluster().group(ledger);
      group.forEach(machine -> machine.drive().wipe());
      LedgerConfig whole = layout.config(ledger);
      int funds = (int) whole.neighbours().stream().filter(one -> !whole.trusts(one)).count();
      new BackupReader(new ByteArrayInputStream(backup.getValue()))
          .restore(
              layout.config(ledger, layout.latecomers()),
              group.getFirst().mount(),
              admitted,
              funds);
    }
    outages.forEach(Fault::heal);
    sim.runUntil("every ledger has a leader", sim.cluster()::isWhole);
  }

  private void await(Stage stage, String... ledgers) {
    for (String ledger : ledgers) {
      sim.runUntil(ledger + " is " + stage, () -> recovery(ledger).stage() == stage);
    }
  }

  private Recovery recovery(String ledger) {
    return sim.cluster().books(sim.ledger(ledger)).recovery();
  }
}
