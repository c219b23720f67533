package org.tidewater.simulator.oracle;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tidewater.ledger.config.Role;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Promise 6: no packet, file or log line at a machine holds another ledger's marker, or the name of
 * a ledger that is not a neighbour. No hub holds a name from a card, or a common id.
 */
final class PrivacyJudge implements SimulatedMachine.Watcher {
  /** A shorter name would turn up by chance among hashes and checksums. */
  private static final int SHORTEST_NAME = 7;

  private final Map<SimulatedMachine, List<String>> forbidden = new LinkedHashMap<>();

  private final List<KeeperMachine> keepers;

  PrivacyJudge(Cluster cluster) {
    keepers = cluster.keepers();
    for (SimulatedMachine machine : cluster.machines()) {
      forbidden.put(machine, forbiddenAt(machine, cluster.layout()));
    }
  }

  private static List<String> forbiddenAt(SimulatedMachine machine, Layout layout) {
    List<String> allowed = new ArrayList<>();
    for (ReplicaConfig replica : machine.config().replicas()) {
      allowed.add(ClientHistory.marker(replica.name()));
      layout
          .config(replica.name())
          .neighbours()
          .forEach(neighbour -> allowed.add(neighbour.value()));
    }
    Predicate<String> isSecret = text -> allowed.stream().noneMatch(known -> known.contains(text));
    // A marker holds its ledger's name, so it is needed only where the name itself will not do.
    Stream<String> names =
        layout.topology().names().stream()
            .map(ledger ->
                ledger.value().length() >= SHORTEST_NAME && isSecret.test(ledger.value())
                    ? ledger.value()
                    : ClientHistory.marker(ledger))
            .filter(isSecret);
    boolean trades =
        machine.config().replicas().stream()
            .anyMatch(replica -> layout.config(replica.name()).role() == Role.INSTITUTION);
    return Stream.concat(names, trades ? Stream.of() : Stream.of(Introductions.MARKER)).toList();
  }

  @Override
  public void received(SimulatedMachine machine, HostId from, byte[] packet) {
    check(machine, "a packet", new String(packet, StandardCharsets.ISO_8859_1));
  }

  @Override
  public void logged(SimulatedMachine machine, String line) {
    check(machine, "a log line", line);
    if (line.contains(ClientHistory.MARKER_PREFIX)) {
      throw Promise.PRIVACY.broken(machine + " logged an account or a reference: " + line);
    }
  }

  void judgeDisks() {
    for (KeeperMachine keeper : keepers) {
      if (keeper
          .vault()
          .records()
          .map(record -> new String(record, StandardCharsets.ISO_8859_1))
          .anyMatch(text -> text.contains(ClientHistory.MARKER_PREFIX))) {
        throw Promise.PRIVACY.broken(keeper + " can read an account or a reference");
      }
    }
    for (SimulatedMachine machine : forbidden.keySet()) {
      machine.drive().contents().forEach((name, text) -> check(machine, "file " + name, text));
    }
  }

  private void check(SimulatedMachine machine, String where, String text) {
    for (String secret : forbidden.getOrDefault(machine, List.of())) {
      if (text.contains(secret)) {
        throw Promise.PRIVACY.broken(where + " at " + machine + " holds \"" + secret + "\"");
      }
    }
  }
}
