package org.tidewater.rigs.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.Cover;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.replay.DeskAfterLoss;
import org.tidewater.harness.replay.PreparedReplay;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * A third of the way through, destroys every machine of one ledger, and brings it back as the
 * runbook says to.
 */
final class Wipe implements Scenario {
  private static final long KEEPERS_LOSS_MILLIS = 10_000;

  /** As long as the longest attempt, with some slack. */
  private static final long CATCHING_UP_MILLIS = 15_000;

  private static final int STEPS_ARE_LEFT = 1;
  private static final Pattern RESUME =
      Pattern.compile("tidewater resume .* --postings-days N(.*)");
  private static final int POSTINGS_DAYS = 3653;

  private final LedgerName ledger;
  private final boolean withKeeper;
  private final boolean isCashRoot;
  private final Topology topology;
  private final long dueMillis;
  private @Nullable DeskAfterLoss desk;
  private @Nullable KeepersPast past;
  private volatile long mendedMillis;

  Wipe(Workload workload, LedgerName ledger, boolean withKeeper) {
    this.withKeeper = withKeeper;
    this.ledger = ledger;
    topology = workload.topology();
    isCashRoot = workload.topology().root(Tree.CASH).equals(ledger);
    dueMillis = workload.trades().stream().mapToLong(Trade::buyerAtMillis).max().orElse(0) / 3;
  }

  @Override
  public void prepare(PreparedReplay replay, LocalNetwork network) throws IOException {
    if (withKeeper) {
      desk = ((Replay) replay).expectLossAt(ledger);
      // All is to be lost, and a copy made at time zero would race with the first instructions.
      if (dueMillis <= KEEPERS_LOSS_MILLIS) {
        past = new KeepersPast(network, ledger);
      }
    }
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    Instant began = Instant.now();
    long lostMillis = withKeeper ? Math.min(KEEPERS_LOSS_MILLIS, dueMillis) : 0;
    var _ = replayEnded.await(dueMillis - lostMillis, TimeUnit.MILLISECONDS);
    if (withKeeper && past == null) {
      past = new KeepersPast(network, ledger);
    }
    if (replayEnded.await(lostMillis, TimeUnit.MILLISECONDS)) {
      throw new IOException("the run ended before " + ledger + " could be wiped");
    }
    String cover =
        requireNonNull(network.survey().ask(List.of(ledger)).get(ledger))
            .cover()
            .map(Cover::describe)
            .orElse("silent");
    Instant wiped = Instant.now();
    List<NodeProcess> lost = network.processesOf(ledger);
    LocalProcess.killAll(lost);
    for (NodeProcess process : lost) {
      NetworkFolder.deleteTree(process.home());
    }
    out.accept("  killed %s, which was %s, and deleted %s".formatted(ledger, cover, lost));
    if (past != null) {
      past.bringBack();
      out.accept("  its keeper has lost the last " + lostMillis / 1_000 + " s too");
    }
    try {
      recover(network, out);
    } finally {
      network.adoptSuccessors();
    }
    Duration outage = Duration.between(wiped, Instant.now());
    mendedMillis = Duration.between(began, Instant.now()).toMillis();
    if (desk != null) {
      claim(desk, began, network, replayEnded, out);
    }
    if (withKeeper || isCashRoot) {
      tidewater(network, out, "clear-alarms");
    }
    replayEnded.await();
    network.awaitCovered();
    tidewater(network, out, "next-step");
    return String.format(
        Locale.ROOT,
        "wiped %s at %d s, and it served again %.1f s later",
        ledger,
        dueMillis / 1_000,
        outage.toMillis() / 1e3);
  }

  private void claim(
      DeskAfterLoss desk,
      Instant began,
      LocalNetwork network,
      CountDownLatch replayEnded,
      Consumer<String> out)
      throws IOException, InterruptedException {
    out.accept("  sent " + desk.sendAllAgain() + " old requests again, and each got books_lost");
    Path profile = network.folder().path().resolve("after-loss.json");
    tidewater(network, out, "new-profile", "--out", profile.toString());
    try (Connector connector = new Connector(1)) {
      out.accept("  " + desk.claim(connector.client(ClientProfile.read(profile), Bench.PATIENT)));
      mendedMillis = Duration.between(began, Instant.now()).toMillis();
      replayEnded.await();
      out.accept(
          "  booked %d lost trades between its own accounts again, as moves"
              .formatted(desk.awaitBookedAgain()));
    }
    tidewater(network, out, "suspense", "list");
  }

  private void recover(LocalNetwork network, Consumer<String> out) throws IOException {
    if (withKeeper) {
      List<String> command =
          new ArrayList<>(List.of("recover", "--accept-local-loss", "--rebuild"));
      if (topology.names(LedgerKind.INSTITUTION).contains(ledger)) {
        command.addAll(List.of("--funds", Long.toString(funds())));
      }
      String said = tidewater(network, out, command.toArray(String[]::new));
      if (!said.contains(ledger + " is rebuilt")) {
        throw new IOException(
            ledger + " lost nothing that a neighbour had seen, so no rebuild was tried");
      }
    } else if (isCashRoot) {
      tidewater(network, out, "recover", "--accept-local-loss");
    } else {
      tidewater(network, out, "recover");
    }
    if (withKeeper || isCashRoot) {
      resume(network, out);
    }
  }

  /** Only as next-step says, so the run fails if a loss has left the ledger open. */
  private void resume(LocalNetwork network, Consumer<String> out) throws IOException {
    String said = execute(network, out, STEPS_ARE_LEFT, "next-step");
    Matcher command = RESUME.matcher(said);
    if (!said.startsWith("Next: " + ledger + " is drained") || !command.find()) {
      throw new IOException(ledger + " did not come back drained from its loss");
    }
    String resume = "resume --postings-days " + POSTINGS_DAYS + command.group(1);
    tidewater(network, out, resume.split(" ", -1));
  }

  private long funds() {
    return Stream.of(Tree.values())
        .flatMap(tree -> topology.children(ledger, tree).stream())
        .distinct()
        .count();
  }

  private String tidewater(LocalNetwork network, Consumer<String> out, String... command)
      throws IOException {
    return execute(network, out, 0, command);
  }

  /** Returns what the command printed. */
  private String execute(
      LocalNetwork network, Consumer<String> out, int wantedStatus, String... command)
      throws IOException {
    List<String> words = new ArrayList<>(List.of(command));
    words.addAll(List.of("--ledger", ledger.value(), "--dir", network.folder().path().toString()));
    out.accept("  tidewater " + String.join(" ", words));
    StringWriter said = new StringWriter();
    int status =
        Tidewater.commandLine()
            .setOut(new PrintWriter(said))
            .setErr(new PrintWriter(said))
            .execute(words.toArray(String[]::new));
    said.toString().lines().forEach(line -> out.accept("    " + line));
    if (status != wantedStatus) {
      throw new IOException(
          ledger + " did not come back: '" + command[0] + "' exited with " + status);
    }
    return said.toString();
  }

  @Override
  public boolean excusesLateness(long toldMillis) {
    return toldMillis >= dueMillis && toldMillis <= mendedMillis + CATCHING_UP_MILLIS;
  }
}
