package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;

/**
 * A whole group starts while a parent is out of reach, so nobody can say whether its disks are old.
 */
class UnheardParentTest {
  private final Rig rig = Orders.funded(Rig.network(1));

  @Test
  void oldDirectoriesAreNeverServedFrom() {
    List<MemoryDisk> old = disks();
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
    cutOff(Rig.CSD, Rig.RESERVE);
    restartWith(old);
    assertThat(rig.submit(seller(), Orders.open("early"))).isInstanceOf(Answer.Failed.class);
    assertServesNobody();
    replaceLeader();
    assertServesNobody();

    cutOff();
    rig.runUntil(() -> books().recovery().stage() == Recovery.Stage.BEHIND);
    assertThat(books().accounts(null, null, 9)).containsExactly(Orders.MAIN);
  }

  @Test
  void noReplicaLooksOpenAtAnyMomentBeforeTheParentAnswers() {
    List<Machine> group = rig.group(Rig.SELLER);
    cutOff(Rig.CSD);
    restartWith(disks());
    for (int millis = 0; millis < 5_000; millis++) {
      assertThat(group).noneMatch(machine -> machine.replica().isOpen());
      rig.run(1);
    }

    cutOff();
    assertThat(rig.runUntil(() -> group.stream().allMatch(machine -> machine.replica().isOpen())))
        .isLessThan(500);
  }

  @Test
  void aLeaderThatDiesWhileItWaitsLeavesTheWaitToTheNext() {
    cutOff(Rig.CSD);
    restartWith(disks());
    rig.run(300);
    replaceLeader();
    assertServesNobody();
  }

  @Test
  void aLeaderThatIsCutOffWhileItWaitsLeavesTheWaitToTheNext() {
    cutOff(Rig.CSD);
    restartWith(disks());
    Machine first = seller();
    Predicate<Rig.Sent> parentAway = rig.drop;
    rig.drop = parentAway.or(frame -> frame.from().ledger().equals(Rig.SELLER));
    rig.run(4_000);
    rig.drop = parentAway.or(frame -> frame.touches(first));
    rig.run(3_000);
    rig.drop = parentAway;
    assertServesNobody();
  }

  @Test
  void oldDirectoriesThatArePutBackOneAtATimeAreNotServedFrom() {
    List<MemoryDisk> old = disks();
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
    cutOff(Rig.CSD, Rig.RESERVE);
    List<Machine> group = rig.group(Rig.SELLER);
    group.getLast().cutPower();
    for (int replica = 0; replica < group.size(); replica++) {
      group.get(replica).restartWith(old.get(replica));
      rig.run(2_000);
    }
    awaitGroup();
    assertServesNobody();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void booksFromBeforeTheFirstMessageAreNotServedFrom(boolean empty) {
    Rig young = Rig.network(1);
    cutOff(Rig.CSD, Rig.RESERVE);
    restartWith(
        young.group(Rig.SELLER).stream()
            .map(machine -> empty ? new MemoryDisk() : machine.disk.backup())
            .toList());
    assertServesNobody();
  }

  @Test
  void laterMessagesDoNotHideAGap() {
    Orders.expectInVain(rig, Rig.SELLER, "expiring", 15_000);
    List<MemoryDisk> old = disks();
    Orders.expectInVain(rig, Rig.SELLER, "lost", 600_000);
    rig.run(100);
    long held = books().links().get(Rig.CSD).sent();
    cutOff(Rig.CSD);
    rig.group(Rig.CSD).forEach(machine -> machine.paused = true);
    restartWith(old);
    rig.runUntil(() -> books().links().get(Rig.CSD).sent() == held);
    replaceLeader();

    rig.group(Rig.CSD).forEach(machine -> machine.paused = false);
    cutOff();
    rig.runUntil(() -> books().recovery().stage() == Recovery.Stage.BEHIND);
    assertThat(books().recovery().comparison(Rig.CSD))
        .isEqualTo(new Command.Compared(Rig.CSD, 1, 0));
  }

  @Test
  void currentDisksServeAgainOnceTheParentAnswers() {
    cutOff(Rig.CSD);
    restartWith(disks());
    assertServesNobody();
    replaceLeader();
    cutOff();
    rig.runUntil(() -> books().health(0).alarms().isEmpty());
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
    rig.assertAgreed(Rig.SELLER);
  }

  @Test
  void anOperatorCanVouchInTheParentsPlace() {
    cutOff(Rig.CSD);
    restartWith(disks());
    assertServesNobody();
    seller().replica().vouchForDisk();
    rig.run(100);
    assertServes();
  }

  @Test
  void restartsOneAtATimeWaitForNoParent() {
    cutOff(Rig.CSD);
    for (int left = 6; left > 0; left--) {
      replaceLeader();
      rig.run(1_500);
      assertServes();
    }
  }

  private void assertServes() {
    assertThat(rig.read(seller(), _ -> 0)).isInstanceOf(Answer.Ok.class);
    rig.commit(seller(), Orders.open("later"));
  }

  private void assertServesNobody() {
    rig.run(2_000);
    assertThat(books().health(0).alarms()).containsOnlyKeys(Alarm.PARENT_UNHEARD);
    for (Machine machine : rig.group(Rig.SELLER)) {
      assertThat(
              List.<Answer<?>>of(
                  machine.replica().readAsItStands(_ -> 0),
                  rig.read(machine, _ -> 0),
                  rig.submit(machine, Orders.open("later"))))
          .containsOnly(Rig.failed(Failure.PARENT_UNHEARD));
    }
  }

  private void cutOff(LedgerName... parents) {
    rig.drop =
        frame -> {
          List<LedgerName> ends = List.of(frame.from().ledger(), frame.to().ledger());
          return ends.contains(Rig.SELLER) && Stream.of(parents).anyMatch(ends::contains);
        };
  }

  private List<MemoryDisk> disks() {
    rig.run(2_000);
    return rig.group(Rig.SELLER).stream().map(machine -> machine.disk.backup()).toList();
  }

  private void restartWith(List<MemoryDisk> disks) {
    for (int replica = 0; replica < disks.size(); replica++) {
      rig.group(Rig.SELLER).get(replica).restartWith(disks.get(replica));
    }
    awaitGroup();
  }

  private void replaceLeader() {
    Machine leader = seller();
    leader.restartWith(leader.disk);
    awaitGroup();
  }

  private void awaitGroup() {
    rig.runUntil(
        () -> rig.group(Rig.SELLER).stream().allMatch(machine -> machine.status().isCaughtUp()));
  }

  private Machine seller() {
    return rig.leader(Rig.SELLER);
  }

  private LedgerReader books() {
    return seller().replica().inspect();
  }
}
