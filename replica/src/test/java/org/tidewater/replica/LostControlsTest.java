package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.BUYER;
import static org.tidewater.replica.Rig.CSD;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;

/** An operator forbids something after the backup, and the ledger then loses that. */
class LostControlsTest {
  private static final Command.Request SUSPEND = new Command.Restrict(SELLER, true, Revision.ANY);
  private static final Command.Request RESUME = new Command.Restrict(null, false, Revision.ANY);

  private final Rig rig = Orders.funded(Rig.network(1));
  private final List<Machine> group = rig.group(CSD);

  LostControlsTest() {
    group.forEach(machine -> machine.keepsMark = true);
    rig.run(5_000);
  }

  static List<Command.Request> controls() {
    return List.of(
        SUSPEND,
        new Command.Restrict(null, true, Revision.ANY),
        new Command.RequireTotals(true, Revision.ANY),
        new Approving.SetRule(new ApprovalRule(true, true, true, List.of()), Revision.ANY));
  }

  @ParameterizedTest
  @MethodSource("controls")
  void itComesBackDrainedUntilAnOperatorResumesIt(Command.Request control) throws IOException {
    MemoryDisk backup = rig.backUp(CSD);
    rig.commit(rig.leader(CSD), control);
    restore(backup);
    assertDrained();
    group.forEach(machine -> machine.restartWith(machine.disk));
    assertDrained();

    rig.commit(rig.leader(CSD), RESUME);
    rig.commit(rig.leader(CSD), Orders.issue("resumed", Orders.SHARE));
  }

  @Test
  void soItDoesThoughNothingWasForbidden() throws IOException {
    restore(rig.backUp(CSD));
    assertDrained();
  }

  @Test
  void aTradeThatFindsTheCashRootDrainedSettlesOnceItIsResumed() {
    Rig kept = Orders.funded(Rig.keptNetwork(1));
    kept.run(5_000);
    kept.group(RESERVE).forEach(machine -> machine.restartWith(new MemoryDisk()));
    Orders.trade(kept, "waits");
    kept.runUntil(() -> kept.leader(RESERVE).replica().acceptLoss());
    kept.runUntil(() -> kept.leader(RESERVE).replica().inspect().recovery().isServing());
    kept.run(20_000);

    assertThat(List.of(SELLER, BUYER))
        .allMatch(
            party -> !Orders.status(kept.leader(party).replica().inspect(), "waits").isFinal());
    kept.commit(kept.leader(RESERVE), RESUME);
    Orders.awaitStatus(kept, BUYER, "waits", Status.SETTLED);
    Orders.awaitStatus(kept, SELLER, "waits", Status.SETTLED);
  }

  @Test
  void oldDisksWhoseLossIsAcceptedComeBackDrainedToo() {
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    rig.commit(rig.leader(CSD), SUSPEND);
    group.forEach(machine -> machine.restartWith(old.get(group.indexOf(machine))));
    rig.run(5_000);

    assertThat(group).allMatch(machine -> machine.replica().acceptLoss());
    assertDrained();
  }

  @Test
  void aSuspendedChildThatKeepsTryingDeliversNothingAfterARebuild() {
    group.forEach(machine -> machine.keepsMark = false);
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    rig.commit(rig.leader(CSD), SUSPEND);
    Orders.trade(rig, "forbidden");
    rig.run(5_000);
    group.forEach(machine -> machine.restartWith(old.get(group.indexOf(machine))));
    rig.runUntil(() -> rig.leader(CSD).replica().rebuild());
    rig.run(30_000);

    assertThat(books().recovery().isServing()).isTrue();
    assertThat(Orders.status(rig.leader(BUYER).replica().inspect(), "forbidden"))
        .isNotEqualTo(Status.SETTLED);
    rig.commit(rig.leader(CSD), RESUME);
    Orders.awaitStatus(rig, BUYER, "forbidden", Status.SETTLED);
  }

  private LedgerReader books() {
    return rig.leader(CSD).replica().inspect();
  }

  private void assertDrained() {
    rig.run(5_000);
    assertThat(Rig.valueOf(rig.submit(rig.leader(CSD), Orders.issue("new", Orders.SHARE))))
        .containsExactly(new Result.Refused(Refusal.DRAINING, Field.NONE));
  }

  private void restore(MemoryDisk backup) {
    group.forEach(one -> one.restartWith(one.equals(group.getLast()) ? backup : new MemoryDisk()));
    rig.run(10_000);
  }
}
