package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.wire.LinkFrame;

/** A ledger whose machines have never run may be an old one, and a backup may be the wrong one. */
class NewMachinesTest {
  private final Rig rig = Rig.network(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itConfirmsNoBackupOfAParentThatItHasNeverHeard(boolean restarts) throws IOException {
    byte[] backup = backUpParent();
    rig.group(Rig.CSD).forEach(Machine::kill);

    foundChild(restarts);

    assertThat(restore(Rig.CSD, backup).isUnwitnessed(Rig.SELLER)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesOnceThatParentHasConfirmedIt(boolean restarts) throws IOException {
    byte[] backup = backUpParent();

    foundChild(restarts);

    assertThat(restore(Rig.CSD, backup).isServing()).isTrue();
  }

  @Test
  void aParentOnNewMachinesConfirmsNoChildsBackupUntilItIsConfirmedItself() throws IOException {
    byte[] backup = backUp(rig, Rig.SELLER);
    rig.group(Rig.RESERVE).forEach(Machine::kill);
    rig.group(Rig.SELLER).forEach(Machine::kill);
    found(Rig.CSD);

    assertThat(restore(Rig.SELLER, backup).isUnwitnessed(Rig.CSD)).isTrue();
  }

  @Test
  void aParentWithAnotherNetworksBackupHoldsARestartedChildOnlyUntilItHasTheRightOne()
      throws IOException {
    byte[] right = backUpParent();
    Predicate<Rig.Sent> quietRoots = rig.drop;
    restoreForeignBackup();
    rig.group(Rig.SELLER).forEach(machine -> machine.restartWith(machine.disk));
    rig.run(10_000);

    assertThat(recovery(Rig.SELLER).isServing()).isTrue();
    assertThat(recovery(Rig.SELLER).awaitsParent()).isTrue();

    rig.drop = quietRoots;
    assertThat(restore(Rig.CSD, right).isUnwitnessed(Rig.SELLER)).isTrue();
    rig.leader(Rig.CSD).replica().excuse(Rig.SELLER);
    rig.run(10_000);

    assertThat(recovery(Rig.CSD).isServing()).isTrue();
    assertThat(recovery(Rig.SELLER).isServing()).isTrue();
    assertThat(recovery(Rig.SELLER).awaitsParent()).isFalse();
  }

  @Test
  void andAChildThatHasStayedUpConfirmsTheRightOneByItself() throws IOException {
    byte[] right = backUpParent();
    Predicate<Rig.Sent> quietRoots = rig.drop;
    restoreForeignBackup();
    Machine deposed = rig.leader(Rig.SELLER);
    deposed.restartWith(deposed.disk);
    rig.run(10_000);

    rig.drop = quietRoots;
    assertThat(restore(Rig.CSD, right).isServing()).isTrue();
    assertThat(recovery(Rig.SELLER).isServing()).isTrue();
    assertThat(recovery(Rig.SELLER).awaitsParent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyParentDoesNotProveAnEmptyChild(boolean newMachines) throws IOException {
    byte[] backup = backUpParent();
    Stream.of(Rig.RESERVE, Rig.CSD, Rig.SELLER)
        .forEach(ledger -> rig.group(ledger).forEach(Machine::kill));
    for (LedgerName ledger : List.of(Rig.CSD, Rig.SELLER)) {
      for (Machine machine : rig.group(ledger)) {
        machine.config = machine.config.withFirstStart(newMachines);
        machine.restartWith(new MemoryDisk());
      }
    }
    rig.run(10_000);
    rig.group(Rig.CSD).forEach(Machine::kill);
    rig.group(Rig.RESERVE).forEach(Machine::start);
    rig.run(10_000);

    assertThat(restore(Rig.CSD, backup).isUnwitnessed(Rig.SELLER)).isTrue();
  }

  /** The other root does not hear of it. */
  private void restoreForeignBackup() throws IOException {
    byte[] foreign = backUp(Orders.funded(Rig.network(2)), Rig.CSD);
    rig.drop =
        rig.drop.or(frame ->
            frame.from().ledger().equals(Rig.CSD) && frame.to().ledger().equals(Rig.RESERVE));
    var _ = restore(Rig.CSD, foreign);
  }

  private void found(LedgerName ledger) {
    for (Machine machine : rig.group(ledger)) {
      machine.kill();
      machine.config = machine.config.withFirstStart(true);
    }
    rig.group(ledger).forEach(machine -> machine.restartWith(new MemoryDisk()));
    rig.run(5_000);
    var _ = Rig.valueOf(rig.submit(rig.leader(ledger), new Command.Open(Orders.MAIN)));
  }

  private void foundChild(boolean restarts) {
    found(Rig.SELLER);
    if (restarts) {
      rig.group(Rig.SELLER).forEach(machine -> machine.restartWith(machine.disk));
      rig.run(5_000);
    }
  }

  private byte[] backUpParent() throws IOException {
    // The roots' link never rests, and this backup must stay current on it.
    rig.drop =
        frame ->
            frame.from().ledger().equals(Rig.RESERVE)
                && frame.to().ledger().equals(Rig.CSD)
                && frame.is(LinkFrame.Messages.class);
    return backUp(rig, Rig.CSD);
  }

  private static byte[] backUp(Rig network, LedgerName ledger) throws IOException {
    network.run(2_000);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Rig.<Backup>valueOf(network.await(network.leader(ledger).replica()::backUp)).writeTo(out);
    return out.toByteArray();
  }

  private Recovery restore(LedgerName ledger, byte[] backup) throws IOException {
    rig.group(ledger).forEach(Machine::kill);
    for (Machine machine : rig.group(ledger)) {
      MemoryDisk disk = new MemoryDisk();
      new BackupReader(new ByteArrayInputStream(backup)).restore(Rig.ledger(ledger), disk);
      machine.restartWith(disk);
    }
    rig.run(20_000);
    return recovery(ledger);
  }

  private Recovery recovery(LedgerName ledger) {
    return rig.leader(ledger).replica().inspect().recovery();
  }
}
