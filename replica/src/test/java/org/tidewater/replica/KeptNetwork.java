package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.State;

/** The two roots and two funded institutions, all covered by one keeper. */
abstract class KeptNetwork {
  static final List<LedgerName> ALL = List.of(Rig.CSD, Rig.RESERVE, Rig.SELLER, Rig.BUYER);

  final Rig rig = Orders.funded(Rig.keptNetwork(1));
  final RigKeeper keeper = rig.keeper;

  KeptNetwork() {
    ALL.forEach(ledger -> await(ledger, State.COVERED));
  }

  KeeperStatus status(LedgerName ledger) {
    Machine leader = rig.findLeader(ledger);
    return leader == null ? KeeperStatus.NONE : leader.replica().keeper();
  }

  void await(LedgerName ledger, State state) {
    rig.runUntil(() -> status(ledger).state() == state);
  }

  /** Work that no neighbour hears of. */
  void open(LedgerName ledger, String account) {
    rig.runUntil(() -> rig.findLeader(ledger) != null && rig.findLeader(ledger).replica().isOpen());
    rig.commit(rig.leader(ledger), Orders.open(account));
  }

  void assertHas(LedgerName ledger, String... accounts) {
    await(ledger, State.COVERED);
    rig.assertAgreed(ledger);
    assertReads(ledger, accounts);
  }

  void assertReads(LedgerName ledger, String... accounts) {
    List<AccountPath> found =
        Rig.valueOf(rig.read(rig.leader(ledger), books -> books.accounts(null, null, 10_000)));
    assertThat(found).map(AccountPath::value).contains(accounts);
  }

  void assertTrades(String reference) {
    Orders.trade(rig, reference);
    Orders.awaitStatus(rig, Rig.SELLER, reference, Status.SETTLED);
    Orders.awaitStatus(rig, Rig.BUYER, reference, Status.SETTLED);
  }

  void assertServesNobody(LedgerName ledger) {
    for (Machine machine : rig.group(ledger)) {
      assertThat(rig.submit(machine, Orders.open("late"))).isInstanceOf(Answer.Failed.class);
      assertThat(rig.read(machine, LedgerReader::nowMillis)).isInstanceOf(Answer.Failed.class);
      assertThat(machine.replica().readAsItStands(LedgerReader::nowMillis))
          .isInstanceOf(Answer.Failed.class);
    }
  }

  void emptyKeeper() {
    keeper.kill();
    keeper.vault.files.clear();
    keeper.start();
  }

  void wipe(LedgerName ledger) {
    rig.group(ledger).forEach(machine -> machine.restartWith(new MemoryDisk()));
  }

  void restart(LedgerName ledger) {
    rig.group(ledger).forEach(machine -> machine.restartWith(machine.disk));
  }

  /** Two start empty beside one that lagged, and halt. The two then get their last disks back. */
  Machine haltAndPutTwoDisksBack(LedgerName ledger) {
    Machine third = rig.followers(ledger).getLast();
    List<Machine> two = rig.group(ledger).stream().filter(one -> !one.equals(third)).toList();
    third.kill();
    open(ledger, "confirmed");
    rig.run(500);
    emptyKeeper();
    List<MemoryDisk> last = two.stream().map(machine -> machine.disk).toList();
    two.forEach(machine -> machine.restartWith(new MemoryDisk()));
    third.start();
    await(ledger, State.HALTED);
    rig.settled();
    two.forEach(machine -> machine.restartWith(last.get(two.indexOf(machine))));
    rig.run(5_000);
    return third;
  }

  /** The referee stays cut off. Returns what puts the machines back to when it was uncovered. */
  Runnable coverSellerWithNoGrant() {
    keeper.cutOff.add(Rig.SELLER);
    await(Rig.SELLER, State.UNCOVERED);
    rig.drop =
        frame ->
            frame.from().ledger().equals(Rig.SELLER) && frame.to().ledger().equals(Rig.RESERVE);
    Runnable rollBack = snapshot(Rig.SELLER);
    keeper.cutOff.clear();
    await(Rig.SELLER, State.COVERED);
    open(Rig.SELLER, "confirmed");
    return rollBack;
  }

  /** Returns what puts the machines back to this moment. */
  Runnable snapshot(LedgerName ledger) {
    rig.run(2_000);
    List<Machine> group = rig.group(ledger);
    List<MemoryDisk> disks = group.stream().map(machine -> machine.disk.backup()).toList();
    return () -> group.forEach(machine -> machine.restartWith(disks.get(group.indexOf(machine))));
  }
}
