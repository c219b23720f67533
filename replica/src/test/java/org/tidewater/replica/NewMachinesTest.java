package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.wire.LinkFrame;

/** A child whose machines have never run may be an old one that has lost them all. */
class NewMachinesTest {
  private final Rig rig = Rig.network(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itConfirmsNoBackupOfAParentThatItHasNeverHeard(boolean restarts) throws IOException {
    byte[] backup = backUpParent();
    rig.group(Rig.CSD).forEach(Machine::kill);

    foundChild(restarts);

    assertThat(restoreParent(backup).isUnwitnessed(Rig.SELLER)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesOnceThatParentHasConfirmedIt(boolean restarts) throws IOException {
    byte[] backup = backUpParent();

    foundChild(restarts);

    assertThat(restoreParent(backup).isServing()).isTrue();
  }

  private void foundChild(boolean restarts) {
    for (Machine machine : rig.group(Rig.SELLER)) {
      machine.kill();
      machine.config = machine.config.withFirstStart(true);
    }
    rig.group(Rig.SELLER).forEach(machine -> machine.restartWith(new MemoryDisk()));
    rig.run(5_000);
    var _ = Rig.valueOf(rig.submit(rig.leader(Rig.SELLER), new Command.Open(Orders.MAIN)));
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
    rig.run(2_000);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Rig.<Backup>valueOf(rig.await(rig.leader(Rig.CSD).replica()::backUp)).writeTo(out);
    return out.toByteArray();
  }

  private Recovery restoreParent(byte[] backup) throws IOException {
    rig.group(Rig.CSD).forEach(Machine::kill);
    for (Machine machine : rig.group(Rig.CSD)) {
      MemoryDisk disk = new MemoryDisk();
      new BackupReader(new ByteArrayInputStream(backup)).restore(Rig.ledger(Rig.CSD), disk);
      machine.restartWith(disk);
    }
    rig.run(20_000);
    return rig.leader(Rig.CSD).replica().inspect().recovery();
  }
}
