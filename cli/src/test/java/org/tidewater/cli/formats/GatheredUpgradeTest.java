package org.tidewater.cli.formats;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.formats.BusyNetwork.FIRST_RELEASE;
import static org.tidewater.cli.formats.BusyNetwork.STOPPED_MILLIS;
import static org.tidewater.cli.formats.BusyNetwork.THIS_RELEASE;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.disk.DiskFailedException;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.upgrade.Upgrade;

/** The runbook's steps for separate machines, with each slip that an operator can make in them. */
class GatheredUpgradeTest {
  private static final Set<LedgerName> ALL =
      BusyNetwork.LEDGERS.stream().map(LedgerName::new).collect(toSet());
  private static final AccountPath LAST = new AccountPath("the/last");

  @TempDir private Path scratch;
  private List<Path> machines;
  private final List<Path> gathered = new ArrayList<>();

  /** The last write is on the first two only. */
  private int leader;

  private int holder;
  private int behind;

  /** Leaves three stopped machines, and copies of them from before the last write. */
  @BeforeEach
  void runAndCopyEarly() throws Exception {
    machines = BusyNetwork.layOut(scratch.resolve("machines"));
    Upgrade.run(machines, FIRST_RELEASE);
    BusyNetwork.age(machines);
    try (BusyNetwork network = new BusyNetwork(machines, STOPPED_MILLIS)) {
      network.run(4_000);
      for (int replica = 0; replica < 3; replica++) {
        gathered.add(scratch.resolve("gathered/all-" + replica + "/node.json"));
        gather(replica);
      }
      leader = network.leader("alder").status().replica();
      holder = (leader + 1) % 3;
      behind = (leader + 2) % 3;
      network.cutOff(network.replicas("alder").get(behind));
      assertThat(network.submit("alder", new Command.Open(LAST))).isEqualTo(Result.DONE);
    }
  }

  @Test
  void staleCopiesReplaceNothingAndGatheringAgainLosesNothing() throws Exception {
    gather(behind);
    Upgrade.run(gathered, THIS_RELEASE);
    sendDrafts();

    start(behind);
    for (int replica : List.of(leader, holder)) {
      assertThatThrownBy(() -> start(replica)).hasMessageContaining("gather them again");
      assertThat(data(machines, replica, Upgrade.KEPT)).doesNotExist();
    }

    gather(0, 1, 2);
    assertThat(Upgrade.run(gathered, THIS_RELEASE)).isTrue();
    sendDrafts();
    assertAllStartWithTheLastWrite();
  }

  @Test
  void aDraftThatCannotBeWrittenOutIsAFailedDiskAndLosesNothing() throws Exception {
    gather(0, 1, 2);
    Upgrade.run(gathered, THIS_RELEASE);
    sendDrafts();
    Path obstacle =
        Files.createSymbolicLink(data(machines, leader, Upgrade.KEPT), scratch.resolve("nowhere"));

    assertThatThrownBy(() -> start(leader)).matches(DiskFailedException::isBehind);

    Files.delete(obstacle);
    assertAllStartWithTheLastWrite();
  }

  @Test
  void itNeedsAMajoritysLogsAndAnEmptyFolderIsNone() throws Exception {
    gather(behind);
    Folders.deleteIfExists(gathered.get(leader).resolveSibling("data"));
    Folders.deleteIfExists(data(gathered, holder, ""));
    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("only 1 of the 3 replicas");

    Files.createDirectory(data(gathered, holder, ""));
    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("only 1 of the 3 replicas");
  }

  @Test
  void theLogOfADiskThatWasWipedIsNotCounted() throws Exception {
    Folders.deleteIfExists(data(machines, holder, ""));
    Samples.recover(machines.get(holder).getParent());
    gather(behind, holder);
    Folders.deleteIfExists(gathered.get(leader).resolveSibling("data"));

    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("only 1 of the 3 replicas");
  }

  @Test
  void aDamagedLogIsNotCounted() throws Exception {
    gather(0, 1, 2);
    Folders.deleteIfExists(gathered.get(leader).resolveSibling("data"));
    Upgrade.Replayer warning =
        (files, out) -> {
          THIS_RELEASE.saveLogEnds(files, out);
          return Set.of(new HostId("all-" + holder));
        };
    assertThatThrownBy(() -> Upgrade.run(gathered, warning))
        .hasMessageContaining("only 1 of the 3 replicas");

    Path segment = Folders.filesIn(data(gathered, holder, "")).getLast();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("the/last")] ^= 1;
    Files.write(segment, bytes);
    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("only 1 of the 3 replicas");
  }

  @Test
  void noDataIsAnError() throws Exception {
    for (Path config : gathered) {
      Folders.deleteIfExists(config.resolveSibling("data"));
    }

    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("has data here; gather");
  }

  @Test
  void aReplicaThatWasLeftOutJoinsIfItIsNotAheadAndCannotBeVouchedFor() throws Exception {
    gather(0, 1, 2);
    Folders.deleteIfExists(gathered.get(behind).resolveSibling("data"));
    Upgrade.run(gathered, THIS_RELEASE);
    sendDrafts();
    for (int replica = 0; replica < 3; replica++) {
      start(replica);
    }

    // Any warning is thrown here, and either answer is one.
    try (BusyNetwork network = new BusyNetwork(machines, STOPPED_MILLIS)) {
      assertThatThrownBy(network.replicas("alder").get(behind)::vouchForDisk)
          .hasMessageContaining("this disk is damaged");
      assertThatThrownBy(network.replicas("alder").get(holder)::vouchForDisk)
          .hasMessageContaining("has vouched");
    }
    assertAllStartWithTheLastWrite();
  }

  /** The holder's disk has gone back, which nothing on it shows. */
  @Test
  void aReplicaThatWasLeftOutRefusesADraftThatLacksItsEntries() throws Exception {
    gather(behind);
    Folders.deleteIfExists(gathered.get(leader).resolveSibling("data"));
    Upgrade.run(gathered, THIS_RELEASE);
    sendDrafts();

    assertThatThrownBy(() -> start(leader)).hasMessageContaining("gather them again");
  }

  @Test
  void aDraftThatWasCutShortChangesNothing() throws Exception {
    gather(0, 1, 2);
    Upgrade.run(gathered, THIS_RELEASE);
    sendDrafts();
    Path draft = draftOf(machines.get(0));
    byte[] whole = Files.readAllBytes(draft);

    Files.write(draft, Arrays.copyOf(whole, whole.length / 2));
    assertThatThrownBy(() -> start(0)).hasMessageContaining("send it again");
    whole[new String(whole, StandardCharsets.ISO_8859_1).indexOf("TWSN") + 100] ^= 1;
    Files.write(draft, whole);
    assertThatThrownBy(() -> start(0)).hasMessageContaining("send it again");

    assertThat(data(machines, 0, Upgrade.KEPT)).doesNotExist();
    sendDrafts();
    assertAllStartWithTheLastWrite();
  }

  @Test
  void noDraftReplacesWhatHasRunSince() throws Exception {
    List<Path> stale = new ArrayList<>();
    for (int replica = 0; replica < 3; replica++) {
      Path home = scratch.resolve("stale/all-" + replica);
      stale.add(Samples.copy(gathered.get(replica).getParent(), home).resolve("node.json"));
    }
    gather(0, 1, 2);
    Upgrade.run(gathered, THIS_RELEASE);
    sendDrafts();
    assertAllStartWithTheLastWrite();
    sendDrafts();
    assertAllStartWithTheLastWrite();

    Upgrade.run(stale, THIS_RELEASE);
    Files.copy(
        draftOf(stale.get(0)),
        data(machines, 0, "").resolveSibling(draftOf(stale.get(0)).getFileName()));
    assertThatThrownBy(() -> start(0)).hasMessageContaining("has run on this release");
  }

  @Test
  void anotherNetworksFolderOnAMachineIsRefused() throws Exception {
    List<Path> others = BusyNetwork.layOut(scratch.resolve("others"));
    Upgrade.run(others, FIRST_RELEASE);
    BusyNetwork.age(others);
    try (BusyNetwork network = new BusyNetwork(others, STOPPED_MILLIS)) {
      network.run(4_000);
      for (int account = 0; account < 10; account++) {
        network.submit("alder", new Command.Open(new AccountPath("test/" + account)));
      }
    }
    Folders.deleteIfExists(data(machines, behind, ""));
    Files.move(data(others, behind, ""), data(machines, behind, ""));

    assertThatThrownBy(() -> Upgrade.run(machines, THIS_RELEASE))
        .hasMessageContaining("another history");

    Folders.deleteIfExists(data(machines, behind, ""));
    assertThat(Upgrade.run(machines, THIS_RELEASE)).isTrue();
    assertAllStartWithTheLastWrite();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseSnapshotIsPastEveryLogHere(boolean aMachineIsGone) throws Exception {
    gatherWithAStrangerFarAhead();
    if (aMachineIsGone) {
      Folders.deleteIfExists(data(gathered, holder, ""));
    }

    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("all-" + behind + " is too far ahead");
  }

  @Test
  void itIsEvenIfTheLastBatchOfEachOfThoseLogsIsTorn() throws Exception {
    gatherWithAStrangerFarAhead();
    for (int replica : List.of(leader, holder)) {
      Path segment = Folders.filesIn(data(gathered, replica, "")).getLast();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("the/last")] ^= 1;
      Files.write(segment, bytes);
    }

    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("all-" + behind + " is too far ahead");
  }

  @Test
  void andSoAreTwoSuchStrangers() throws Exception {
    List<Path> others = gatherWithAStrangerFarAhead();
    Folders.deleteIfExists(data(gathered, holder, ""));
    Files.move(data(others, holder, ""), data(gathered, holder, ""));

    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("add --adopt");
  }

  @Test
  void dataThatNamesItsOwnerKeepsItAndNeedsNoAdoption() throws Exception {
    Upgrade.run(machines, THIS_RELEASE);
    BusyNetwork.age(machines);
    gather(leader, holder);
    claim(leader, "ours");
    claim(holder, "ours");
    claim(behind, "theirs");
    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE))
        .hasMessageContaining("another network's")
        .hasMessageContaining("theirs=[all-" + behind);

    gather(behind);
    assertThat(Upgrade.run(gathered, THIS_RELEASE)).isTrue();
    assertThatThrownBy(() -> claim(behind, "theirs")).hasMessageContaining("another network's");
  }

  /** Starts a gathered replica as that owner's, which stamps its disk, and stops it at once. */
  private void claim(int replica, String owner) throws IOException {
    Samples.recover(gathered.get(replica).getParent(), owner);
  }

  /** Returns the other network's machines. */
  private List<Path> gatherWithAStrangerFarAhead() throws Exception {
    List<Path> others = BusyNetwork.layOut(scratch.resolve("others"));
    Upgrade.run(others, FIRST_RELEASE);
    BusyNetwork.age(others);
    try (BusyNetwork network = new BusyNetwork(others, STOPPED_MILLIS)) {
      network.run(4_000);
      for (int account = 0; account < 100; account++) {
        network.submit("alder", new Command.Open(new AccountPath("test/" + account)));
      }
    }
    Upgrade.run(others, THIS_RELEASE, ALL);
    BusyNetwork.age(others);
    gather(0, 1, 2);
    Folders.deleteIfExists(data(gathered, behind, ""));
    Files.move(data(others, behind, ""), data(gathered, behind, ""));
    return others;
  }

  @Test
  void butOneReplicaMayBeFarBehindOnAnOperatorsWord() throws Exception {
    Upgrade.run(machines, THIS_RELEASE);
    BusyNetwork.age(machines);
    gather(leader, holder);

    assertThatThrownBy(() -> Upgrade.run(gathered, THIS_RELEASE, Set.of(new LedgerName("oak"))))
        .hasMessageContaining("none of these replicas is of oak");
    assertThat(Upgrade.run(gathered, THIS_RELEASE, ALL)).isTrue();
  }

  private void assertAllStartWithTheLastWrite() throws IOException {
    for (int replica = 0; replica < 3; replica++) {
      start(replica);
    }
    try (BusyNetwork network = new BusyNetwork(machines, STOPPED_MILLIS)) {
      network.run(4_000);
      assertThat(network.leader("alder")).isNotNull();
      assertThat(network.replicas("alder"))
          .map(Replica::inspect)
          .allMatch(books -> books.accounts(LAST, null, 1).contains(LAST));
    }
  }

  private void gather(int... replicas) throws IOException {
    for (int replica : replicas) {
      Path from = machines.get(replica).getParent();
      Path to = gathered.get(replica).getParent();
      Folders.deleteIfExists(to);
      Files.createDirectories(to.getParent());
      try (Stream<Path> tree = Files.walk(from)) {
        for (Path file : tree.filter(path -> !path.endsWith(".lock")).toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }
  }

  private void sendDrafts() throws IOException {
    for (int replica = 0; replica < 3; replica++) {
      Path draft = draftOf(gathered.get(replica));
      Path target = machines.get(replica).resolveSibling("data").resolve(draft.getFileName());
      Files.copy(draft, target, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static Path draftOf(Path config) throws IOException {
    return Folders.filesIn(config.resolveSibling("data")).stream()
        .filter(file -> file.toString().contains(".upgrade-"))
        .findFirst()
        .orElseThrow();
  }

  /** What a node does first. */
  private void start(int replica) throws IOException {
    Path config = machines.get(replica);
    try (DataDirectory data = DataDirectory.lock(config.resolveSibling("data"))) {
      Upgrade.adopt(Samples.config(config.getParent()), data);
    }
  }

  private static Path data(List<Path> configs, int replica, String suffix) {
    return configs.get(replica).resolveSibling("data/all-" + replica + suffix);
  }
}
