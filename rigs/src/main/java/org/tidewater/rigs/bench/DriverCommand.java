package org.tidewater.rigs.bench;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.harness.drivers.Driver;
import org.tidewater.network.client.Clients;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.server.config.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater driver}. */
@Command(
    name = "driver",
    description = "Sends its share of the instructions for one 'bench --drivers', and exits.")
public final class DriverCommand extends Subcommand {
  @Option(
      names = "--running",
      paramLabel = "DIR",
      required = true,
      description = "Holds a provisioned network's ledgers.csv, clients/ and drivers/.")
  Path running = Path.of("");

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Where bench will reach it.")
  String listen = "";

  @Override
  public Integer call() throws IOException {
    NetworkFolder folder = new NetworkFolder(running);
    var profiles = folder.readProfiles(TopologyFile.read(folder.topologyFile()).names());
    try (Connector connector = Bench.newConnector(Bench.LOOPS_ON_OWN_MACHINE);
        Clients clients = Bench.newClients(connector, profiles);
        Driver driver = awaitLead(new DriverTls(folder), clients)) {
      driver.serve();
    }
    out().println("The run has ended; bench has its results.");
    return 0;
  }

  private Driver awaitLead(DriverTls tls, Clients clients) throws IOException {
    try (ServerSocket door = tls.listen(Address.parse(listen))) {
      out().println("Waiting for bench on " + listen);
      while (true) {
        Socket socket = door.accept();
        try {
          return new Driver(socket, clients, out()::println);
        } catch (IOException e) {
          out().println("Turned away " + socket.getInetAddress() + ": " + e.getMessage());
        }
      }
    }
  }
}
