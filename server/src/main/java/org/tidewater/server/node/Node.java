package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.tls.NodeTls;

/** Everything that one configuration file describes, running. */
public final class Node implements AutoCloseable {
  private final DataDirectory data;
  private final List<RunningHost> hosts = new ArrayList<>();

  private Node(DataDirectory data) {
    this.data = data;
  }

  /**
   * Recovers each host from its disk, and returns once all are listening.
   *
   * @param onHalt told that a disk failed or an invariant broke; it should end the process
   */
  public static Node start(Path configFile, Consumer<Throwable> onHalt) throws IOException {
    NodeConfig config = ConfigFiles.readNode(configFile);
    Path folder = Objects.requireNonNull(configFile.toAbsolutePath().getParent());
    CredentialList credentials = CredentialList.read(folder.resolve(config.credentials()));
    NodeTls tls = new NodeTls(config, folder);
    Node node = new Node(DataDirectory.lock(folder.resolve(config.dataDirectory())));
    try {
      for (LoopConfig loop : config.loops()) {
        FixedSettings fixed = FixedSettings.of(config, loop);
        fixed.checkAgainst(node.data.writeOnce(loop.host() + ".json", ConfigFiles.toJson(fixed)));
        node.hosts.add(new RunningHost(config, loop, tls, node.data.disk(loop.host()), onHalt));
      }
      for (RunningHost host : node.hosts) {
        host.serve(credentials);
      }
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (data) {
      for (RunningHost host : hosts) {
        host.close();
      }
    }
  }
}
