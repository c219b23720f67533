package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.Scripts.PRICE;
import static org.tidewater.simulator.Scripts.QUANTITY;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * A whole ledger goes back in time, at a seeded moment among trades. The oracle watches throughout,
 * so a message that differs from one already sent at its position fails the test.
 */
class RestoreTest {
  private static final int TRADES = 5;

  private Simulation sim;
  private List<Long> backedUp = List.of();
  private Dice dice;
  private LedgerName victim;
  private List<SimulatedMachine> group;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("restoreSeeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBackupThatIsCurrentOnEveryLinkGoesOn(int seed) throws IOException {
    startTrading(seed);
    Fault isolation = sim.faults().isolate(victim);
    sim.runFor(20);
    restore(backUp());
    sim.runFor(dice.between(1_000, 15_000));
    assertServesNothing();

    isolation.heal();
    sim.runFor(dice.nextInt(1_500));
    sim.faults().cutPower(dice.pick(group)).heal();
    awaitStage(Recovery.Stage.SERVING);
    assertThat(sim.health(victim.value()).alarms()).containsOnlyKeys(Alarm.RESTORED);
    reopen();
    sim.finish();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOldBackupNeverServes(int seed) throws IOException {
    startTrading(seed);
    Deal later = agreeLaterTrade();
    byte[] backup = backUp();
    List<Long> positions = backedUp;
    settle(later);

    Fault cut = sim.faults().cut(victim, dice.pick(neighbours()));
    restore(backup);
    for (int left = 20; left > 0; left--) {
      sim.runFor(dice.anyScale(1, 3_000));
      assertServesNothing();
      if (dice.percent(15)) {
        sim.faults().cutPower(victim).heal();
      }
    }
    cut.heal();
    sim.runUntil(
        "every neighbour has answered",
        () -> neighbours().stream().allMatch(name -> books().recovery().comparison(name) != null));
    awaitStage(Recovery.Stage.BEHIND);
    assertServesNothing();
    assertThat(positions()).isEqualTo(positions);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oldDirectoriesCopiedBackFreezeBeforeAnythingIsServed(int seed) {
    startTrading(seed);
    Deal later = agreeLaterTrade();
    List<Drive.Moment> copies = group.stream().map(machine -> machine.drive().remember()).toList();
    settle(later);

    sim.faults().cutPower(victim);
    for (int replica = 0; replica < group.size(); replica++) {
      group.get(replica).drive().rollBack(copies.get(replica));
    }
    sim.faults().healAll();
    List<BalanceReading> readings = new ArrayList<>();
    while (books().recovery().isServing() && readings.size() < 5_000) {
      readings.add(sim.clients().read(victim, dice.pick(group), null));
      sim.runFor(1);
    }
    awaitStage(Recovery.Stage.BEHIND);
    sim.runFor(Replica.TIMEOUT_MILLIS);
    assertThat(readings).allMatch(reading -> reading.page().isEmpty());
    assertServesNothing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCustodianGoesOnWithoutAClientThatHasLeft(boolean suspendedFirst) throws IOException {
    sim = Simulation.start(Scripts.aliceAndBob(), 1);
    dice = new Dice(1);
    victim = sim.ledger("alice-custodian");
    group = sim.cluster().group(victim);
    LedgerName alice = sim.ledger("alice");
    sim.fund("alice", SHARES, QUANTITY);
    sim.fund("bob", CASH, PRICE);
    settle(agreeLaterTrade());
    if (suspendedFirst) {
      sim.clients()
          .submit(victim, List.of(new Command.Restrict(alice, true, Revision.ANY)), _ -> {});
    }
    sim.runFor(1_000);
    sim.faults().cutPower(alice);

    restore(backUp());
    if (!suspendedFirst) {
      sim.runFor(20_000);
      assertServesNothing();
      sim.leader(victim.value()).call(victim, replica -> replica.excuse(alice));
    }

    awaitStage(Recovery.Stage.SERVING);
    assertThat(books().closures().isSuspended(alice)).isTrue();
    reopen();
    sim.finish();
  }

  private void reopen() {
    sim.clients().takeNewProfile(victim);
    Command.Request resume = new Command.Restrict(null, false, Revision.ANY, true);
    sim.clients().submit(victim, List.of(resume, new Command.ClearAlarms(Revision.ANY)), _ -> {});
    sim.runUntil("the alarm is cleared", () -> sim.health(victim.value()).alarms().isEmpty());
  }

  private void startTrading(int seed) {
    sim = Simulation.start(Scripts.aliceAndBob(), seed);
    dice = new Dice(seed).fork("restore");
    victim = dice.pick(sim.cluster().topology().names());
    group = sim.cluster().group(victim);
    sim.fund("alice", SHARES, QUANTITY * (TRADES + 1));
    sim.fund("bob", CASH, PRICE * (TRADES + 1));
    for (int left = TRADES; left > 0; left--) {
      Scripts.sell(sim);
      sim.runFor(dice.nextInt(15));
    }
    sim.runUntil("the trades are instructed", () -> sim.history().openCalls() == 0);
  }

  private Deal agreeLaterTrade() {
    return sim.agreeTrade("alice", "bob", QUANTITY, PRICE, sim.deadlineIn(20_000));
  }

  /** Its clients have then heard everything, and ask the ledger nothing more. */
  private void settle(Deal deal) {
    sim.clients().instruct(deal);
    sim.heal();
    assertThat(deal.isSettled()).isTrue();
  }

  private byte[] backUp() throws IOException {
    List<Answer<Backup>> answers = new ArrayList<>();
    sim.leader(victim.value())
        .call(
            victim,
            replica -> {
              replica.backUp(answers::add);
              // The same barrier serves both. The books may move on before either is answered.
              replica.readFresh(Set.of(), books -> backedUp = positions(books), _ -> {});
            });
    sim.runUntil("the backup is frozen", () -> !answers.isEmpty());
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ((Answer.Ok<Backup>) answers.getFirst()).value().writeTo(out);
    return out.toByteArray();
  }

  /** Onto some of the replicas. The others start empty. */
  private void restore(byte[] backup) throws IOException {
    Fault outage = sim.faults().cutPower(victim);
    group.forEach(machine -> machine.drive().wipe());
    for (SimulatedMachine machine :
        dice.shuffled(group).subList(0, dice.between(1, group.size()))) {
      new BackupReader(new ByteArrayInputStream(backup))
          .restore(sim.cluster().layout().config(victim), machine.mount());
    }
    outage.heal();
  }

  private void assertServesNothing() {
    List<Answer<?>> answers = new ArrayList<>();
    dice.pick(group)
        .call(
            victim,
            replica -> {
              answers.add(replica.readAsItStands(_ -> 0));
              replica.readFresh(Set.of(), _ -> 0, answers::add);
              replica.submit(List.of(new Command.ClearAlarms(Revision.ANY)), answers::add);
            });
    sim.runUntil("it has answered", () -> answers.size() == 3);
    assertThat(answers)
        .isSubsetOf(
            new Answer.Failed<>(Failure.WITHHELD), new Answer.Failed<>(Failure.UNAVAILABLE));
  }

  private void awaitStage(Recovery.Stage stage) {
    sim.runUntil(
        "every replica is " + stage,
        () ->
            sim.cluster().replicas(victim).stream()
                .allMatch(
                    one -> one.status().isCaughtUp() && one.inspect().recovery().stage() == stage));
  }

  private List<Long> positions() {
    return positions(books());
  }

  private static List<Long> positions(LedgerReader books) {
    return books.links().all().stream()
        .flatMap(link -> Stream.of(link.sent(), link.received()))
        .toList();
  }

  private List<LedgerName> neighbours() {
    return books().links().all().stream().map(Link::neighbour).toList();
  }

  private LedgerReader books() {
    return sim.cluster().books(victim);
  }
}
