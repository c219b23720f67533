package org.tidewater.cli.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Page;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.Store;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.upgrade.LastSwitch;
import org.tidewater.server.upgrade.SwitchAudit;
import org.tidewater.server.upgrade.Upgrade;

class SwitchAuditTest {
  @TempDir private Path scratch;

  @Test
  void aReplicaThatSwitchesLateIsRefusedIfItHasFalsePostings() throws Exception {
    List<Path> all = BusyNetwork.layOut(scratch);
    Upgrade.run(all, BusyNetwork.FIRST_RELEASE);
    Path file = all.getFirst();
    NodeConfig config = ConfigFiles.readNode(file);
    LoopConfig loop = config.loops().getFirst();
    try (DataDirectory data = DataDirectory.lock(file.resolveSibling("data"))) {
      data.write(
          loop.host() + ".json",
          ConfigFiles.toJson(FixedSettings.of(config, loop).under("earlier")));
      new LastSwitch(1, "earlier", RunningRules.RULES.toString(), Map.of()).commit(data);
      assertThatNoException().isThrownBy(() -> SwitchAudit.runIfSwitching(file));

      for (ReplicaConfig replica : config.hostConfig(loop).replicas()) {
        forgeFirstPosting(replica, data.disk(loop.host()));
      }
      assertThatThrownBy(() -> SwitchAudit.runIfSwitching(file))
          .hasMessageContaining("not the ledger's own");

      var _ = LastSwitch.finish(config, data);
      assertThatNoException()
          .as("a later start reads no history")
          .isThrownBy(() -> SwitchAudit.runIfSwitching(file));
    }
  }

  private static void forgeFirstPosting(ReplicaConfig replica, Disk disk) throws IOException {
    LedgerReader books = Store.peek(disk, replica.ledger(), new Salt(1));
    Extent sealed = Extent.of(Series.POSTINGS, books.extents());
    if (!sealed.isEmpty()) {
      DiskShelf shelf = new DiskShelf(disk, books.config());
      byte[] page = requireNonNull(shelf.find(Series.POSTINGS, sealed.first()));
      page[Page.HEADER_BYTES] ^= 1;
      Page.seal(page);
      shelf.write(Series.POSTINGS, sealed.first(), page);
      shelf.syncNow(List.of(sealed));
      shelf.closeFiles();
    }
  }
}
