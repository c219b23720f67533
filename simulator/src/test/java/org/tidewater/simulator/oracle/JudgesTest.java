package org.tidewater.simulator.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.cheat.Interception;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation;

/**
 * In a whole run the first judge to object hides the others. Here each is shown false evidence
 * alone, and must object in its own words.
 */
class JudgesTest {
  private static final Layout LAYOUT = Layout.of(TopologyBuilder.ofInstitutions("alice", "bob"));

  private final Simulation sim = funded(new Simulation(LAYOUT, 1));
  private final Trust trust = sim.oracle().trust();

  @Test
  void aSettledNeedsItsLockItsSecretAndTheRightBalance() {
    Secret wrong = new Secret(1, 2, 3, 4);
    assertObjects("the secret does not open", () -> replay(m -> settled(m, wrong, m.balance())));
    assertObjects("messages add up to", () -> replay(m -> settled(m, m.secret(), Amount.ZERO)));
    Omnibuses omnibuses = replay(UnaryOperator.identity());
    assertObjects("no EXPECT or lock is open", () -> omnibuses.hear(firstSettled()));
  }

  @Test
  void aReadMustAddUpInsideItselfAndAgainstBothEndsOfEachLink() {
    ConservationJudge judge =
        new ConservationJudge(LAYOUT.topology(), trust, replay(UnaryOperator.identity()));
    BalanceReading alice = read("alice");
    BalanceReading root = read(TopologyBuilder.DEPOSITORY);
    judge.judge(alice, showing(alice, 100, 100, 0));
    judge.judge(root, showing(root, 100, 100, 0));

    assertObjects("its parts are", () -> judge.judge(alice, showing(alice, 100, 99, 0)));
    assertObjects("more locked than held", () -> judge.judge(alice, showing(alice, 100, 100, 101)));
    assertObjects("gives alice as", () -> judge.judge(alice, showing(alice, 99, 99, 0)));
    assertObjects("gives alice-custodian as", () -> judge.judge(root, showing(root, 99, 99, 0)));
  }

  @Test
  void theLastReadMustShowWhatClientsWereTold() {
    BalanceReading before = read("bob");
    trade();
    BalanceJudge judge =
        new BalanceJudge(
            LAYOUT.topology(),
            trust,
            sim.history().parties(),
            sim.oracle().transcript().all(),
            _ -> false);
    judge.judgeClosing(read("bob"));

    assertObjects("the outcomes that clients were told", () -> judge.judgeClosing(before));
  }

  @Test
  void aFreeLegNeedsACheaterAnHonestDeliveryOfThatLegAndAnAlarm() {
    SimulatedParty buyer = trade().taker();
    sim.heal();
    List<Sent> all = sim.oracle().transcript().all();
    List<Sent> undelivered =
        all.stream().filter(sent -> !sent.from().equals(sim.ledger("bob-custodian"))).toList();
    assertThat(new Gifts(trust, all, _ -> true).mayInclude(buyer, Tree.SECURITIES)).isFalse();

    trust.addCheater(sim.ledger("alice"));

    assertThat(new Gifts(trust, all, _ -> true).mayInclude(buyer, Tree.SECURITIES)).isTrue();
    assertThat(new Gifts(trust, all, _ -> false).mayInclude(buyer, Tree.SECURITIES)).isFalse();
    assertThat(new Gifts(trust, undelivered, _ -> true).mayInclude(buyer, Tree.SECURITIES))
        .isFalse();
  }

  @Test
  void anOutcomeIsNeverReplacedOrLost() {
    SimulatedParty seller = trade().deliverer();
    DurabilityJudge judge = new DurabilityJudge(sim.cluster());
    judge.judge(seller);
    Instruction told = seller.known().orElseThrow();
    Instruction expired =
        new Instruction(
            told.reference(),
            told.order(),
            told.hash(),
            Status.EXPIRED,
            false,
            0,
            told.event(),
            told.finishedMillis(),
            told.timeline(),
            null);

    assertObjects("and is now", () -> judge.telling(seller, expired));
    Simulation neverTraded = funded(new Simulation(LAYOUT, 1));
    assertObjects("ends with null", () -> new DurabilityJudge(neverTraded.cluster()).judge(seller));
  }

  @Test
  void nothingSettlesBeforeItsDate() {
    SimulatedParty seller = trade().deliverer();
    Instruction told = seller.known().orElseThrow();
    seller.defer(told.finishedMillis() + 1, false);
    assertObjects("before its date", () -> new ControlJudge(trust).telling(seller, told));
  }

  @Test
  void aTermHasOneLeader() {
    ElectionJudge judge = new ElectionJudge();
    SimulatedMachine leader = sim.leader("alice");
    judge.turned(leader, leader.host().orElseThrow());
    SimulatedMachine twin = funded(new Simulation(LAYOUT, 1)).leader("alice");
    assertObjects("second leader", () -> judge.turned(twin, twin.host().orElseThrow()));
  }

  @Test
  void onlyDamageExcusesForgettingATermOrAnAppliedEntry() {
    RecoveryJudge judge = new RecoveryJudge();
    SimulatedMachine machine = sim.leader("alice");
    judge.judge(machine, status(3, 12, 10));
    judge.judge(machine, status(3, 10, 0));

    assertObjects("with no damage", () -> judge.judge(machine, status(3, 9, 0)));
    assertObjects("with no damage", () -> judge.judge(machine, status(2, 12, 10)));
    machine.drive().corrupt();
    judge.judge(machine, status(0, 0, 0));
  }

  @Test
  void aLinkHasOneMessageAtEachPosition() {
    Transcript transcript = new Transcript(sim.world(), false);
    Simulation one = new Simulation(LAYOUT, 1);
    Simulation withOtherSecrets = new Simulation(LAYOUT, 2);
    one.cluster().watch(transcript);
    withOtherSecrets.cluster().watch(transcript);
    funded(one);
    assertObjects("replicas committed both", () -> funded(withOtherSecrets));
  }

  @Test
  void nothingIsAcknowledgedBeforeItIsCommitted() {
    sim.runFor(2_000);
    sim.cluster().watch(new Transcript(sim.world(), false));
    assertObjects("acknowledged a message before", () -> sim.runFor(1_000));
  }

  @Test
  void replicasAreTheSameAtOneIndex() {
    sim.heal();
    applyBehindTheLog(sim.leader("bob"), 0, new Command.Open(new AccountPath("extra")));
    assertObjects("bob's replicas differ", ending()::compareReplicas);
  }

  @Test
  void noLogsClockRunsFarAhead() {
    sim.heal();
    sim.group("bob").forEach(machine -> applyBehindTheLog(machine, 600_000, new Command.Tick()));
    assertObjects("dragged bob's log", ending()::awaitRest);
  }

  @Test
  void aJournalAgreesWithItsParents() {
    JournalJudge judge = new JournalJudge(sim.cluster(), trust);
    judge.judge();
    UnaryOperator<Message> refund =
        message ->
            message instanceof Message.Settled m
                ? new Message.Refunded(m.tree(), m.attempt(), m.direction())
                : message;
    Interception.place(
        sim.cluster(),
        sim.ledger("bob-custodian"),
        sim.ledger("bob"),
        frame ->
            frame instanceof LinkFrame.Messages(long acknowledged, long first, List<Message> all)
                ? new LinkFrame.Messages(acknowledged, first, all.stream().map(refund).toList())
                : frame);
    sim.transfer("alice", "bob", SHARES, 1);
    sim.runFor(1_000);
    assertObjects("bob fails its audit", judge::judge);
  }

  @Test
  void noFileOrLogLineHoldsAnAccount() throws IOException {
    PrivacyJudge judge = new PrivacyJudge(sim.cluster());
    judge.judgeDisks();
    String account = Simulation.mainAccount(sim.ledger("bob")).value();
    try (Disk.File file = sim.leader("bob-bank").mount().open("notes")) {
      file.write(0, ByteBuffer.wrap(account.getBytes(StandardCharsets.UTF_8)));
      file.sync();
    }
    assertObjects("file notes at bob-bank", judge::judgeDisks);
    assertObjects("a log line at bob-bank", () -> judge.logged(sim.leader("bob-bank"), account));
    assertObjects("logged an account", () -> judge.logged(sim.leader("bob"), account));
  }

  private static Simulation funded(Simulation sim) {
    sim.boot();
    sim.fund("alice", SHARES, 100);
    sim.fund("bob", CASH, 5_000);
    return sim;
  }

  private ReplicaStatus status(int term, long last, long applied) {
    return new ReplicaStatus(
        sim.ledger("alice"), 0, Phase.PROBING, OptionalInt.empty(), term, last, applied, 0);
  }

  private Deal trade() {
    Deal trade = sim.trade("alice", "bob", 100, 5_000);
    sim.runUntil("it settles", trade::isSettled);
    return trade;
  }

  private BalanceReading read(String ledger) {
    return sim.read(ledger, sim.leader(ledger));
  }

  private LeftoverJudge ending() {
    return new LeftoverJudge(sim.cluster(), sim.history(), trust);
  }

  private void applyBehindTheLog(SimulatedMachine machine, long aheadMillis, Command command) {
    Ledger books = (Ledger) machine.replica(sim.ledger("bob")).orElseThrow().inspect();
    books.apply(sim.world().timeline().wallMillis() + aheadMillis, command);
  }

  /** Hears the run's messages again, with each SETTLED changed. */
  private Omnibuses replay(UnaryOperator<Message.Settled> change) {
    Omnibuses omnibuses = new Omnibuses(trust);
    for (Sent sent : sim.oracle().transcript().all()) {
      Message heard =
          sent.message() instanceof Message.Settled m ? change.apply(m) : sent.message();
      omnibuses.hear(new Sent(sent.from(), sent.to(), sent.position(), heard, sent.micros()));
    }
    return omnibuses;
  }

  private Sent firstSettled() {
    return sim.oracle().transcript().all().stream()
        .filter(sent -> sent.message() instanceof Message.Settled)
        .findFirst()
        .orElseThrow();
  }

  private static Message.Settled settled(Message.Settled real, Secret secret, Amount balance) {
    return new Message.Settled(real.tree(), real.attempt(), real.direction(), secret, balance);
  }

  /** A real read of a ledger in which one account holds shares, with other figures. */
  private static Balances.Page showing(
      BalanceReading reading, long total, long inAccount, long locked) {
    Balances.Page real = reading.page().orElseThrow();
    List<Balances.Row> rows =
        real.accounts().stream()
            .filter(row -> reading.holding(row.account(), SHARES).balance().units() > 0)
            .map(row ->
                new Balances.Row(
                    row.account(), true, shares(inAccount, locked), row.linkPosition()))
            .toList();
    return new Balances.Page(
        shares(total, locked), rows, real.parentPositions(), null, AssetBand.ALL);
  }

  private static List<Balances.Holding> shares(long balance, long locked) {
    return List.of(new Balances.Holding(SHARES, new Amount(balance), new Amount(locked), 0));
  }

  private static void assertObjects(String words, ThrowingCallable evidence) {
    assertThatThrownBy(evidence).isInstanceOf(Violation.class).hasMessageContaining(words);
  }
}
