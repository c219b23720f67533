package org.tidewater.rigs.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.exercise.Exercise;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.harness.history.HistoryEntry.Clue;
import org.tidewater.harness.history.HistoryEntry.Searched;
import org.tidewater.harness.history.HistoryEntry.Source;
import org.tidewater.harness.history.Recorder;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.store.LogPage;

/**
 * Looks through all that each operator holds for every ledger's marker, name and internal hashes.
 */
record LeakSearch(
    Topology topology,
    LocalNetwork network,
    Exercise exercise,
    DiskCopies diskCopies,
    Recorder recorder) {
  private record Trace(Clue clue, LedgerName owner) {}

  /** Takes the metrics, and then stops the network so that its files stand still. */
  void run() throws IOException, InterruptedException {
    Map<NodeProcess, byte[]> metrics = new HashMap<>();
    for (NodeProcess process : network.processes()) {
      if (process.state() == LocalProcess.State.RUNNING) {
        metrics.put(process, metrics(network.profile(process.ledgers().getFirst()), process));
      }
    }
    network.stop();
    Map<Trace, String> words = new LinkedHashMap<>();
    for (LedgerName owner : topology.names()) {
      words.put(new Trace(Clue.MARKER, owner), exercise.marker(owner));
      words.put(new Trace(Clue.NAME, owner), owner.value());
      words.put(new Trace(Clue.TOKEN, owner), exercise.tokenWord(owner));
    }
    Map<Long, Trace> hashes = new HashMap<>();
    exercise
        .internalHashes()
        .forEach((owner, own) ->
            own.forEach(hash -> hashes.put(prefix(hash), new Trace(Clue.INTERNAL_HASH, owner))));
    JobGroup.forEach(topology.names(), ledger -> () -> search(ledger, metrics, words, hashes));
  }

  private void search(
      LedgerName ledger,
      Map<NodeProcess, byte[]> metrics,
      Map<Trace, String> words,
      Map<Long, Trace> hashes)
      throws IOException {
    for (Source source : Source.values()) {
      Set<Trace> found = new HashSet<>();
      Consumer<byte[]> look = bytes -> find(bytes, words, hashes, found);
      for (NodeProcess process : network.processesOf(ledger)) {
        switch (source) {
          case FILES -> {
            for (Path file : files(process)) {
              look.accept(
                  LogPage.searchable(String.valueOf(file.getFileName()), Files.readAllBytes(file)));
            }
          }
          case LOGS -> look.accept(Files.readAllBytes(process.log()));
          case METRICS -> look.accept(metrics.getOrDefault(process, new byte[0]));
        }
      }
      Stream.concat(words.keySet().stream(), hashes.values().stream().distinct())
          .map(trace ->
              new Searched(
                  ledger.value(),
                  source,
                  trace.clue(),
                  trace.owner().value(),
                  found.contains(trace)))
          .forEach(recorder::add);
    }
  }

  private static void find(
      byte[] bytes, Map<Trace, String> words, Map<Long, Trace> hashes, Set<Trace> found) {
    String text = new String(bytes, ISO_8859_1);
    words.keySet().stream().filter(trace -> text.contains(words.get(trace))).forEach(found::add);
    long window = 0;
    for (byte next : bytes) {
      window = window << Byte.SIZE | Byte.toUnsignedLong(next);
      Trace trace = hashes.get(window);
      if (trace != null) {
        found.add(trace);
      }
    }
  }

  /** Its keys and configuration, its disk, and each copy that was taken of that. */
  private List<Path> files(NodeProcess process) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path folder :
        Stream.concat(Stream.of(process.home()), diskCopies.copies(process).stream()).toList()) {
      try (Stream<Path> tree = Files.walk(folder)) {
        tree.filter(Files::isRegularFile).forEach(files::add);
      }
    }
    files.remove(process.log());
    return files;
  }

  private static byte[] metrics(ClientProfile profile, NodeProcess process) throws IOException {
    ClientOptions options = ClientOptions.DEFAULT.pinnedTo(process.plan().replica());
    try (Connector connector = new Connector(1)) {
      String page = connector.client(profile, options).metrics().join();
      if (page.isEmpty()) {
        throw new IOException(process + " gave no metrics");
      }
      return page.getBytes(UTF_8);
    }
  }

  /** The first eight bytes of a hash as it is stored and sent. */
  private static long prefix(HashLock hash) {
    ByteWriter out = new ByteWriter();
    hash.write(out);
    return ByteBuffer.wrap(out.toArray()).getLong();
  }
}
