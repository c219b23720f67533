package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.consensus.SteadyClock;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/** Entries bear the right time through pauses and wrong clocks, or else an alarm says so. */
class LogTimeTest {
  private static final long HOUR = 3_600_000;

  private final Rig rig = new Rig(1, 3, Rig.SMALL, Rig.SELLER).settled();
  private final Machine leader = rig.leader(Rig.SELLER);
  private final Machine first = rig.followers(Rig.SELLER).getFirst();
  private final Machine second = rig.followers(Rig.SELLER).getLast();
  private final List<Machine> all = List.of(leader, first, second);

  @Test
  void aReplyThatLayUnreadThroughAPauseBackdatesNothing() {
    rig.commit(leader, Orders.open("a"));
    second.cutPower();
    List<Rig.Sent> unread = new ArrayList<>();
    rig.drop =
        frame ->
            frame.from().equals(first) && frame.is(PeerMessage.Appended.class) && unread.add(frame);
    rig.runUntil(() -> !unread.isEmpty());
    rig.drop = _ -> false;
    all.forEach(machine -> machine.paused = true);
    rig.run(10_000);
    all.forEach(machine -> machine.paused = false);
    unread.forEach(Rig.Sent::deliver);

    assertDatedRightly(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heartbeatsThatLayUnreadThroughAPauseBackdateNothing(boolean trickle) {
    second.driftTo(-HOUR);
    rig.run(7_000);
    rig.latencyMillis = 3;
    rig.run(2_500);
    List<Rig.Sent> unread = new ArrayList<>();
    rig.drop = frame -> frame.from().equals(leader) && unread.add(frame);
    first.paused = true;
    second.paused = true;
    rig.run(2_200);
    leader.kill();
    rig.run(18_000);
    rig.drop = _ -> false;
    rig.latencyMillis = 1;
    first.paused = false;
    for (Rig.Sent frame : unread) {
      if (frame.to().equals(first)) {
        frame.deliver();
        rig.run(trickle ? 1_000 : 0);
      }
    }
    second.paused = false;
    unread.stream().filter(frame -> frame.to().equals(second)).forEach(Rig.Sent::deliver);

    assertDatedRightly(rig.settled().leader(Rig.SELLER));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneSlowClockSetsNoTimeAfterAStartOfTheWholeGroup(int place) {
    Rig network = Orders.funded(Rig.network(1));
    List<Machine> group = network.group(Rig.SELLER);
    group.forEach(Machine::cutPower);
    network.run(60_000);
    group.get(place).clockErrorMillis = -30_000;
    group.subList(0, 2).forEach(Machine::start);
    group.subList(0, 2).forEach(machine -> machine.replica().vouchForDisk());
    Machine at = network.settled().leader(Rig.SELLER);

    long sentMillis = network.wallMillis();
    network.commit(at, Orders.open("a"));
    assertThat(logMillis(at)).isBetween(sentMillis - 10, network.wallMillis());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 140, 300})
  void clocksThatAreAheadAtAStartDoNotTakeTheLogWithThem(int oneWayMillis) {
    Rig network = Orders.funded(Rig.network(1));
    List<Rig.Sent> onTheWay = new ArrayList<>();
    network.drop = frame -> frame.is(LinkFrame.Time.class) && onTheWay.add(frame);
    restart(network.group(Rig.RESERVE), HOUR);
    for (int millis = 0; millis < 5_000; millis++) {
      network.run(1);
      while (!onTheWay.isEmpty()
          && onTheWay.getFirst().atMillis() + 2L * oneWayMillis <= network.nowMillis) {
        onTheWay.removeFirst().deliver();
      }
    }
    network.drop = _ -> false;
    network.submit(network.leader(Rig.RESERVE), Orders.open("early"));
    assertThat(network.leader(Rig.RESERVE).replica().clockAlarms())
        .contains(ClockAlarm.NEIGHBOUR_TIME_DIFFERS);

    network.group(Rig.RESERVE).forEach(machine -> machine.clockErrorMillis = 0);
    network.run(10_000);
    Orders.trade(network, "trade");
    Orders.awaitStatus(network, Rig.SELLER, "trade", Status.SETTLED);
    assertThat(network.wallMillis() - logMillis(network.leader(Rig.RESERVE))).isBetween(0L, 1_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParentThatOnlyADetourReachesStillHoldsALeapBack(boolean atAStart) {
    Rig network = Orders.funded(Rig.network(1));
    Orders.expectInVain(network, Rig.SELLER, "open", HOUR / 2);
    network.run(5_000);
    List<Machine> group = network.group(Rig.SELLER);
    Machine cutOff = network.leader(Rig.SELLER);
    network.drop =
        frame -> frame.touches(cutOff) && !frame.from().ledger().equals(frame.to().ledger());
    if (atAStart) {
      restart(group, HOUR);
    } else {
      group.forEach(machine -> machine.driftTo(HOUR));
    }
    network.run(10_000);

    assertThat(network.leader(Rig.SELLER)).isEqualTo(cutOff);
    assertThat(logMillis(cutOff)).isLessThan(network.wallMillis());
  }

  @Test
  void aRootThatStartsAloneWithItsClocksAheadHasTheRightTimeOnceTheyDo() {
    Rig network = Orders.funded(Rig.network(1));
    network.group(Rig.CSD).forEach(Machine::kill);
    restart(network.group(Rig.RESERVE), HOUR);
    network.run(5_000);
    assertThat(logMillis(network.leader(Rig.RESERVE))).isLessThan(network.wallMillis());

    network.group(Rig.RESERVE).forEach(machine -> machine.clockErrorMillis = 0);
    network.run(5_000);
    assertThat(network.leader(Rig.RESERVE).replica().vouchForClocks())
        .as("a word for clocks that its processes do not believe yet")
        .isFalse();

    // With its parent unheard it runs no timers, so its log is read as the first entry comes.
    Machine at = network.leader(Rig.RESERVE);
    long heldMillis = logMillis(at);
    long endMillis = network.nowMillis + SteadyClock.PROBATION_MILLIS;
    while (logMillis(at) == heldMillis && network.nowMillis < endMillis) {
      network.run(1);
    }
    assertThat(network.wallMillis() - logMillis(at)).isBetween(0L, 1_000L);

    at.replica().vouchForDisk();
    network.run(5_000);
    assertThat(network.wallMillis() - logMillis(at)).isBetween(0L, 1_000L);
  }

  @Test
  void afterAnOutageAChildBearsTheTimeOutWhileTheParentIsSilent() {
    Rig network = Orders.funded(Rig.network(1));
    network.group(Rig.CSD).forEach(Machine::kill);
    network.group(Rig.RESERVE).forEach(Machine::kill);
    network.run(120_000);
    long startMillis = network.wallMillis();
    restart(network.group(Rig.RESERVE), 0);

    Machine at = network.leader(Rig.RESERVE);
    assertThat(network.runUntil(() -> logMillis(at) >= startMillis)).isLessThan(1_100);
  }

  @Test
  void aLedgerThatHearsNobodyAfterItsStartTakesNoLeapEvenAsAParentReturns() {
    Rig network = Orders.funded(Rig.network(1));
    Orders.expectInVain(network, Rig.SELLER, "open", HOUR / 2);
    network.drop = frame -> !frame.from().ledger().equals(frame.to().ledger());
    restart(network.group(Rig.SELLER), HOUR);
    network.run(10_000);
    long healMillis = network.nowMillis;
    network.drop = frame -> frame.is(LinkFrame.Time.class) && network.nowMillis < healMillis + 700;
    network.run(10_000);

    assertThat(logMillis(network.leader(Rig.SELLER))).isLessThan(network.wallMillis());
  }

  @Test
  void aLastingStepAheadIsNotFollowedWhileAParentContradictsIt() {
    Rig network = Orders.funded(Rig.network(1));
    network.group(Rig.RESERVE).forEach(machine -> machine.clockErrorMillis = HOUR);
    network.run(SteadyClock.PROBATION_MILLIS + 10_000);

    Machine at = network.leader(Rig.RESERVE);
    network.commit(at, Orders.open("a"));
    assertThat(network.wallMillis() - logMillis(at)).isBetween(0L, 10L);
    assertThat(at.replica().clockAlarms()).contains(ClockAlarm.NEIGHBOUR_TIME_DIFFERS);
  }

  @Test
  void noVouchOutweighsAParentsTimeButPuttingItsClocksRightDoes() {
    Rig network = Orders.funded(Rig.network(1));
    List<Machine> group = network.group(Rig.RESERVE);
    network.group(Rig.CSD).forEach(Machine::cutPower);
    group.forEach(Machine::cutPower);
    network.nowMillis += 2 * HOUR;
    restart(network.group(Rig.CSD), -HOUR);
    restart(group, 0);
    network.run(5_000);
    Machine at = network.leader(Rig.RESERVE);
    assertThat(network.wallMillis() - logMillis(at)).isGreaterThan(HOUR);

    at.replica().vouchForDisk();
    network.submit(at, Orders.open("early"));
    assertThat(network.read(at, _ -> 0)).isEqualTo(Rig.failed(Failure.NOT_FRESH));
    assertThat(network.wallMillis() - logMillis(at)).isGreaterThan(HOUR);

    network.group(Rig.CSD).forEach(machine -> machine.clockErrorMillis = 0);
    network.run(15_000);
    network.commit(at, Orders.open("a"));
    assertThat(network.wallMillis() - logMillis(at)).isBetween(0L, 10L);
  }

  @Test
  void aLedgerThatAParentsClocksHoldUpSaysWhyAndGoesOnAtItsOperatorsWord() {
    Rig network = Orders.funded(Rig.network(1));
    List<Machine> group = network.group(Rig.RESERVE);
    network.group(Rig.CSD).forEach(Machine::cutPower);
    group.forEach(Machine::cutPower);
    network.nowMillis += 2 * HOUR;
    restart(network.group(Rig.CSD), -HOUR);
    restart(group, 0);
    network.run(5_000);
    Machine at = network.leader(Rig.RESERVE);
    assertThat(group).noneMatch(machine -> machine.replica().isOpen());
    assertThat(at.warnings)
        .singleElement()
        .asString()
        .matches(".*logs nothing.* (3599|3600) s ahead of those of csd.*");

    assertThat(network.followers(Rig.RESERVE).getFirst().replica().vouchForClocks()).isFalse();
    assertThat(at.replica().vouchForClocks()).isTrue();
    network.commit(at, Orders.open("a"));
    assertThat(network.wallMillis() - logMillis(at)).isBetween(0L, 10L);
    assertThat(group).allMatch(machine -> machine.replica().isOpen());

    at.kill();
    network.commit(network.leader(Rig.RESERVE), Orders.open("b"));
  }

  @Test
  void aWordForClocksThatHaveJustBeenSetIsRefusedWhileTheLogDoesNotGoByThem() {
    assertThat(leader.replica().vouchForClocks()).isTrue();
    all.forEach(machine -> machine.clockErrorMillis = HOUR);
    rig.run(5_000);

    assertThat(leader.replica().vouchForClocks()).isFalse();
    assertDatedRightly(leader);
  }

  @Test
  void aParentWhoseTimeTheLogHasPassedHoldsNothingUp() {
    Rig network = Orders.funded(Rig.network(1));
    network.group(Rig.RESERVE).forEach(Machine::cutPower);
    restart(network.group(Rig.CSD), -HOUR);
    network.run(120_000);
    restart(network.group(Rig.RESERVE), 0);
    network.run(3_000);
    Machine at = network.leader(Rig.RESERVE);

    network.commit(at, Orders.open("a"));
    assertThat(network.wallMillis() - logMillis(at)).isBetween(0L, 10L);
  }

  private static void restart(List<Machine> group, long errorMillis) {
    for (Machine machine : group) {
      machine.clockErrorMillis = errorMillis;
      machine.restartWith(machine.disk);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-600_000, 600_000})
  void oneWrongClockMovesNothingAsItTakesOverWithAnotherSilent(long errorMillis) {
    first.driftTo(errorMillis);
    rig.run(6_000);
    rig.drop = frame -> frame.touches(second);
    leader.replica().handOver(first.status().replica());
    rig.runUntil(() -> first.status().isLeader());

    assertDatedRightly(first);
    rig.run(30_000);
    assertDatedRightly(first);
  }

  @ParameterizedTest
  @CsvSource({"2, 28800000", "3, 28800000", "2, -28800000", "3, 20000", "3, -20000", "3, -1500"})
  void aBriefJumpOfAnyNumberOfClocksMovesNothing(int count, long errorMillis) {
    List<Machine> wrong = all.subList(0, count);
    wrong.forEach(machine -> machine.clockErrorMillis = errorMillis);
    rig.run(5_000);
    assertDatedRightly(first);
    assertThat(rig.wallMillis() - first.replica().agreedMillis()).isBetween(0L, 10L);
    wrong.forEach(machine -> assertAlarms(machine, ClockAlarm.CLOCK_WRONG));

    wrong.forEach(machine -> machine.clockErrorMillis = 0);
    rig.run(5_000);
    assertDatedRightly(first);
    all.forEach(this::assertAlarms);
  }

  @Test
  void aStepThatLastsIsBelievedAndItsUndoingAtOnce() {
    rig.run(2 * SteadyClock.PROBATION_MILLIS);
    all.forEach(machine -> machine.clockErrorMillis = HOUR);
    rig.run(SteadyClock.PROBATION_MILLIS + 10_000);
    rig.commit(leader, Orders.open("a"));
    assertThat(logMillis(leader) - rig.wallMillis()).isBetween(HOUR - 10, HOUR);

    all.forEach(machine -> machine.clockErrorMillis = 0);
    rig.run(10_000);
    all.forEach(machine -> assertAlarms(machine, ClockAlarm.LOG_AHEAD));
  }

  @Test
  void aClockThatIsPutRightIsBelievedAtOnce() {
    first.clockErrorMillis = -HOUR;
    first.restartWith(first.disk);
    rig.settled();
    assertAlarms(first, ClockAlarm.CLOCK_WRONG);

    first.clockErrorMillis = 0;
    rig.run(10_000);
    assertAlarms(first);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, -20_000, 5_000})
  void aGroupWhoseClocksAreAllWrongSaysSoAndSettlesOnceTheyAreRight(long errorMillis) {
    Rig network = Orders.funded(Rig.network(1));
    for (Machine machine : network.group(Rig.RESERVE)) {
      machine.clockErrorMillis = errorMillis;
      machine.restartWith(machine.disk);
    }
    network.run(20_000);
    assertThat(network.leader(Rig.RESERVE).replica().clockAlarms())
        .contains(ClockAlarm.NEIGHBOUR_TIME_DIFFERS);

    network.group(Rig.RESERVE).forEach(machine -> machine.clockErrorMillis = 0);
    network.run(15_000);
    network.group(Rig.RESERVE).forEach(this::assertAlarms);
    assertThat(network.wallMillis() - logMillis(network.leader(Rig.RESERVE))).isBetween(0L, 1_000L);
    Orders.trade(network, "trade");
    Orders.awaitStatus(network, Rig.SELLER, "trade", Status.SETTLED);
  }

  @Test
  void aSuspensionOfEveryMachineEndsWithTheRightTime() {
    rig.commit(leader, Orders.open("a"));
    all.forEach(machine -> machine.driftTo(HOUR));

    rig.commit(leader, Orders.open("b"));
    assertThat(logMillis(leader) - rig.wallMillis()).isBetween(HOUR - 10, HOUR);
  }

  @Test
  void aLongOutageEndsWithTheRightTime() {
    rig.commit(leader, Orders.open("a"));
    all.forEach(Machine::cutPower);
    rig.nowMillis += 100 * HOUR;
    all.forEach(Machine::start);

    assertDatedRightly(rig.settled().leader(Rig.SELLER));
    all.forEach(this::assertAlarms);
  }

  @Test
  void aReplicaWithASlowClockKnowsTheTimeWithoutAFreshRead() {
    first.driftTo(-HOUR);
    rig.run(30_000);

    assertThat(rig.wallMillis() - first.replica().agreedMillis()).isBetween(0L, 10L);
  }

  @Test
  void aReplicaWithASlowClockRefusesNoSaleLongAfterAQueue() {
    Rig network = Orders.funded(Rig.network(1));
    Machine slow = network.followers(Rig.SELLER).getFirst();
    slow.driftTo(-HOUR);
    network.group(Rig.RESERVE).forEach(machine -> machine.paused = true);
    for (int batch = 0; batch < 20; batch++) {
      sell(network, network.leader(Rig.SELLER), "queued" + batch, 20);
      network.run(100);
    }
    network.group(Rig.RESERVE).forEach(machine -> machine.paused = false);
    network.run(25_000);

    assertThat(sell(network, slow, "late", 300)).allMatch(Result.Accepted.class::isInstance);
  }

  private static List<Result> sell(Rig network, Machine at, String prefix, int count) {
    return Rig.valueOf(
        network.submit(
            at,
            IntStream.range(0, count)
                .mapToObj(i -> Orders.sale(network, prefix + "-" + i))
                .toArray(Command.Request[]::new)));
  }

  @Test
  void aTickBringsAnIdleLogUpToDate() {
    rig.run(70_000);
    long askedMillis = rig.wallMillis();

    assertThat(Rig.valueOf(rig.<List<Result>>await(first.replica()::tick))).isEmpty();
    assertThat(logMillis(first)).isBetween(askedMillis - 5, rig.wallMillis());
  }

  private void assertDatedRightly(Machine at) {
    long sentMillis = rig.wallMillis();
    rig.commit(at, Orders.open("a" + rig.nowMillis));
    assertThat(logMillis(at)).isBetween(sentMillis - 10, rig.wallMillis() + 10);
  }

  private void assertAlarms(Machine machine, ClockAlarm... expected) {
    assertThat(machine.replica().clockAlarms()).containsExactly(expected);
  }

  private static long logMillis(Machine machine) {
    return machine.replica().inspect().nowMillis();
  }
}
