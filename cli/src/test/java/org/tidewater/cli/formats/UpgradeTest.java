package org.tidewater.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.formats.BusyNetwork.FIRST_RELEASE;
import static org.tidewater.cli.formats.BusyNetwork.STOPPED_MILLIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.Replica;
import org.tidewater.server.upgrade.LogEnds;
import org.tidewater.server.upgrade.Upgrade;

/** The upgrade itself. {@code .ci/check-upgrade} tries it with the real earlier release. */
class UpgradeTest {
  private static final Upgrade.Replayer THIS_RELEASE =
      (configFiles, out) ->
          LogEnds.main(
              Stream.concat(Stream.of(out), configFiles.stream())
                  .map(Path::toString)
                  .toArray(String[]::new));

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
    for (int replica = 0; replica < 3; replica++) {
      NetworkFolder.deleteTree(data(replica, Upgrade.KEPT));
      Files.delete(data(replica, ".json"));
    }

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
    String first = Files.readString(Samples.file("alder/node.json"));
    String own = Samples.config(Samples.file("alder")).id().value();
    List<Path> alder = new ArrayList<>();
    for (String heap : List.of("1g", "396m", "2097152k")) {
      String host = "alder-" + alder.size();
      Path home = scratch.resolve(host);
      Files.createDirectories(home.resolve("data/" + host));
      Files.writeString(home.resolve("jvm.options"), "-Xms32m\n-Xmx" + heap + "\n");
      alder.add(
          Files.writeString(
              home.resolve("node.json"),
              first.replace("\"host\" : \"" + own, "\"host\" : \"" + host)));
    }

    Upgrade.run(
        alder, (_, out) -> Files.copy(Samples.file("alder/log-end.twb"), out.resolve("alder.twb")));

    for (Path config : alder) {
      assertThat(Samples.recover(config.getParent()).limits().memoryMib()).isEqualTo(132);
    }
  }

  @Test
  void itKeepsTheOldDataAndDoesNothingASecondTime() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);

    assertThat(data(1, Upgrade.KEPT).resolve("old")).hasContent("all-1");
    assertThat(Upgrade.isNeeded(configFiles.get(1))).isFalse();
    assertThat(Upgrade.run(configFiles, NOT_NEEDED)).isFalse();
  }

  @Test
  void oneThatWasCutShortAmongItsRenamesIsFinished() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    for (int replica : List.of(1, 2)) {
      Files.move(data(replica, ""), data(replica, ".upgrading"));
      Files.move(data(replica, ".json"), data(replica, ".json.upgrading"));
    }
    Files.move(data(2, Upgrade.KEPT), data(2, ""));

    assertThat(Upgrade.run(configFiles, NOT_NEEDED)).isTrue();

    for (int replica = 0; replica < 3; replica++) {
      assertThat(data(replica, "").resolve("snapshot-alder")).exists();
      assertThat(data(replica, Upgrade.KEPT).resolve("old")).exists();
      assertThat(data(replica, ".json")).exists();
    }
  }

  @Test
  void aFailureChangesNothing() throws Exception {
    List<Path> before = files();
    Upgrade.Replayer damaging =
        (files, out) -> {
          FIRST_RELEASE.saveLogEnds(files, out);
          Files.writeString(out.resolve("birch.twb"), "TWBK");
        };

    assertThatThrownBy(() -> Upgrade.run(configFiles, damaging)).hasMessageContaining("cut short");

    assertThat(files()).isEqualTo(before);
  }

  @Test
  void itNeedsEveryReplicaAndTheDataOfAMajority() throws Exception {
    assertThatThrownBy(() -> Upgrade.run(configFiles.subList(0, 2), FIRST_RELEASE))
        .hasMessageContaining("add the node.json of all-2");
    NetworkFolder.deleteTree(data(0, ""));
    NetworkFolder.deleteTree(data(1, ""));
    assertThatThrownBy(() -> Upgrade.run(configFiles, FIRST_RELEASE))
        .hasMessageContaining("only 1 of the 3 replicas");
  }

  @Test
  void aStaleReplicaDoesNotTakeTheOthersBack() throws Exception {
    Upgrade.run(configFiles, FIRST_RELEASE);
    Files.delete(data(2, ".json"));

    assertThatThrownBy(() -> Upgrade.run(configFiles, FIRST_RELEASE))
        .hasMessageContaining("is on this release already");
  }

  @Test
  void whatIsNotAReleaseIsRefused() throws IOException {
    List<String> arguments = new ArrayList<>(List.of("upgrade", "--from=" + scratch));
    configFiles.forEach(file -> arguments.add("--config=" + file));

    CommandRun run = CommandRun.of(arguments);

    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.err()).contains("is not a release");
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
