package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.loop.EventLoop;

/** A node's connections to its peers with no ledger behind them, for a rig that plays its part. */
public record StandIn(Network network, DataDirectory data) implements AutoCloseable {
  /** It listens until the loop is closed. */
  public static StandIn listen(
      Path configFile,
      EventLoop loop,
      BiConsumer<HostId, byte[]> receiver,
      Consumer<Throwable> onHalt)
      throws IOException {
    NodeConfig config = ConfigFiles.readNode(configFile);
    NodeFiles files = NodeFiles.read(config, configFile);
    LoopConfig host = config.loops().getFirst();
    DataDirectory data = DataDirectory.lock(files.data());
    try {
      Connections connections = new Connections(files, data, host, loop, onHalt);
      connections.network().listen(host.peerListen(), receiver);
      return new StandIn(connections.network(), data);
    } catch (IOException | RuntimeException e) {
      data.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    data.close();
  }
}
