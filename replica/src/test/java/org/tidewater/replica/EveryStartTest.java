package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.KeeperStatus.State;

/** A covered ledger starts after every kind of disaster. Its third replica had been lagging. */
class EveryStartTest extends KeptNetwork {
  enum Disk {
    RIGHT,
    OLD,
    EMPTY,
    /** The process has stayed up. */
    RUNNING
  }

  enum Run {
    WHOLE,
    /** The keeper has crashed, and lost nothing. */
    BROKEN,
    OLD,
    EMPTY
  }

  /** With {@code vouched}, keeper and referee are away until every replica has been vouched for. */
  record Disaster(List<Disk> disks, boolean marksKept, Run run, boolean vouched) {
    boolean mustServe() {
      return run == Run.WHOLE || disks.subList(0, 2).equals(List.of(Disk.RIGHT, Disk.RIGHT));
    }

    /** Disks that went back with their marks look right, so nothing contradicts the operator. */
    boolean misleadsTheOperator() {
      return vouched && !marksKept && disks.contains(Disk.OLD) && disks.getFirst() != Disk.RIGHT;
    }
  }

  static Stream<Disaster> disasters() {
    List<Disk> lost = List.of(Disk.RIGHT, Disk.OLD, Disk.EMPTY);
    List<Disaster> all = new ArrayList<>();
    for (Disk first : lost) {
      for (Disk second : lost.subList(lost.indexOf(first), lost.size())) {
        for (Disk third : Disk.values()) {
          for (Run run : Run.values()) {
            for (int flags = 0; flags < 4; flags++) {
              all.add(new Disaster(List.of(first, second, third), flags < 2, run, flags % 2 == 0));
            }
          }
        }
      }
    }
    return all.stream().filter(disaster -> !disaster.misleadsTheOperator());
  }

  @ParameterizedTest
  @MethodSource("disasters")
  void noLossIsSilentAndRightDisksServe(Disaster disaster) {
    List<Machine> group = new ArrayList<>(rig.followers(SELLER));
    group.addFirst(rig.leader(SELLER));
    strike(group, disaster);

    if (disaster.vouched()) {
      rig.drop =
          frame -> frame.from().ledger().equals(SELLER) && frame.to().ledger().equals(RESERVE);
      for (int round = 0; round < 2; round++) {
        rig.run(2_500);
        group.forEach(machine -> machine.replica().vouchForDisk());
      }
      rig.run(500);
      assertHidesNoLoss(group);
      rig.drop = _ -> false;
    }
    keeper.start();
    rig.runUntil(() -> status(SELLER).state() == State.COVERED || isHalted(group));

    assertHidesNoLoss(group);
    if (disaster.mustServe()) {
      assertHas(SELLER, "confirmed");
    }
  }

  private void strike(List<Machine> group, Disaster disaster) {
    rig.run(1_500);
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    Map<String, List<byte[]>> oldFiles = new TreeMap<>();
    keeper.vault.files.forEach((name, records) -> oldFiles.put(name, new ArrayList<>(records)));
    group.getLast().paused = true;
    open(SELLER, "confirmed");
    rig.run(5_500); // So that the referee has a later tag.

    if (disaster.run() == Run.WHOLE) {
      keeper.stop();
    } else {
      keeper.kill();
    }
    if (disaster.run() == Run.OLD || disaster.run() == Run.EMPTY) {
      keeper.vault.files.clear();
      keeper.vault.files.putAll(disaster.run() == Run.OLD ? oldFiles : Map.of());
    }
    for (int i = 0; i < group.size(); i++) {
      Machine machine = group.get(i);
      machine.paused = false;
      machine.keepsMark = disaster.marksKept();
      switch (disaster.disks().get(i)) {
        case RIGHT -> machine.restartWith(machine.disk);
        case OLD -> machine.restartWith(old.get(i));
        case EMPTY -> machine.restartWith(new MemoryDisk());
        case RUNNING -> {}
      }
    }
  }

  private static boolean isHalted(List<Machine> group) {
    return group.stream()
        .anyMatch(machine -> machine.replica().fitness().refusal() == Failure.WITHHELD);
  }

  private void assertHidesNoLoss(List<Machine> group) {
    for (Machine machine : group) {
      if (machine.status().isLeader()
          && machine.replica().isOpen()
          && rig.read(machine, books -> books.accounts(null, null, 9))
              instanceof Answer.Ok<List<AccountPath>> accounts) {
        assertThat(accounts.value()).contains(new AccountPath("confirmed"));
      }
    }
  }
}
