package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.harness.history.HistoryEntry.Crashed;
import org.tidewater.harness.history.Recorder;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.rigs.proxy.Proxies;

/** Does each kind of fault to real processes, and says how to undo it. */
record FaultInjector(
    Topology topology,
    LocalNetwork network,
    Proxies proxies,
    DiskCopies diskCopies,
    Recorder recorder) {
  /** How much work a disk that is copied just for the purpose then misses. */
  private static final Duration AGEING = Duration.ofSeconds(2);

  /** Threads take a moment to stop after the signal is sent. */
  private static final Duration STOPPING = Duration.ofMillis(50);

  /** Long enough for a follower to miss acknowledged writes. */
  private static final Duration LAGGING = Duration.ofMillis(1_500);

  /** Long enough for two processes to start and, were they willing, elect a leader. */
  private static final Duration HEAD_START = Duration.ofSeconds(4);

  /** Well inside one hop's margin, so it excuses nothing. */
  private static final Duration DISTANCE = Duration.ofMillis(40);

  record Harm(List<NodeProcess> victims, boolean restarts, JobGroup.Job undo) {}

  Harm inflict(ProcessFault kind, LedgerName ledger, SplittableRandom random)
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
      case CRASH_LOOP -> crashLoop(one, random);
      case KILL_MAJORITY -> kill(group.subList(0, group.size() / 2 + 1));
      case PAUSE -> pause(minority);
      case PAUSE_LEDGER -> pause(group);
      case WIPE_DISK -> wipe(one);
      case POWER_CUT_EMPTY_DISK -> powerCut(group, false, random);
      case ROLL_BACK_DISK -> rollBack(one);
      case POWER_CUT_OLD_DISK -> powerCut(group, true, random);
      case CUT_PAIR -> cut(one, group.subList(1, 2), random.nextBoolean(), random);
      case CUT_UPLINK -> cutUplink(minority, group, random);
      case ISOLATE_REPLICA -> cut(minority, network.processes(), false, random);
      case ONE_WAY -> cut(minority, network.processes(), true, random);
      case ISOLATE_LEDGER -> cut(group, network.processes(), false, random);
      case CUT_PARENT_LINK, CUT_ROOTS_LINK ->
          cut(group, network.processesOf(above(ledger, random)), random.nextBoolean(), random);
    };
  }

  /**
   * Slows what a ledger hears from its parents, for good. On loopback a settlement otherwise
   * reaches both parties before a client can read at either, and a stale read would go unseen.
   */
  void moveFarAway(LedgerName ledger) {
    Set<String> own = names(network.processesOf(ledger));
    for (Tree tree : Tree.values()) {
      LedgerName parent = topology.member(ledger).parent(tree);
      if (parent != null) {
        Set<String> above = names(network.processesOf(parent));
        proxies.slow((from, to) -> above.contains(from) && own.contains(to), DISTANCE, DISTANCE);
      }
    }
  }

  void noteIfCrashed(NodeProcess process) throws IOException {
    if (process.state() == LocalProcess.State.CRASHED) {

      recorder.add(
          new Crashed(
              process.ledgers().getFirst().value(), process.plan().replica(), process.lastWords()));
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
    JobGroup.forEach(victims, victim -> victim::kill);
    for (NodeProcess victim : victims) {
      diskCopies.copy(victim);
    }
    return new Harm(victims, true, () -> JobGroup.forEach(victims, victim -> victim::start));
  }

  private Harm crashLoop(List<NodeProcess> victims, SplittableRandom random)
      throws IOException, InterruptedException {
    JobGroup.Job start = kill(victims).undo();
    return new Harm(
        victims,
        true,
        () -> {
          for (int life = 0; life < 2; life++) {
            start.run();
            Thread.sleep(random.nextLong(500, 2_500));
            kill(victims);
          }
          start.run();
        });
  }

  /**
   * The worst case for a lost disk. A minority lags before the cut, and after it has time to form a
   * majority with the replica that forgot, before any replica that holds the last writes is back.
   */
  private Harm powerCut(List<NodeProcess> group, boolean oldDisk, SplittableRandom random)
      throws IOException, InterruptedException {
    int majority = group.size() / 2 + 1;
    List<NodeProcess> holders = group.subList(1, majority);
    List<NodeProcess> early = group.stream().filter(each -> !holders.contains(each)).toList();
    Harm lag = cut(group.subList(majority, group.size()), group, false, random);
    Thread.sleep(LAGGING);
    Harm power = oldDisk ? rollBack(group) : wipe(group);
    lag.undo().run();
    return new Harm(
        group,
        true,
        () -> {
          JobGroup.forEach(early, process -> process::start);
          Thread.sleep(HEAD_START);
          for (NodeProcess process : early) {
            noteIfCrashed(process);
          }
          power.undo().run();
        });
  }

  private Harm cutUplink(
      List<NodeProcess> victims, List<NodeProcess> group, SplittableRandom random) {
    List<NodeProcess> others =
        network.processes().stream().filter(process -> !group.contains(process)).toList();
    return cut(victims, others, random.nextBoolean(), random);
  }

  private static Harm pause(List<NodeProcess> victims) throws IOException, InterruptedException {
    JobGroup.forEach(victims, victim -> victim::pause);
    return new Harm(victims, false, () -> JobGroup.forEach(victims, victim -> victim::resume));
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
    if (diskCopies.copies(first).isEmpty()) {
      first.pause();
      Thread.sleep(STOPPING);
      diskCopies.copy(first);
      first.resume();
      Thread.sleep(AGEING);
    }
    Path earlier = diskCopies.copies(first).getLast();
    Harm harm = wipe(victims);
    DiskCopies.restore(earlier, first);
    return harm;
  }

  private Harm cut(
      List<NodeProcess> victims,
      List<NodeProcess> others,
      boolean oneWay,
      SplittableRandom random) {
    Set<String> inside = names(victims);
    Set<String> rest = new HashSet<>(names(others));
    rest.removeAll(inside);
    boolean outward = random.nextBoolean();
    boolean reset = random.nextInt(3) == 0;
    Runnable mend =
        proxies.cut(
            (from, to) ->
                ((outward || !oneWay) && inside.contains(from) && rest.contains(to))
                    || ((!outward || !oneWay) && rest.contains(from) && inside.contains(to)),
            reset);
    return new Harm(victims, false, mend::run);
  }

  private static Set<String> names(List<NodeProcess> processes) {
    return processes.stream().map(NodeProcess::name).collect(Collectors.toSet());
  }
}
