package org.tidewater.rigs.chaos;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLContext;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.harness.history.HistoryEntry.Door;
import org.tidewater.harness.history.HistoryEntry.Knocked;
import org.tidewater.harness.history.HistoryEntry.Response;
import org.tidewater.harness.history.Recorder;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.peer.Hello;

/** Tries each ledger's real token and certificate at every replica of this run's network. */
record AccessProbes(Topology topology, LocalNetwork network, Recorder recorder) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  void knock() throws IOException, InterruptedException {
    try (Connector connector = new Connector(1)) {
      JobGroup.forEach(topology.names(), ledger -> () -> knockAt(ledger, connector));
    }
  }

  /** Trusts one ledger's authority, and presents a node's certificate. */
  private static SSLContext tls(ClientProfile trusted, NodeProcess holder) throws IOException {
    Path home = holder.home();
    NodeConfig config = ConfigFiles.readNode(home.resolve(NetworkFolder.CONFIG));
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trusted.caFile().toFile())
            .keyManager(
                home.resolve(config.certificate()).toFile(),
                home.resolve(config.privateKey()).toFile());
    return ((JdkSslContext) builder.build()).context();
  }

  private void knockAt(LedgerName ledger, Connector connector)
      throws IOException, InterruptedException {
    List<NodeProcess> group = network.processesOf(ledger);
    for (LedgerName caller : topology.names()) {
      for (NodeProcess target : group) {
        int replica = target.plan().replica();
        Response api = atApi(connector, caller, ledger, replica);
        note(Door.API, caller, caller, target, api);
        // Never the target's own number, since a process does not dial itself.
        int other = (replica + 1) % group.size();
        NodeProcess holder = network.processesOf(caller).get(other);
        SSLContext tls = tls(network.profile(ledger), holder);
        note(Door.PEER, caller, caller, target, atPeerPort(tls, holder, target));
        if (!caller.equals(ledger)) {
          note(Door.PEER, caller, ledger, target, atPeerPort(tls, group.get(other), target));
        }
      }
    }
  }

  private Response atApi(Connector connector, LedgerName caller, LedgerName ledger, int replica)
      throws InterruptedException {
    ClientProfile right = network.profile(ledger);
    ClientProfile profile =
        new ClientProfile(
            right.ledger(), right.addresses(), right.caFile(), network.profile(caller).token());
    ClientOptions options = ClientOptions.DEFAULT.pinnedTo(replica).withTimeout(PATIENCE);
    try (LedgerClient client = connector.client(profile, options)) {
      client.balances(BalanceRequest.TOTALS).get();
      return Response.ADMITTED;
    } catch (ExecutionException e) {
      ApiError error = ApiException.errorOf(e);
      return error != null && error.code() == ErrorCode.UNAUTHENTICATED
          ? Response.REFUSED
          : Response.NO_ANSWER;
    }
  }

  /** Greets as a peer does. A replica answers one that it admits, and hangs up on any other. */
  private static Response atPeerPort(SSLContext tls, NodeProcess posingAs, NodeProcess target)
      throws IOException {
    LoopPlan loop = target.plan().loops().getFirst();
    byte[] greeting = greeting(posingAs, loop);
    try (Socket socket =
        tls.getSocketFactory().createSocket(loop.peer().host(), loop.peer().port())) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(Integer.BYTES + greeting.length)
                  .putInt(greeting.length)
                  .put(greeting)
                  .array());
      return socket.getInputStream().read() >= 0 ? Response.ADMITTED : Response.REFUSED;
    } catch (ConnectException | SocketTimeoutException e) {
      return Response.NO_ANSWER;
    } catch (IOException e) {
      return Response.REFUSED;
    }
  }

  /** Just what that process would say, so that only the certificate can give an impostor away. */
  private static byte[] greeting(NodeProcess from, LoopPlan to) throws IOException {
    NodeConfig config = ConfigFiles.readNode(from.home().resolve(NetworkFolder.CONFIG));
    LoopConfig loop = config.loops().getFirst();
    LedgerKeys keys = LedgerKeys.read(from.home().resolve(LedgerKeys.FILE));
    return new Hello(
            loop.host(), to.host(), FixedSettings.of(config, loop).digestFor(to.host(), keys))
        .encode();
  }

  private void note(
      Door door, LedgerName caller, LedgerName posingAs, NodeProcess target, Response response) {
    String ledger = target.ledgers().getFirst().value();
    recorder.add(
        new Knocked(
            door, caller.value(), posingAs.value(), ledger, target.plan().replica(), response));
  }
}
