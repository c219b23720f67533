package org.tidewater.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.BalancePage;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.rig.LocalNetwork;
import org.tidewater.protocol.value.LedgerName;

class UpAndDownTest {
  private static final LedgerName ALDER = new LedgerName("alder");

  @TempDir Path folder;

  @AfterEach
  void stop() {
    run("down");
  }

  @Test
  void aNetworkKeepsItsBooksAcrossAPowerCutAndAWipedDisk() throws IOException {
    Path shape =
        Files.writeString(
            folder.resolve("ledgers.csv"),
            """
            name,kind,securities_parent,cash_parent
            meridian,depository,,
            caldera,central-bank,,
            alder,institution,meridian,caldera
            """);
    assertThat(run("up", "--network", shape.toString())).isZero();
    assertThat(run("status")).isZero();
    List<BalancePage.Holding> funded = totals();
    assertThat(funded).extracting(BalancePage.Holding::balance).contains("20000", "2000000.00");
    assertThat(run("node", "--config", network() + "/nodes/alder-0/node.json"))
        .as("a second process on the same data")
        .isOne();

    assertThat(run("down")).isZero();
    assertThat(run("status")).isOne();
    assertThat(ProcessHandle.current().children()).isEmpty();
    try (LocalNetwork network = LocalNetwork.open(network())) {
      NetworkFolder.deleteTree(network.processesOf(ALDER).getFirst().dataDirectory());
    }

    assertThat(run("up", "--replicas", "5")).as("another shape in the same folder").isOne();
    assertThat(run("up")).isZero();
    assertThat(totals()).isEqualTo(funded);
  }

  @Test
  void aFolderWithOtherFilesIsLeftAlone() throws IOException {
    Path notes = Files.writeString(Files.createDirectory(network()).resolve("notes.txt"), "mine");

    assertThat(run("up")).isOne();

    try (Stream<Path> files = Files.list(network())) {
      assertThat(files).containsExactly(notes);
    }
  }

  private List<BalancePage.Holding> totals() throws IOException {
    try (Connector connector = new Connector(1)) {
      return connector
          .client(new NetworkFolder(network()).readProfile(ALDER))
          .balances(BalanceRequest.TOTALS)
          .join()
          .totals();
    }
  }

  private int run(String... arguments) {
    Stream<String> where =
        arguments[0].equals("node") ? Stream.of() : Stream.of("--dir", network().toString());
    return Tidewater.commandLine()
        .execute(Stream.concat(Stream.of(arguments), where).toArray(String[]::new));
  }

  private Path network() {
    return folder.resolve("a network");
  }
}
