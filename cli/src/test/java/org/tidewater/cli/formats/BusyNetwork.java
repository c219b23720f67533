package org.tidewater.cli.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.upgrade.LogEnds;
import org.tidewater.server.upgrade.Upgrade;

/** The three hosts of the sample {@code busy}, on real files and a clock that a test moves. */
final class BusyNetwork implements Clock, AutoCloseable {
  static final List<String> LEDGERS =
      List.of("meridian", "caldera", "harbor", "cove", "slate", "alder", "birch", "ash");

  /** Just after the sample's last entry. */
  static final long STOPPED_MILLIS = Instant.parse("2027-01-05T10:00:34Z").toEpochMilli();

  /** Stands in for release 0.1.0, with what its jar wrote. */
  static final Upgrade.Replayer FIRST_RELEASE = replayerOf("");

  /** Replays data that has only been made to look old, by {@link #age}. */
  static final Upgrade.Replayer THIS_RELEASE =
      (configFiles, out) -> {
        LogEnds.main(
            Stream.concat(Stream.of(out), configFiles.stream())
                .map(Path::toString)
                .toArray(String[]::new));
        return Set.of();
      };

  static final String FIRST_SEGMENT = "wal-0000000000000001";

  private static final int STEP_MILLIS = 10;

  private final Map<HostId, Host> hosts = new LinkedHashMap<>();
  private final List<DataDirectory> directories = new ArrayList<>();
  private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
  private final Set<HostId> cutOff = new HashSet<>();
  private long elapsedMillis;
  private long startMillis;

  BusyNetwork(List<Path> configFiles, long startMillis) throws IOException {
    this.startMillis = startMillis;
    for (Path file : configFiles) {
      HostConfig config = Samples.config(file.getParent());
      HostId id = config.id();
      directories.add(DataDirectory.lock(file.resolveSibling("data")));
      Ports ports =
          new Ports(
              this,
              (to, packet) -> inputs.add(() -> deliver(id, to, packet)),
              directories.getLast().disk(id),
              purpose -> new SplittableRandom((id + purpose + startMillis).hashCode()),
              (work, completion) -> inputs.addAll(List.of(work, completion)),
              Samples.STRICT);
      hosts.put(id, Host.open(config, ports));
    }
  }

  /** Stands in for a release, given its folder of samples. */
  static Upgrade.Replayer replayerOf(String release) {
    return (_, out) -> {
      for (String ledger : LEDGERS) {
        Files.copy(
            Samples.file(release + "busy/" + ledger + "/log-end.twb"),
            out.resolve(ledger + ".twb"));
      }
      return Set.of();
    };
  }

  static List<Path> layOut(Path folder) throws IOException {
    return layOut(folder, "");
  }

  /** Writes each process's folder, with files that stand for its old data. */
  static List<Path> layOut(Path folder, String release) throws IOException {
    String first = Files.readString(Samples.file(release + "busy/node.json"));
    List<Path> configFiles = new ArrayList<>();
    for (String host : List.of("all-0", "all-1", "all-2")) {
      Path data = Files.createDirectories(folder.resolve(host + "/data/" + host));
      Files.writeString(data.resolve("old"), host);
      Files.copy(Samples.file("alder/data/alder-1/" + FIRST_SEGMENT), data.resolve(FIRST_SEGMENT));
      configFiles.add(
          Files.writeString(
              folder.resolve(host + "/node.json"),
              first.replace("\"host\" : \"all-0\"", "\"host\" : \"" + host + "\"")));
    }
    return configFiles;
  }

  /** Removes every trace of an upgrade and of the rules, so that the data needs another. */
  static void age(List<Path> configFiles) throws IOException {
    for (Path config : configFiles) {
      try (Stream<Path> tree = Files.walk(config.resolveSibling("data"))) {
        for (Path file : tree.toList()) {
          if (file.getFileName().toString().matches(".*(\\.json|\\.before-.*|\\.upgrade-.*)")) {
            Folders.deleteIfExists(file);
          }
        }
      }
    }
  }

  private void deliver(HostId from, HostId to, byte[] packet) {
    if (hosts.containsKey(to) && !cutOff.contains(from) && !cutOff.contains(to)) {
      hosts.get(to).receive(from, packet);
    }
  }

  void cutOff(Replica replica) {
    cutOff.add(List.copyOf(hosts.keySet()).get(replica.status().replica()));
  }

  List<Replica> replicas(String ledger) {
    return hosts.values().stream()
        .map(host -> requireNonNull(host.replica(new LedgerName(ledger))))
        .toList();
  }

  Replica leader(String ledger) {
    runUntil(() -> replicas(ledger).stream().anyMatch(replica -> replica.status().isLeader()));
    return replicas(ledger).stream().filter(each -> each.status().isLeader()).findFirst().get();
  }

  LedgerReader books(String ledger) {
    return leader(ledger).inspect();
  }

  Result submit(String ledger, Command.Request request) {
    return submit(ledger, List.of(request)).getFirst();
  }

  List<Result> submit(String ledger, List<Command.Request> requests) {
    List<Answer<List<Result>>> answers = new ArrayList<>();
    leader(ledger).submit(requests, answers::add);
    runUntil(() -> !answers.isEmpty());
    assertThat(answers.getFirst()).isInstanceOf(Answer.Ok.class);
    return ((Answer.Ok<List<Result>>) answers.getFirst()).value();
  }

  void run(long millis) {
    long endMillis = elapsedMillis + millis;
    runUntil(() -> elapsedMillis >= endMillis);
  }

  /** Moves every wall clock on, to spare the turns of a wait in which nothing happens. */
  void skip(long millis) {
    startMillis += millis;
  }

  private void runUntil(BooleanSupplier condition) {
    for (long endMillis = elapsedMillis + 60_000; !condition.getAsBoolean(); ) {
      assertThat(elapsedMillis).as("the time waited").isLessThan(endMillis);
      elapsedMillis += STEP_MILLIS;
      for (int left = inputs.size(); left > 0; left--) {
        inputs.remove().run();
      }
      hosts.values().forEach(Host::turn);
    }
  }

  @Override
  public long monotonicMillis() {
    return elapsedMillis;
  }

  /** So that a skip counts as a suspension, and is believed. */
  @Override
  public long uptimeMillis() {
    return wallMillis();
  }

  @Override
  public long wallMillis() {
    return startMillis + elapsedMillis;
  }

  @Override
  public void close() throws IOException {
    for (Host host : hosts.values()) {
      host.close();
    }
    for (DataDirectory data : directories) {
      data.close();
    }
  }
}
