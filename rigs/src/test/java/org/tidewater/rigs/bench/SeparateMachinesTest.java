package org.tidewater.rigs.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.local.PortLease;
import org.tidewater.server.config.Address;

/** Follows the manual, with three loopback addresses for machines. */
class SeparateMachinesTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  @TempDir Path folder;

  @Test
  void eachHostStartsFromItsOwnFilesAndBenchDrivesThem() throws IOException {
    Path net = folder.resolve("net");
    Path shape =
        Files.writeString(
            folder.resolve("ledgers.csv"),
            """
            name,kind,securities_parent,cash_parent
            csd,depository,,
            reserve,central-bank,,
            alder,institution,csd,reserve
            birch,institution,csd,reserve
            """);
    Path hosts =
        Files.writeString(
            folder.resolve("hosts.csv"),
            "Cores;Host;Memory_GB\n1;127.0.0.1;2\n1;127.0.0.2;2\n1;127.0.0.3;2\n");
    Path work = folder.resolve("work");
    assertThat(
            run(
                "workload",
                "tiny",
                work,
                "--network",
                shape,
                "--rate=5",
                "--seconds=1",
                "--seed=1"))
        .isZero();

    try (PortLease ports = new PortLease()) {
      ports.take(3);
      List<Address> driverPorts = List.of(ports.next(), ports.next());
      assertThat(
              run(
                  "provision",
                  "--network",
                  shape,
                  "--hosts-file",
                  hosts,
                  "--traffic",
                  work,
                  "--dir",
                  net,
                  "--first-port",
                  ports.next().port()))
          .isZero();
      for (String host : HOSTS) {
        copyListed(net, host);
      }
      try {
        for (String host : HOSTS) {
          assertThat(run("host", "start", host, "--dir", folder.resolve(host))).isZero();
        }
        assertThat(run("host", "start", "127.0.0.1", "--dir", net))
            .as("its ports are taken")
            .isOne();
        assertThat(run("bench", "--workload", work, "--running", net, "--out", work, "--warm-up=0"))
            .isZero();
        driveFromTwoMachines(net, driverPorts);
      } finally {
        HOSTS.forEach(host -> run("host", "stop", host, "--dir", folder.resolve(host)));
      }
    }
    assertThat(work.resolve("outcomes.csv")).content().contains("settled,settled");
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  private void driveFromTwoMachines(Path net, List<Address> driverPorts) throws IOException {
    Path work = Files.createDirectory(folder.resolve("shared"));
    Files.copy(net.resolve("ledgers.csv"), work.resolve("ledgers.csv"));
    Files.writeString(
        work.resolve("holdings.csv"),
        """
        ledger,account,asset,amount
        alder,own,US0378331005,10
        birch,own,JPY,10
        """);
    Files.writeString(
        work.resolve("trades.csv"),
        """
        id,seller_at_ms,buyer_at_ms,seller_ledger,seller_account,buyer_ledger,buyer_account,\
        isin,quantity,currency,amount,deadline_ms
        there,0,0,alder,own,birch,own,US0378331005,5,JPY,5,60000
        back,0,1200,birch,own,alder,own,US0378331005,1,JPY,1,60000
        hurried,0,700,alder,own,birch,own,US0378331005,1,JPY,1,3000
        """);
    List<String> addresses = driverPorts.stream().map(Address::toString).toList();
    List<CompletableFuture<Integer>> drivers =
        addresses.stream()
            .map(address ->
                CompletableFuture.supplyAsync(
                    () -> run("driver", "--running", net, "--listen", address),
                    Thread.ofPlatform().daemon()::start))
            .toList();
    for (Address address : driverPorts) {
      turnAwayAStranger(address);
    }

    assertThat(
            run(
                "bench",
                "--workload=" + work,
                "--running=" + net,
                "--out=" + work,
                "--drivers=" + String.join(",", addresses),
                "--warm-up=1",
                "--reads=10",
                "--every=1"))
        .isZero();

    assertThat(drivers).allSatisfy(exit -> assertThat(exit.join()).isZero());
    assertThat(work.resolve("outcomes.csv"))
        .content()
        .contains("there,settled,settled,", "back,settled,settled,")
        .containsPattern("hurried,refused,refused,[0-9]+,700\n");
  }

  /** Waits until the driver listens, and shows it no key. */
  private static void turnAwayAStranger(Address driver) throws IOException {
    for (int tries = 600; ; tries--) {
      try (Socket stranger = new Socket(driver.host(), driver.port())) {
        stranger.getOutputStream().write("hello, driver".getBytes(UTF_8));
        return;
      } catch (ConnectException e) {
        if (tries == 0) {
          throw e;
        }
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  private void copyListed(Path net, String host) throws IOException {
    for (String listed : Files.readAllLines(net.resolve("hosts/" + host + ".files"))) {
      try (Stream<Path> tree = Files.walk(net.resolve(listed))) {
        for (Path file : tree.filter(Files::isRegularFile).toList()) {
          Path copy = folder.resolve(host).resolve(net.relativize(file));
          Files.createDirectories(copy.getParent());
          Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }

  private static int run(Object... arguments) {
    return Tidewater.commandLine()
        .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
  }
}
