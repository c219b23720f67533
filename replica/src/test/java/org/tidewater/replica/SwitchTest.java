package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.LinkFrame;

/** A covered ledger goes over to other rules. The rig's machines stand in for processes. */
class SwitchTest extends KeptNetwork {
  /** The edition of testimony that this release asks for first. */
  private static final long FIRST_QUESTION = 6;

  private static final int LEVEL = Dialect.OF_THIS_RELEASE.highest();
  private static final Rules FIRST = Rules.UNSTAMPED;
  private static final Rules NEXT = new Rules(0xb2);

  SwitchTest() {
    rig.drop = SwitchTest::isBetweenRules;
  }

  private static boolean isBetweenRules(Rig.Sent sent) {
    return sent.from().ledger().equals(sent.to().ledger())
        && !rulesOf(sent.from()).equals(rulesOf(sent.to()));
  }

  private static Rules rulesOf(Machine machine) {
    return machine.config.replicas().getFirst().ledger().rules();
  }

  private void begin(LedgerName ledger, Rules next) {
    assertThat(rig.leader(ledger).host.switchover().begin(ledger, next.stamp())).isTrue();
  }

  /** One look by each process's standby. Returns whether all that run have switched. */
  private boolean look(LedgerName ledger, Rules next) {
    List<Machine> running = rig.group(ledger).stream().filter(Machine::isRunning).toList();
    for (Machine machine : running) {
      if (rulesOf(machine).equals(next)) {
        continue;
      }
      var _ = machine.replica();
      Switchover own = machine.host.switchover();
      running.forEach(
          peer -> own.hear(peer.config.id(), peer.host.switchover().newsFor(machine.config.id())));
      if (own.isReady()) {
        Arrival arrival = own.arrival();
        machine.kill();
        machine.config = machine.config.under(next).after(arrival);
        machine.start();
        machine.config = machine.config.after(Arrival.stored(arrival.stops()));
      }
    }
    return running.stream().map(SwitchTest::rulesOf).allMatch(next::equals);
  }

  private void upgrade(LedgerName ledger, Rules next) {
    begin(ledger, next);
    rig.runUntil(() -> look(ledger, next));
  }

  private CoverTag tag(LedgerName ledger) {
    return rig.leader(ledger).replica().inspect().recovery().protection().run();
  }

  private static Rules speaking(int highest) {
    return new Rules(highest, new Dialect(1, highest, 1, 1));
  }

  private int levelToSeller() {
    return rig.leader(Rig.CSD).replica().inspect().levels().with(Rig.SELLER);
  }

  private void agreeOnTodaysLevel() {
    assertTrades("first");
    rig.runUntil(() -> levelToSeller() == LEVEL);
  }

  @Test
  void aLedgerServesAfterItsSwitchThoughBothItsParentsAreDown() {
    assertTrades("first");
    rig.group(Rig.CSD).forEach(Machine::kill);
    rig.group(Rig.RESERVE).forEach(Machine::kill);

    upgrade(Rig.SELLER, NEXT);

    open(Rig.SELLER, "served");
    assertHas(Rig.SELLER, "served");
  }

  @Test
  void noLevelIsPromisedWhileAReleaseIsStaged() {
    agreeOnTodaysLevel();
    upgrade(Rig.SELLER, speaking(LEVEL + 1));
    open(Rig.SELLER, "offered");
    rig.group(Rig.SELLER).forEach(machine -> machine.host.switchover().prepare());
    upgrade(Rig.CSD, speaking(LEVEL + 1));
    rig.run(3_000);
    assertThat(levelToSeller()).isEqualTo(LEVEL);

    upgrade(Rig.SELLER, speaking(LEVEL));
    assertTrades("back");
    assertThat(levelToSeller()).isEqualTo(LEVEL);

    upgrade(Rig.SELLER, speaking(LEVEL + 1));
    rig.runUntil(() -> levelToSeller() == LEVEL + 1);
  }

  @Test
  void aRehearsalIsVoidOnceALeaderWithNothingStagedHasPromised() {
    agreeOnTodaysLevel();
    upgrade(Rig.SELLER, speaking(LEVEL + 1));
    open(Rig.SELLER, "offered");
    rig.group(Rig.SELLER).forEach(machine -> machine.host.switchover().prepare());
    upgrade(Rig.CSD, speaking(LEVEL + 1));
    rig.leader(Rig.SELLER).host.switchover().abandon();
    rig.runUntil(() -> levelToSeller() == LEVEL + 1);
    rig.leader(Rig.SELLER).kill();
    open(Rig.SELLER, "promised");

    Switchover next = rig.leader(Rig.SELLER).host.switchover();

    assertThat(next.mustRehearseAgain()).isTrue();
    assertThat(next.begin(Rig.SELLER, FIRST.stamp())).isFalse();
  }

  /** Only the edition in its question shows that a release speaks the first level. */
  @Test
  void aNeighbourThatIsRebuiltUnderTheFirstLevelIsSentNothingAboveIt() {
    Rules first = speaking(1);
    upgrade(Rig.SELLER, first);
    open(Rig.SELLER, "early");
    rig.runUntil(() -> !rig.leader(Rig.SELLER).host.switchover().owesBase(Rig.SELLER));
    Map<Machine, HostConfig> configs = new HashMap<>();
    rig.group(Rig.SELLER).forEach(machine -> configs.put(machine, machine.config));
    Runnable rollBack = snapshot(Rig.SELLER);
    upgrade(Rig.SELLER, speaking(LEVEL + 1));
    open(Rig.SELLER, "lost");
    rig.runUntil(() -> levelToSeller() == LEVEL);
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
    configs.forEach((machine, config) -> machine.config = config);
    rollBack.run();
    rig.drop = SwitchTest::asksAtTheFirstLevelInstead;
    await(Rig.SELLER, State.HALTED);
    rig.runUntil(() -> rig.leader(Rig.SELLER).replica().acceptLoss());
    rig.runUntil(() -> rig.leader(Rig.SELLER).replica().rebuild());

    await(Rig.SELLER, State.COVERED);

    assertThat(levelToSeller()).isEqualTo(1);
  }

  private static boolean asksAtTheFirstLevelInstead(Rig.Sent sent) {
    Envelope own = sent.envelope();
    if (!(own.frame() instanceof LinkFrame.Testify asked) || asked.edition() != FIRST_QUESTION) {
      return false;
    }
    var earlier = new LinkFrame.Testify(asked.request(), 0, asked.page());
    new Rig.Sent(
            0, sent.from(), sent.to(), new Envelope(own.to(), own.from(), own.replica(), earlier))
        .deliver();
    return true;
  }

  @Test
  void eachLedgerGoesOnInTheSameRunAtItsKeeper() {
    for (LedgerName ledger : ALL) {
      CoverTag before = tag(ledger);
      open(ledger, "before");
      upgrade(ledger, NEXT);
      open(ledger, "after");
      assertHas(ledger, "before", "after");
      assertThat(tag(ledger)).isEqualTo(before);
      rig.runUntil(() -> !rig.leader(ledger).host.switchover().owesBase(ledger));
    }
    assertTrades("t");
  }

  @Test
  void twoOfTheCashRootsThreeSwitchAndTheThirdFollowsWhenItIsBack() {
    Machine down = rig.followers(Rig.RESERVE).getFirst();
    open(Rig.RESERVE, "early");
    down.cutPower();
    open(Rig.RESERVE, "before");
    upgrade(Rig.RESERVE, NEXT);
    open(Rig.RESERVE, "after");

    down.start();
    rig.runUntil(() -> look(Rig.RESERVE, NEXT));
    assertHas(Rig.RESERVE, "early", "before", "after");
    restart(Rig.RESERVE);
    assertHas(Rig.RESERVE, "early", "before", "after");
  }

  @Test
  void aLeaderThatIsLeftBehindResignsAtOnceAndLeavesItsTerm() {
    Machine deposed = rig.leader(Rig.SELLER);
    Machine other = rig.followers(Rig.SELLER).getFirst();
    rig.drop = sent -> sent.touches(deposed) || isBetweenRules(sent);
    rig.commit(other, Orders.open("before"));
    int term = other.status().term();
    begin(Rig.SELLER, NEXT);

    assertThat(rig.runUntil(() -> look(Rig.SELLER, NEXT))).isLessThan(1_000);
    assertThat(deposed.status().term()).isEqualTo(term);
    rig.drop = SwitchTest::isBetweenRules;
    assertHas(Rig.SELLER, "before");
  }

  @Test
  void aReplicaThatMissesTheWayBackDoesNotTakeTheFirstStopForANewOne() {
    upgrade(Rig.SELLER, NEXT);
    open(Rig.SELLER, "between");
    Machine down = rig.followers(Rig.SELLER).getFirst();
    down.cutPower();
    upgrade(Rig.SELLER, FIRST);
    open(Rig.SELLER, "after");
    down.start();
    rig.runUntil(() -> look(Rig.SELLER, FIRST));
    assertThat(down.host.switchover().target()).isEmpty();
    assertHas(Rig.SELLER, "between", "after");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 10, 30, 40, 50, 60, 100, 150, 200, 250, 300, 450, 1_000})
  void aLedgerThatIsWipedAroundItsSwitchLosesNothing(int afterMillis) {
    open(Rig.SELLER, "before");
    begin(Rig.SELLER, NEXT);
    List<String> acknowledged = new ArrayList<>(List.of("before"));
    for (int millis = 0; millis < afterMillis; millis++) {
      String account = "a" + millis;
      rig.group(Rig.SELLER)
          .get(millis % 3)
          .replica()
          .submit(
              List.of(Orders.open(account)),
              answer -> {
                if (answer instanceof Answer.Ok) {
                  acknowledged.add(account);
                }
              });
      rig.run(1);
      var _ = look(Rig.SELLER, NEXT);
    }
    assertComesBackWith(acknowledged.toArray(String[]::new));
  }

  @Test
  void eachReleaseReplaysItsOwnPartOfARunThatHasNoNewBase() {
    open(Rig.SELLER, "before");
    upgrade(Rig.SELLER, NEXT);
    rig.group(Rig.SELLER).forEach(machine -> machine.backgroundHeld = true);
    open(Rig.SELLER, "after");
    assertThat(rig.leader(Rig.SELLER).host.switchover().owesBase(Rig.SELLER)).isTrue();
    rig.group(Rig.SELLER).forEach(machine -> machine.backgroundHeld = false);
    assertComesBackWith("before", "after");
  }

  @Test
  void aLeaderThatIsReplacedBeforeItsBaseIsSentOwesNone() {
    open(Rig.SELLER, "before");
    upgrade(Rig.SELLER, NEXT);
    rig.group(Rig.SELLER).forEach(machine -> machine.backgroundHeld = true);
    open(Rig.SELLER, "after");
    Machine first = rig.leader(Rig.SELLER);
    Machine next = rig.followers(Rig.SELLER).getFirst();

    assertThat(first.replica().handOver(rig.group(Rig.SELLER).indexOf(next))).isTrue();
    rig.runUntil(() -> next.equals(rig.findLeader(Rig.SELLER)));
    rig.group(Rig.SELLER).forEach(machine -> machine.backgroundHeld = false);

    awaitNewBase();
  }

  @Test
  void aBaseWithHistoryIsSentAgainIfTheKeeperSweepsItsPages() {
    Orders.write(rig, rig.leader(Rig.CSD), "posted", 2_000);
    upgrade(Rig.CSD, NEXT);
    rig.group(Rig.CSD)
        .forEach(machine -> machine.config = machine.config.under(FIRST).after(Arrival.NONE));
    wipe(Rig.CSD);
    // The run is named once the referee grants it, and by then the base is all there.
    rig.drop = sent -> isBetweenRules(sent) || sent.envelope().frame() instanceof LinkFrame.Swapped;
    rig.runUntil(() -> look(Rig.CSD, NEXT));
    rig.run(3_000);
    rig.drop = SwitchTest::isBetweenRules;
    await(Rig.CSD, KeeperStatus.State.COVERED);

    rig.runUntil(() -> !rig.leader(Rig.CSD).host.switchover().owesBase(Rig.CSD));
  }

  private void awaitNewBase() {
    rig.runUntil(() ->
        rig.group(Rig.SELLER).stream()
            .noneMatch(machine -> machine.host.switchover().owesBase(Rig.SELLER)));
  }

  private void assertComesBackWith(String... accounts) {
    rig.group(Rig.SELLER)
        .forEach(machine -> machine.config = machine.config.under(FIRST).after(Arrival.NONE));
    wipe(Rig.SELLER);
    rig.runUntil(
        () -> look(Rig.SELLER, NEXT) || status(Rig.SELLER).state() == KeeperStatus.State.COVERED);
    await(Rig.SELLER, KeeperStatus.State.COVERED);
    awaitNewBase();
    assertHas(Rig.SELLER, accounts);
    assertTrades("t");
  }
}
