package org.tidewater.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.formats.BusyNetwork.FIRST_RELEASE;
import static org.tidewater.cli.formats.BusyNetwork.FIRST_SEGMENT;
import static org.tidewater.cli.formats.BusyNetwork.STOPPED_MILLIS;
import static org.tidewater.cli.formats.BusyNetwork.THIS_RELEASE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.node.Restore;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.upgrade.Upgrade;

/** The upgrade itself. {@code .ci/check-upgrade} tries it with the real earlier release. */
class UpgradeTest {
  private static final Upgrade.Replayer NOT_NEEDED =
      (_, _) -> {
        throw new IOException("asked to replay");
      };

  @TempDir private Path scratch;
  private List<Path> configFiles;

  @BeforeEach
  void layOut() throws IOException {
    configFiles = BusyNetwork.layOut(scratch);
  }

  /** No log says that its last entry is committed, and one replica never had that entry. */
  @Test
  void theNextReleaseGetsTheLastAcknowledgedWriteFromThisOne() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    AccountPath last = new AccountPath("the/last");
    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS)) {
      network.run(4_000);
      Replica leader = network.leader("alder");
      Replica behind = network.replicas("alder").get(leader.status().replica() == 0 ? 1 : 0);
      network.cutOff(behind);
      assertThat(network.submit("alder", new Command.Open(last))).isEqualTo(Result.DONE);
      assertThat(behind.status().lastIndex()).isLessThan(leader.status().lastIndex());
    }
    BusyNetwork.age(configFiles);

    assertThat(Upgrade.run(configFiles, THIS_RELEASE)).isTrue();

    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS)) {
      assertThat(network.replicas("alder"))
          .allMatch(replica -> replica.inspect().accounts(last, null, 1).contains(last));
      assertThat(
              network.replicas("alder").stream()
                  .map(one -> one.inspect().freeze().hash())
                  .distinct())
          .hasSize(1);
    }
  }

  @Test
  void aLedgerGetsTheMemoryLimitOfItsSmallestHeap() throws Exception {
    for (LedgerReader ledger : upgrade(layOutAlder(), Samples.file("alder/log-end.twb"))) {
      assertThat(ledger.limits().memoryMib()).isEqualTo(132);
    }
  }

  @Test
  void soDoesOneThatIsTooFullToBeRaisedToIt() throws Exception {
    List<Path> alder = layOutAlder();
    Files.writeString(alder.getLast().resolveSibling("jvm.options"), "-Xmx67m\n");

    assertThat(upgrade(alder, Samples.file("large/alder.twb")))
        .hasSize(3)
        .allMatch(ledger -> ledger.usedBytes() > 800 << 10)
        .allMatch(ledger -> ledger.limits().memoryMib() == 1);
  }

  @Test
  void oneThatALaterReleaseLeftWithNoneGetsNone() throws Exception {
    HostConfig config = Samples.config(Samples.file("alder"));
    Path later = scratch.resolve("later.twb");
    try (InputStream in = Files.newInputStream(Samples.file("alder/log-end.twb"));
        OutputStream out = Files.newOutputStream(later);
        DataDirectory data = DataDirectory.lock(scratch.resolve("unlimited"))) {
      BackupReader backup = new BackupReader(in);
      LedgerReader ledger =
          backup.carryOver(
              config.replicas().getFirst().ledger(),
              data.disk(config.id()),
              0,
              false,
              HostConfig.NO_OWNER);
      Backup.of(ledger, backup.heading().position()).writeTo(out);
    }

    assertThat(upgrade(layOutAlder(), later)).allMatch(ledger -> ledger.limits().memoryMib() == 0);
  }

  @Test
  void aMachineThatIsGoneDoesNotTakeTheLimitAway() throws Exception {
    List<Path> alder = layOutAlder();
    NetworkFolder.deleteTree(alder.getFirst().resolveSibling("data"));
    Files.delete(alder.getFirst().resolveSibling("jvm.options"));

    assertThat(upgrade(alder, Samples.file("alder/log-end.twb")))
        .allMatch(ledger -> ledger.limits().memoryMib() == 132);
  }

  @Test
  void norDoesARestoreOfTheFirstReleasesBackup() throws Exception {
    LedgerReader ledger = restoreUnderANewAuthority("alder");

    assertThat(ledger.limits().memoryMib()).isEqualTo(132);
    assertThat(ledger.recovery().stage()).isEqualTo(Recovery.Stage.FROM_BACKUP);
  }

  @Test
  void anotherNetworksBackupOfAnEarlierReleaseIsRefused() {
    assertThatThrownBy(() -> restoreUnderANewAuthority(null))
        .hasMessageContainingAll("another network's", "--adopt alder");
  }

  @Test
  void andSoIsOneThatIsAdoptedUnderAnotherName() {
    assertThatThrownBy(() -> restoreUnderANewAuthority("birch"))
        .hasMessageContaining("the backup is of alder, not of birch");
  }

  private LedgerReader restoreUnderANewAuthority(@Nullable String adopted) throws Exception {
    Path config = layOutAlder().get(1);
    NetworkFolder.deleteTree(config.resolveSibling("data"));
    NodeConfig node = ConfigFiles.readNode(config);
    Path authority = config.resolveSibling(node.operators().get(node.operator()).authority());
    Files.createDirectories(authority.getParent());
    Authority alder = new Authority("alder");
    Files.writeString(authority, alder.identity().certificatePem());
    alder
        .issue(List.of("127.0.0.1"))
        .write(config.resolveSibling(node.certificate()), config.resolveSibling(node.privateKey()));
    try (InputStream in = Files.newInputStream(Samples.file("alder/backup.twb"))) {
      Restore.into(config, new BackupFile(in), adopted == null ? null : new LedgerName(adopted), 0);
    }
    return Samples.recover(config.getParent());
  }

  @Test
  void aLedgerThatWasRestoredAndHasNotRunStaysMarked() throws Exception {
    HostConfig config = Samples.config(Samples.file("alder"));
    Path marked = scratch.resolve("marked.twb");
    try (InputStream in = Files.newInputStream(Samples.file("alder/log-end.twb"));
        OutputStream out = Files.newOutputStream(marked);
        DataDirectory data = DataDirectory.lock(scratch.resolve("restored"))) {
      BackupReader backup = new BackupReader(in);
      LedgerReader ledger =
          backup.restore(config.replicas().getFirst().ledger(), data.disk(config.id()));
      Backup.of(ledger, backup.heading().position()).writeTo(out);
    }

    assertThat(upgrade(layOutAlder(), marked))
        .allMatch(ledger -> ledger.recovery().stage() == Recovery.Stage.FROM_BACKUP);
  }

  /** Otherwise the backup that a drained ledger took before the upgrade would be behind. */
  @Test
  void upgradedBooksSendNoPingForTheirPast() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS)) {
      Ledger harbor = (Ledger) network.replicas("harbor").getFirst().inspect();
      List<Long> sent = harbor.links().all().stream().map(Link::sent).toList();
      assertThat(harbor.links().get(new LedgerName("meridian")).sent()).isGreaterThan(64);

      harbor.apply(harbor.nowMillis(), new Command.Open(new AccountPath("local")));

      assertThat(harbor.links().all()).map(Link::sent).isEqualTo(sent);
    }
  }

  private List<Path> layOutAlder() throws IOException {
    String first = Files.readString(Samples.file("alder/node.json"));
    String own = Samples.config(Samples.file("alder")).id().value();
    List<Path> alder = new ArrayList<>();
    for (String heap : List.of("1g", "396m", "2097152k")) {
      String host = "alder-" + alder.size();
      Path home = scratch.resolve(host);
      Files.copy(
          Samples.file("alder/data/alder-1/" + FIRST_SEGMENT),
          Files.createDirectories(home.resolve("data/" + host)).resolve(FIRST_SEGMENT));
      Files.writeString(home.resolve("jvm.options"), "-Xms32m\n-Xmx" + heap + "\n");
      alder.add(
          Files.writeString(
              home.resolve("node.json"),
              first.replace("\"host\" : \"" + own, "\"host\" : \"" + host)));
    }

    return alder;
  }

  private static List<LedgerReader> upgrade(List<Path> alder, Path logEnd) throws Exception {
    Upgrade.run(
        alder,
        (_, out) -> {
          Files.copy(logEnd, out.resolve("alder.twb"));
          return Set.of();
        });

    List<LedgerReader> books = new ArrayList<>();
    for (Path config : alder) {
      books.add(Samples.recover(config.getParent()));
    }
    return books;
  }

  @Test
  void itKeepsTheOldDataAndDoesNothingASecondTime() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);

    assertThat(data(1, Upgrade.KEPT).resolve("old")).hasContent("all-1");
    assertThat(Upgrade.isNeeded(configFiles.get(1))).isFalse();
    assertThat(Upgrade.run(configFiles, NOT_NEEDED)).isFalse();
  }

  /** The first replica is done and the last is untouched. The second has made so many renames. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneThatWasCutShortAmongItsRenamesIsFinished(int renames) throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    goBack(2);
    Files.delete(data(1, ".json"));
    if (renames < 2) {
      Files.move(data(1, ""), data(1, ".unpacking"));
    }
    if (renames < 1) {
      Files.move(data(1, Upgrade.KEPT), data(1, ""));
    }

    assertThat(Upgrade.run(configFiles, FIRST_RELEASE)).isTrue();

    for (int replica = 0; replica < 3; replica++) {
      assertThat(data(replica, "").resolve("snapshot-alder")).exists();
      assertThat(data(replica, Upgrade.KEPT).resolve("old")).exists();
      assertThat(data(replica, ".json")).exists();
    }
  }

  @Test
  void theDraftsOfOneThatWasUndoneAreNeverAdopted() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    for (int replica = 0; replica < 3; replica++) {
      goBack(replica);
    }
    Files.createDirectory(data(0, Upgrade.KEPT));
    assertThatThrownBy(() -> Upgrade.run(configFiles, NOT_NEEDED))
        .hasMessageContaining("is from an earlier upgrade");

    Files.delete(data(0, Upgrade.KEPT));
    assertThatThrownBy(() -> Upgrade.run(configFiles, NOT_NEEDED)).hasMessage("asked to replay");
  }

  @Test
  void aFailureChangesNothing() throws Exception {
    List<Path> before = files();
    Upgrade.Replayer damaging =
        (files, out) -> {
          FIRST_RELEASE.saveLogEnds(files, out);
          Files.writeString(out.resolve("birch.twb"), "TWBK");
          return Set.of();
        };

    assertThatThrownBy(() -> Upgrade.run(configFiles, damaging)).hasMessageContaining("cut short");

    assertThat(files()).isEqualTo(before);
  }

  @Test
  void itNeedsEveryReplica() throws Exception {
    assertThatThrownBy(() -> Upgrade.run(configFiles.subList(0, 2), FIRST_RELEASE))
        .hasMessageContaining("add the node.json of all-2");
  }

  @Test
  void aStaleReplicaDoesNotTakeTheOthersBack() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS)) {
      network.leader("alder");
    }
    goBack(2);

    assertThatThrownBy(() -> Upgrade.run(configFiles, FIRST_RELEASE))
        .hasMessageContaining("has run on this release already");
  }

  @Test
  void whatIsNotAReleaseIsRefused() throws IOException {
    List<String> arguments = new ArrayList<>(List.of("upgrade", "--from=" + scratch));
    configFiles.forEach(file -> arguments.add("--config=" + file));

    CommandRun run = CommandRun.of(arguments);

    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.err()).contains("is not a release");
  }

  private void goBack(int replica) throws IOException {
    NetworkFolder.deleteTree(data(replica, ""));
    Files.move(data(replica, Upgrade.KEPT), data(replica, ""));
    Files.delete(data(replica, ".json"));
  }

  private Path data(int replica, String suffix) {
    return scratch.resolve("all-%d/data/all-%d%s".formatted(replica, replica, suffix));
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> tree = Files.walk(scratch)) {
      return tree.filter(file -> !file.endsWith(".lock")).sorted().toList();
    }
  }
}
