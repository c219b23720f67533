package org.tidewater.replica;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.view.RecentPeak;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.answer.HostStats;
import org.tidewater.replica.answer.LeaderFigures;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.consensus.BusyPeers;
import org.tidewater.replica.consensus.Stalls;
import org.tidewater.replica.consensus.SteadyClock;
import org.tidewater.replica.kept.BaseQuota;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.store.Store;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Outgoing;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.write.Tempo;
import org.tidewater.replica.write.WorkBudget;

/**
 * One event loop's replicas. It has no thread, clock or I/O of its own, and the same inputs give
 * the same outputs.
 *
 * <p>Its driver, on one thread, feeds it packets, client calls and background completions, and then
 * calls {@link #turn}. A turn begins at most one sync of the shared log, and the messages that rest
 * on its batch leave only once that is done. Followers apply last, so that no commit waits for
 * them.
 */
public final class Host implements AutoCloseable {
  /**
   * What followers apply before the host next reads the network, which is a millisecond or two of
   * work. Leaders are waiting for its acknowledgements, and nobody for its followers' books.
   */
  private static final long APPLIED_BYTES_A_TURN = 32 << 10;

  private static final int SLOW_TURN_MILLIS = 500;
  private static final int QUICK_SYNC_MILLIS = 3;

  private final HostContext loop;
  private final Switchover switchover;
  private final List<HostedReplica> replicas = new ArrayList<>();
  private final List<Replica> served = new ArrayList<>();
  private final Map<LedgerName, HostedReplica> byName = new HashMap<>();
  private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
  private final SequencedSet<HostedReplica> unapplied = new LinkedHashSet<>();
  private final ArrayDeque<byte[]> packetsToSelf = new ArrayDeque<>();
  private final RecentPeak longestSync = new RecentPeak();
  private final RecentPeak longestTurn = new RecentPeak();

  // Made once, since under the quick compiler each new lambda is a call into the JVM.
  private final BiConsumer<HostId, List<byte[]>> outlet = this::send;
  private final IntToLongFunction stepper = this::step;
  private final Consumer<HostId> suspect = this::suspect;
  private final Runnable releaseHeld = this::releaseHeld;

  private final BitSet advanced = new BitSet();
  private final Gathering gathering = new Gathering();
  private final BusyPeers busyPeers = new BusyPeers();
  private long turnMillis;
  private boolean stopped;
  private boolean hasPackets;
  private boolean hadPackets;

  /** When the next turn became wanted: by a packet, or else by a timer. */
  private long wantedMillis = Long.MAX_VALUE;

  private long notedSyncMillis;
  private long turns;
  private long refusedFrames;

  private Host(HostConfig config, Ports ports, Store store) {
    DueReplicas agenda = new DueReplicas(config.replicas().size());
    loop =
        new HostContext(
            config,
            ports,
            store,
            new Outgoing(),
            agenda,
            advanced,
            new SteadyClock(ports.clock()),
            new Stalls(),
            Tempo.of(
                config.replicas().stream().filter(one -> !one.ledger().isFund()).count(),
                ports.clock()),
            new WorkBudget(),
            new BaseQuota(),
            new EntryBody(),
            callbacks::add);
    for (int number = 0; number < config.replicas().size(); number++) {
      HostedReplica replica = new HostedReplica(loop, number);
      replicas.add(replica);
      served.add(new ServedReplica(loop, replica));
      // Where leaders are listed, the list gathers them.
      if (config.replicas().get(number).leaders().isEmpty()) {
        gathering.add(config.replicas().get(number).members(), replica);
      }
      byName.put(replica.name(), replica);
      config.replicas().get(number).members().forEach(busyPeers::add);
    }
    switchover = new Switchover(loop, replicas);
  }

  /** Recovers from the disk, which may be empty. Nothing is sent before the first turn. */
  public static Host open(HostConfig config, Ports ports) throws IOException {
    Host host = recover(config, ports);
    host.begin();
    return host;
  }

  /** The first half of {@link #open}. It adds nothing to the disk, so a start can still give up. */
  public static Host recover(HostConfig config, Ports ports) throws IOException {
    return new Host(config, ports, new Store(config, ports));
  }

  /** The second half, which must come before the first turn. */
  public void begin() throws IOException {
    loop.store().begin();
  }

  public HostId id() {
    return loop.config().id();
  }

  public Switchover switchover() {
    return switchover;
  }

  /** In the order of the configuration. */
  public List<Replica> replicas() {
    return Collections.unmodifiableList(served);
  }

  public @Nullable Replica replica(LedgerName ledger) {
    HostedReplica replica = byName.get(ledger);
    return replica == null ? null : served.get(replica.number());
  }

  /**
   * Takes a packet, which may hold any bytes. The caller has authenticated {@code from}; the host
   * checks that each frame's sender is a member or a neighbour that lives there.
   */
  public void receive(HostId from, byte[] packet) {
    if (stopped) {
      return;
    }
    try {
      long nowMillis = loop.nowMillis();
      wantedMillis = Math.min(wantedMillis, nowMillis);
      busyPeers.heard(from, nowMillis);
      hasPackets = true;
      dispatch(from, packet);
      // A leader applies an entry as soon as a follower's answer commits it.
      loop.budget().worked(loop.nowMillis() - nowMillis);
    } catch (RuntimeException e) {
      halt(e);
    } catch (Error e) {
      // An entry may be half applied, and the driver's library may swallow this.
      stopped = true;
      throw e;
    }
  }

  /**
   * Hears that a host's connection to this one has closed, so that the ledgers that it led need not
   * wait for its silence. It is only a hint: a wrong one costs an election at most.
   */
  public void lost(HostId peer) {
    if (!stopped) {
      replicas.forEach(replica -> replica.lost(peer));
    }
  }

  /**
   * Hears that nothing listens at a host's address, so its process has ended. Its two peers then
   * make a pact, and a wrong report can leave one waiting for the other. See journal/pact.md.
   */
  public void refused(HostId peer) {
    if (!stopped) {
      replicas.forEach(replica -> replica.refused(peer));
    }
  }

  private void suspect(HostId silent) {
    replicas.forEach(replica -> replica.suspect(silent));
  }

  private void dispatch(HostId from, byte[] packet) {
    List<Envelope> envelopes;
    try {
      envelopes = PacketCodec.decode(packet);
    } catch (MalformedException e) {
      refuse(from, e.getMessage());
      return;
    }
    for (Envelope envelope : envelopes) {
      HostedReplica replica = byName.get(envelope.to());
      if (replica != null && replica.admits(from, envelope)) {
        replica.receive(envelope);
      } else {
        refuse(from, "its sender may not say that to a ledger here");
      }
    }
  }

  /** Another machine has taken that host's place, and the old one will never be heard again. */
  public void replaced(HostId host) {
    replicas.forEach(replica -> replica.replaced(host));
  }

  /** Warns ever less often, so that a neighbour cannot flood the log. */
  private void refuse(HostId from, @Nullable String reason) {
    if (Long.bitCount(++refusedFrames) == 1) {
      String total = " (" + refusedFrames + " so far)";
      loop.ports().observer().warn("refused a frame from " + from + ": " + reason + total);
    }
  }

  /**
   * Does all that is due.
   *
   * @return the monotonic time at which to turn again if no input comes first
   */
  public long turn() {
    if (stopped) {
      return Long.MAX_VALUE;
    }
    try {
      turns++;
      hadPackets = hasPackets;
      hasPackets = false;
      long startMillis = loop.nowMillis();
      loop.store().collect();
      while (!packetsToSelf.isEmpty()) {
        dispatch(loop.config().id(), packetsToSelf.remove());
      }
      long now = loop.nowMillis();
      turnMillis = now;
      loop.stalls().setSlack(replicas.size() > 1 ? loop.tempo().slackMillis() : 0);
      loop.outgoing().setQuickSyncs(loop.store().health().usualSyncMillis() <= QUICK_SYNC_MILLIS);
      gathering.step(now);
      long silentMillis = busyPeers.runTimers(now, suspect);
      loop.agenda().visit(now, stepper);
      loop.outgoing().releaseEarly(outlet);
      long syncStart = loop.nowMillis();
      if (loop.store().isIdle()) {
        loop.outgoing().hold();
        loop.store().afterSync(releaseHeld);
        loop.store().sync();
      }
      long syncMillis = loop.nowMillis() - syncStart;
      loop.outgoing().releaseEarly(outlet); // What the sync has just made true.
      runCallbacks();
      applyAtFollowers();
      long upkeepStart = loop.nowMillis();
      loop.budget().endTurn(upkeepStart - startMillis - syncMillis, upkeepStart);
      loop.store().maintain();
      noteTimes(startMillis, upkeepStart);
      long due =
          packetsToSelf.isEmpty() && unapplied.isEmpty() ? loop.agenda().nextDueMillis(now) : now;
      due = Math.min(due, Math.max(now, loop.store().dueMillis()));
      due = Math.min(due, silentMillis);
      wantedMillis = Math.max(due, loop.nowMillis());
      return due;
    } catch (IOException | RuntimeException e) {
      halt(e);
      return Long.MAX_VALUE;
    }
  }

  /**
   * After a turn: until when input would only wait for a leader's next beat, or for a full machine.
   * A driver may leave it unread until then, and take it all at one waking. The next turn may be
   * due sooner.
   *
   * @param heeds the driver will still wake for the hosts that {@link #heed} names
   */
  public long napUntilMillis(boolean heeds) {
    if (replicas.size() > 1) {
      return hadPackets ? loop.tempo().napUntilMillis(turnMillis) : 0;
    }
    return loop.store().isIdle() ? replicas.getFirst().napUntilMillis(heeds) : 0;
  }

  /** Names the hosts whose packets cannot wait for a beat. Only for a host of one replica. */
  public void heed(Consumer<HostId> urgent) {
    replicas.getFirst().heed(urgent);
  }

  private void releaseHeld() {
    loop.outgoing().releaseHeld(outlet);
  }

  private long step(int number) {
    HostedReplica replica = replicas.get(number);
    long due = replica.step(turnMillis);
    replica.noteIfAdvanced();
    if (replica.hasUnapplied()) {
      unapplied.add(replica);
    }
    return due;
  }

  /** Gives the place in {@link #replicas} of each whose books have changed since the last call. */
  public void takeAdvanced(IntConsumer taker) {
    for (int number = advanced.nextSetBit(0);
        number >= 0;
        number = advanced.nextSetBit(number + 1)) {
      taker.accept(number);
    }
    advanced.clear();
  }

  private void applyAtFollowers() {
    for (long left = APPLIED_BYTES_A_TURN; left > 0 && !unapplied.isEmpty(); ) {
      HostedReplica replica = unapplied.getFirst();
      left -= replica.applyCommitted(left);
      replica.noteIfAdvanced();
      if (!replica.hasUnapplied()) {
        unapplied.removeFirst();
      }
    }
    runCallbacks();
  }

  private void noteTimes(long startMillis, long upkeepStartMillis) {
    long end = loop.nowMillis();
    long syncMillis = loop.store().syncMillis() - notedSyncMillis;
    notedSyncMillis += syncMillis;
    if (loop.budget().isStretched()) {
      loop.stalls().noteFlood(end);
    }
    loop.stalls().note(Math.max(syncMillis, end - Math.min(wantedMillis, startMillis)), end);
    longestSync.note(syncMillis, end);
    longestTurn.note(end - startMillis, end);
    if (end - startMillis >= SLOW_TURN_MILLIS) {
      String parts = syncMillis + " to sync and " + (end - upkeepStartMillis) + " to compact";
      loop.ports().observer().warn("a turn took " + (end - startMillis) + " ms, with " + parts);
    }
  }

  private void send(HostId to, List<byte[]> packets) {
    if (to.equals(loop.config().id())) {
      packetsToSelf.addAll(packets);
    } else {
      loop.ports().network().sendAll(to, packets);
    }
  }

  private void runCallbacks() {
    for (int left = callbacks.size(); left > 0; left--) {
      try {
        callbacks.remove().run();
      } catch (RuntimeException e) {
        // The caller's fault, and the books are untouched. Its message might name an account.
        StackTraceElement[] trace = e.getStackTrace();
        String where = trace.length == 0 ? "" : " at " + trace[0];
        loop.ports().observer().warn("a callback threw " + e.getClass().getName() + where);
      }
    }
  }

  private void halt(Exception cause) {
    stopped = true;
    loop.ports().observer().halted(cause);
  }

  public LeaderFigures vitals(LedgerName ledger) {
    return requireNonNull(byName.get(ledger)).vitals();
  }

  public HostStats stats() {
    Store store = loop.store();
    return new HostStats(
        turns,
        store.syncs(),
        store.loggedBytes(),
        store.snapshots(),
        loop.outgoing().frames(),
        refusedFrames,
        store.syncMillis(),
        longestSync.atLeast(0, loop.nowMillis()),
        longestTurn.atLeast(0, loop.nowMillis()));
  }

  /** Closes its files and stops. Skipping this is just a crash, and loses nothing. */
  @Override
  public void close() throws IOException {
    stopped = true;
    loop.store().close();
  }
}
