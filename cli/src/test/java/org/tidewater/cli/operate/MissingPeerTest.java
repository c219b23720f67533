package org.tidewater.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.HARBOR;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.ApiException;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;

/** A site is lost with the keeper in it, and then a second replica restarts. */
@Timeout(300)
class MissingPeerTest {
  private static final String VOUCH = "vouch --ledger harbor --replica 1 --disk-is-current";

  @Test
  void whateverTheOperatorAsksNamesTheCauseAndTheCommand(@TempDir Path folder) throws Exception {
    try (LiveNetwork live = LiveNetwork.start(folder.resolve("network"));
        Connector connector = new Connector(1)) {
      List<NodeProcess> replicas = live.network().processesOf(HARBOR);
      LocalProcess.killAll(live.network().keepers());
      replicas.get(0).kill();
      replicas.get(1).kill();
      replicas.get(1).start();

      LiveNetwork.await("its log names the command", () -> logOf(replicas.get(1)).contains(VOUCH));
      assertThat(health(live, connector, 1)).contains("has restarted", VOUCH);
      LiveNetwork.await(
          "the survivor misses its leader", () -> health(live, connector, 2).contains("vouch"));
      assertThat(live.fail("condition --ledger harbor --replica 1")).contains(VOUCH);
      assertThat(live.fail("condition --ledger harbor --replica 2 --timeout 6"))
          .contains("no leader", "vouch --ledger harbor --replica N");
      assertThat(status(live)).contains("replica 1 has restarted", VOUCH);

      live.succeed(VOUCH);
      LiveNetwork.await("it has a leader", () -> !health(live, connector, 2).contains("vouch"));
    }
  }

  private static String status(LiveNetwork live) {
    PrintStream usual = System.out;
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      live.fail("status --dir " + live.network().folder().path());
    } finally {
      System.setOut(usual);
    }
    return printed.toString(UTF_8);
  }

  /** Empty if all is well. */
  private static String health(LiveNetwork live, Connector connector, int replica) {
    ClientOptions usual = ClientOptions.DEFAULT;
    return connector
        .client(
            live.network().profile(HARBOR),
            new ClientOptions(usual.timeout(), usual.silence(), false, OptionalInt.of(replica)))
        .ready()
        .handle((_, failure) -> failure == null ? "" : ApiException.errorOf(failure).message())
        .join();
  }

  private static String logOf(NodeProcess process) {
    try {
      return Files.readString(process.log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
