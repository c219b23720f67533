package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.server.memory.MemoryBudget;

@Timeout(120)
class SlowDownloadTest {
  private static final AccountPath MAIN = new AccountPath("main");

  @Test
  void aLedgerOverHalfFullIsFrozenForOneDownloadAtATime(@TempDir Path folder) throws Exception {
    try (ApiRig rig = new ApiRig(folder, Limits.DEFAULT.withMemoryAtLeast(2))) {
      fillWithMoreHistoryThanASocketHolds(rig);
      try (Socket unread =
          rig.open(
              "GET /v1/ledgers/csd/audit HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(ApiRig.OPERATOR))) {
        assertThat(new String(unread.getInputStream().readNBytes(12), UTF_8)).endsWith("200");

        assertThat(status(rig, "audit")).isEqualTo(429);
        assertThat(status(rig, "statement?asset=GB0002634946")).isEqualTo(200);
      }
      while (status(rig, "audit") != 200) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void andIsBrokenOffWhenTheReplicaTakesACopy(@TempDir Path folder) throws Exception {
    try (ApiRig rig = new ApiRig(folder, Limits.DEFAULT.withMemoryAtLeast(2))) {
      fillWithMoreHistoryThanASocketHolds(rig);
      try (Socket unread =
          rig.open(
              "GET /v1/ledgers/csd/audit HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(ApiRig.OPERATOR))) {
        assertThat(new String(unread.getInputStream().readNBytes(12), UTF_8)).endsWith("200");

        rig.replicas.forEach(replica -> replica.copying.set(true));

        // An unread download ends by itself only after a minute.
        long untilNanos = System.nanoTime() + Duration.ofSeconds(45).toNanos();
        while (status(rig, "audit") != 200) {
          assertThat(System.nanoTime()).isLessThan(untilNanos);
          Thread.sleep(10);
        }
      }
    }
  }

  @Test
  void soIsAFileWhenTheHeapCannotHoldItBesideACopy(@TempDir Path folder) throws Exception {
    try (ApiRig rig = new ApiRig(folder, Limits.DEFAULT);
        Socket unfinished =
            rig.open(
                """
                POST /v1/ledgers/csd/files HTTP/1.1\r
                Authorization: Bearer %s\r
                Expect: 100-continue\r
                Content-Length: 1000\r
                \r
                """
                    .formatted(ApiRig.DESK))) {
      // An unfinished file ends by itself only after two minutes.
      unfinished.setSoTimeout(45_000);
      assertThat(new String(unfinished.getInputStream().readNBytes(12), UTF_8)).endsWith("100");

      noteCopyOf(Runtime.getRuntime().maxMemory());

      assertThat(new String(unfinished.getInputStream().readAllBytes(), UTF_8))
          .doesNotContain("HTTP");
    } finally {
      noteCopyOf(0);
    }
  }

  private static void noteCopyOf(long bytes) {
    var _ = MemoryBudget.OWN.noteUse(new LedgerName("neighbour"), bytes, true);
  }

  private static void fillWithMoreHistoryThanASocketHolds(ApiRig rig) {
    Order issue = new Order.Issue(MAIN, new Leg(Asset.of(ApiRig.ISIN), new Amount(1)));
    synchronized (rig.csd) {
      rig.csd.apply(0, new Command.Open(MAIN));
      for (int i = 0; i < 140_000; i++) {
        Reference reference = new Reference("r".repeat(120) + i);
        rig.csd.apply(0, new Command.Instruct(new ClientId("desk"), reference, issue, null));
      }
      for (int i = 0; rig.csd.usedBytes() < 1_600_000; i++) {
        rig.csd.apply(0, new Command.Open(new AccountPath("spare-" + i)));
      }
    }
  }

  private static int status(ApiRig rig, String path) throws Exception {
    return rig.send(ApiRig.OPERATOR, "GET", path, "").statusCode();
  }
}
