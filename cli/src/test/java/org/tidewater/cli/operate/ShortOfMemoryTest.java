package org.tidewater.cli.operate;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Packed ledgers have no memory limits, and are refused work before their process runs out. */
@Timeout(300)
class ShortOfMemoryTest {
  private static final Asset EURO = Asset.of("EUR");

  @TempDir Path folder;
  private final Connector connector = new Connector(1);
  private final Instant deadline = Instant.now().plus(Duration.ofDays(1));
  private final List<Socket> sockets = new ArrayList<>();
  private LocalNetwork network;

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    connector.close();
    network.close();
  }

  @Test
  void blocksAreRefusedBeforeTheyFillTheHeapAndTakenAgainOnceSomeEnd() throws Exception {
    LedgerClient alder = start("-Xmx128m");
    List<String> accounts = IntStream.range(0, 1_000).mapToObj(n -> "fund/a" + n).toList();
    alder.open(accounts).join().forEach(ItemResult::orThrow);
    Map<String, Long> shares = accounts.stream().collect(toMap(account -> account, _ -> 1L));

    int taken = 0;
    while (isTaken(alder, block("b" + taken, shares))) {
      // What they count would be twice the heap.
      assertThat(++taken).isLessThan(1_600);
    }

    assertThat(taken).isGreaterThan(100);
    assertThat(isTaken(alder, block("b0", shares))).as("a repeat").isTrue();
    assertAnotherLedgerTakesWork();
    IntStream.range(50, taken).forEach(n -> alder.cancel("b" + n).join());
    Polling.KEEN.await(
        () -> isTaken(alder, block("later", shares)) ? Optional.empty() : Optional.of("room"));
    network.checkNoneCrashed();
  }

  @Test
  void aMillionFinishedInstructionsDoNotFillTheDirectMemory() throws Exception {
    LedgerClient alder = start("-XX:MaxDirectMemorySize=48m");
    alder.open("main").join();

    for (int batch = 0; batch < 1_000; batch++) {
      assertThat(alder.offer(receipts(batch)).join()).noneMatch(ShortOfMemoryTest::isForMemory);
    }

    assertAnotherLedgerTakesWork();
    network.checkNoneCrashed();
  }

  @Test
  void withTooLittleForItsConnectionsAProcessWarnsAndClosesSomeAndGoesOn() throws Exception {
    LedgerClient alder = start("-XX:MaxDirectMemorySize=5m");
    alder.open("main").join();
    assertThat(network.processes().getFirst().log())
        .content()
        .contains("has 5 MiB of direct memory", "-XX:MaxDirectMemorySize=48m");

    List<String> acknowledged = new ArrayList<>();
    boolean refused = false;
    for (int batch = 0; batch < 20 && !refused && !hasHalted(); batch++) {
      List<InstructionRequest> receipts = receipts(batch);
      var answer = alder.offer(receipts);
      Polling.KEEN.await(
          () -> answer.isDone() || hasHalted() ? Optional.empty() : Optional.of("an answer"));
      if (answer.state() == Future.State.SUCCESS) {
        refused = answer.resultNow().stream().anyMatch(ShortOfMemoryTest::isForMemory);
        IntStream.range(0, receipts.size())
            .filter(item -> answer.resultNow().get(item).error() == null)
            .forEach(item -> acknowledged.add(receipts.get(item).reference()));
      }
    }

    holdMoreBuffersThanThereIsRoomFor();
    assertThat(sockets).anyMatch(ShortOfMemoryTest::wasClosed);
    assertAnotherLedgerTakesWork();
    network.checkNoneCrashed();

    network.processes().forEach(NodeProcess::kill);
    startWith("-XX:MaxDirectMemorySize=48m");
    assertThat(acknowledged).isNotEmpty();
    acknowledged.stream()
        .gather(Gatherers.windowFixed(100))
        .forEach(
            some -> some.stream().map(alder::lookUp).toList().forEach(CompletableFuture::join));
  }

  /** Each connection sends all but the last byte of a TLS record, which waits in a buffer. */
  private void holdMoreBuffersThanThereIsRoomFor() throws IOException {
    byte[] unfinished = Arrays.copyOf(new byte[] {0x16, 3, 3, 0x40, 0}, 5 + 0x4000 - 1);
    for (String address : network.profile(new LedgerName("alder")).addresses()) {
      URI replica = URI.create("https://" + address);
      for (int count = 0; count < 500; count++) {
        try {
          sockets.add(new Socket(replica.getHost(), replica.getPort()));
          sockets.getLast().getOutputStream().write(unfinished);
        } catch (SocketException _) {
          // The replica has closed it.
        }
      }
    }
  }

  private static boolean wasClosed(Socket socket) {
    try {
      socket.setSoTimeout(1);
      var _ = socket.getInputStream().readAllBytes();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private boolean hasHalted() {
    return !halted().isEmpty();
  }

  private List<NodeProcess> halted() {
    return network.processes().stream()
        .filter(process -> process.state() == LocalProcess.State.CRASHED)
        .toList();
  }

  private static List<InstructionRequest> receipts(int batch) {
    Instant soon = Instant.now().plusSeconds(9);
    return IntStream.range(0, 1_000)
        .mapToObj(n -> InstructionRequest.receive("r" + batch + "-" + n, soon).leg(EURO, 1, "main"))
        .map(receipt -> receipt.hold(true).build())
        .toList();
  }

  private void assertAnotherLedgerTakesWork() throws IOException {
    LedgerClient birch = connector.client(network.profile(new LedgerName("birch")));
    birch.open(List.of("own")).join().forEach(ItemResult::orThrow);
    assertThat(isTaken(birch, block("own", Map.of("own", 1L)))).isTrue();
  }

  private LedgerClient start(String option) throws IOException, InterruptedException {
    Topology shape = Networks.tiny();
    network =
        LocalNetwork.create(
            folder, shape, Packing.toFit(shape, 3, 1, Traffic.even(shape)), Settings.DEFAULT);
    startWith(option);
    return connector.client(network.profile(new LedgerName("alder")));
  }

  private void startWith(String option) throws IOException, InterruptedException {
    for (NodeProcess process : network.processes()) {
      Path options = process.home().resolve(NetworkFolder.JVM_OPTIONS);
      Files.writeString(options, "-Xms64m\n-Xmn32m\n" + option + "\n", StandardOpenOption.APPEND);
    }
    network.startAndAwait(_ -> {});
  }

  private InstructionRequest block(String reference, Map<String, Long> shares) {
    return InstructionRequest.receive(reference, deadline).block(EURO, shares).hold(true).build();
  }

  private static boolean isTaken(LedgerClient client, InstructionRequest instruction) {
    ItemResult<?> result = client.offer(List.of(instruction)).join().getFirst();
    return !isForMemory(result) && result.orThrow() != null;
  }

  private static boolean isForMemory(ItemResult<?> result) {
    ApiError error = result.error();
    return error != null
        && error.code() == ErrorCode.OVERLOADED
        && error.message().contains("memory");
  }
}
