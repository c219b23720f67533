package org.tidewater.cli.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.network.client.Introductions;
import picocli.CommandLine.Command;

/** {@code tidewater demo}. */
@Command(
    name = "demo",
    description = "Settles trades on a small real network, killing a leader in the middle of one.")
public final class DemoCommand implements Callable<Integer> {

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("tidewater-demo-");
    Narrator narrator = new Narrator(System.out);
    Packing packing = Packing.unpacked(DemoNetwork.TOPOLOGY, 3);
    try (LocalNetwork network =
            LocalNetwork.create(directory, DemoNetwork.TOPOLOGY, packing, Settings.DEFAULT);
        Connector connector = new Connector(1)) {
      narrator.chapter("Starting " + network.plan().describe());
      DemoNetwork.DIAGRAM.lines().forEach(narrator::say);
      network.startAndAwait(narrator::say);
      narrator.chapter("Issuing shares and cash at the roots, and paying them down");
      network.fund(DemoNetwork.HOLDINGS, narrator::say);
      narrator.say("alder and birch add each other's cards, once, so that they can trade by name.");
      Introductions.exchange(Introductions.traders(DemoNetwork.TOPOLOGY), network::profile);
      Callers callers = new Callers(network, connector);
      new DemoTrades(network, callers, narrator).tell();
      new Viewpoints(network, callers, narrator).tell();
      network.checkNoneCrashed();
    } catch (IOException | RuntimeException e) {
      System.err.println("The nodes' logs and data are kept in " + directory);
      throw e;
    }
    new NetworkFolder(directory).delete();
    System.out.println("\nDemo passed: " + narrator.checks() + " checks held. All is stopped.");
    return 0;
  }
}
