package org.tidewater.cli.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.rig.LocalNetwork;
import org.tidewater.cli.rig.NodeProcess;
import org.tidewater.cli.rig.Switchboard;
import org.tidewater.harness.exercise.Crew;
import org.tidewater.harness.history.Entry.Crashed;
import org.tidewater.harness.history.Recorder;
import org.tidewater.harness.topology.Member;
import org.tidewater.harness.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** Does each kind of fault to real processes, and says how to undo it. */
record Saboteur(
    Topology topology,
    LocalNetwork network,
    Switchboard switchboard,
    Attic attic,
    Recorder recorder) {
  /** How much work a disk that is copied just for the purpose then misses. */
  private static final Duration AGEING = Duration.ofSeconds(2);

  /** Threads take a moment to stop after the signal is sent. */
  private static final Duration STOPPING = Duration.ofMillis(50);

  record Harm(List<NodeProcess> victims, boolean restarts, Crew.Job undo) {}

  Harm inflict(FaultKind kind, LedgerName ledger, SplittableRandom random)
      throws IOException, InterruptedException {
    List<NodeProcess> group = new ArrayList<>(network.processesOf(ledger));
    Collections.shuffle(group, random);
    if (random.nextInt(3) > 0) {
      network.leader(ledger).ifPresent(leader -> Collections.swap(group, 0, group.indexOf(leader)));
    }
    List<NodeProcess> one = group.subList(0, 1);
    List<NodeProcess> minority = group.subList(0, random.nextInt(group.size() / 2) + 1);
    return switch (kind) {
      case KILL, RESTART -> kill(minority);
      case KILL_MAJORITY -> kill(group.subList(0, group.size() / 2 + 1));
      case PAUSE -> pause(minority);
      case PAUSE_LEDGER -> pause(group);
      case WIPE_DISK -> wipe(one);
      case POWER_CUT_EMPTY_DISK -> wipe(group);
      case ROLL_BACK_DISK -> rollBack(one);
      case POWER_CUT_OLD_DISK -> rollBack(group);
      case ISOLATE_REPLICA -> cut(minority, network.processes(), false, random);
      case ONE_WAY -> cut(minority, network.processes(), true, random);
      case ISOLATE_LEDGER -> cut(group, network.processes(), false, random);
      case CUT_PARENT_LINK, CUT_ROOTS_LINK ->
          cut(group, network.processesOf(above(ledger, random)), random.nextBoolean(), random);
    };
  }

  void noteIfCrashed(NodeProcess process) throws IOException {
    if (process.state() == NodeProcess.State.CRASHED) {
      List<String> log = Files.readAllLines(process.log());
      String lastWords = String.join("\n", log.subList(Math.max(0, log.size() - 20), log.size()));
      recorder.add(
          new Crashed(process.ledgers().getFirst().value(), process.plan().replica(), lastWords));
    }
  }

  /** One of its parents, or from the securities root the cash root. */
  private LedgerName above(LedgerName ledger, SplittableRandom random) {
    Member member = topology.member(ledger);
    Tree tree = random.nextBoolean() ? Tree.CASH : Tree.SECURITIES;
    return Stream.of(member.parent(tree), member.parent(tree.other()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(topology.root(Tree.CASH));
  }

  private Harm kill(List<NodeProcess> victims) throws IOException, InterruptedException {
    for (NodeProcess victim : victims) {
      noteIfCrashed(victim);
    }
    Crew.forEach(victims, victim -> victim::kill);
    for (NodeProcess victim : victims) {
      attic.copy(victim);
    }
    return new Harm(victims, true, () -> Crew.forEach(victims, victim -> victim::start));
  }

  private static Harm pause(List<NodeProcess> victims) throws IOException, InterruptedException {
    Crew.forEach(victims, victim -> victim::pause);
    return new Harm(victims, false, () -> Crew.forEach(victims, victim -> victim::resume));
  }

  /** Kills them all, and the first loses its disk. */
  private Harm wipe(List<NodeProcess> victims) throws IOException, InterruptedException {
    Harm harm = kill(victims);
    NetworkFolder.deleteTree(victims.getFirst().dataDirectory());
    return harm;
  }

  /** Kills them all, and the first gets an earlier copy of its disk. */
  private Harm rollBack(List<NodeProcess> victims) throws IOException, InterruptedException {
    NodeProcess first = victims.getFirst();
    if (attic.copies(first).isEmpty()) {
      first.pause();
      Thread.sleep(STOPPING);
      attic.copy(first);
      first.resume();
      Thread.sleep(AGEING);
    }
    Path earlier = attic.copies(first).getLast();
    Harm harm = wipe(victims);
    Attic.restore(earlier, first);
    return harm;
  }

  private Harm cut(
      List<NodeProcess> victims,
      List<NodeProcess> others,
      boolean oneWay,
      SplittableRandom random) {
    Set<String> inside = victims.stream().map(NodeProcess::name).collect(Collectors.toSet());
    Set<String> outside = others.stream().map(NodeProcess::name).collect(Collectors.toSet());
    Set<String> rest =
        outside.stream().filter(name -> !inside.contains(name)).collect(Collectors.toSet());
    boolean outward = random.nextBoolean();
    boolean reset = random.nextInt(3) == 0;
    Runnable mend =
        switchboard.cut(
            (from, to) ->
                ((outward || !oneWay) && inside.contains(from) && rest.contains(to))
                    || ((!outward || !oneWay) && rest.contains(from) && inside.contains(to)),
            reset);
    return new Harm(victims, false, mend::run);
  }
}
