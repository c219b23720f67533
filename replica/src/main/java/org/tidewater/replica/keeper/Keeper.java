package org.tidewater.replica.keeper;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Vault;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PacketCodec;

/**
 * A keeper of any number of ledgers. It has no thread or timer, and acknowledges an entry only once
 * it is durable. Its driver calls it on one thread.
 */
public final class Keeper {
  /** One ledger's files are checked so often, since every answer waits meanwhile. */
  private static final int PATROL_MILLIS = 250;

  /** While a sync has taken this long, a leader that asks again is told that its run is open. */
  private static final int SLOW_MILLIS = 30;

  /** A disk that takes longer than this makes the keeper silent, so that its ledgers go on. */
  private static final int SYNC_MILLIS = 500;

  /** The replicas of the ledgers that are kept here. */
  public interface Replicas {
    boolean includes(HostId host, LedgerName ledger);

    /** Null if it is not known. Whoever passed on that replica's append then gets the answer. */
    default @Nullable HostId hostOf(LedgerName ledger, int replica) {
      return null;
    }
  }

  private final Clock clock;
  private final Network network;
  private final Vault vault;
  private final Observer observer;
  private final Replicas replicas;
  private final NavigableMap<LedgerName, Runs> ledgers = new TreeMap<>();

  /** For each ledger, since when each answer has been waiting for the disk. */
  private final Map<LedgerName, Queue<Long>> waiting = new TreeMap<>();

  private boolean stopped;
  private long refused;
  private @Nullable LedgerName patrolled;
  private long patrolMillis;

  public Keeper(Clock clock, Network network, Vault vault, Observer observer, Replicas replicas) {
    this.clock = clock;
    this.network = network;
    this.vault = vault;
    this.observer = observer;
    this.replicas = replicas;
  }

  /** Takes a packet, which may hold any bytes. The caller has authenticated {@code from}. */
  public void receive(HostId from, byte[] packet) {
    if (stopped) {
      return;
    }
    Map<HostId, List<Envelope>> replies = new LinkedHashMap<>(2);
    try {
      for (Envelope envelope : decode(from, packet)) {
        LedgerName ledger = envelope.to();
        if (envelope.frame() instanceof KeeperFrame.Request request
            && replicas.includes(from, ledger)) {
          KeeperFrame.Reply reply = runsOf(ledger).answer(request);
          if (reply instanceof KeeperFrame.Found) {
            send(from, List.of(new Envelope(ledger, ledger, 0, reply))); // It may fill a packet.
          } else if (reply != null) {
            replies
                .computeIfAbsent(askerOf(envelope, from), _ -> new ArrayList<>())
                .add(new Envelope(ledger, ledger, 0, reply));
          }
        } else {
          refuse(from, "it has no replica of " + ledger + " that is kept here");
        }
      }
      replies.forEach(this::answer);
      patrolIfDue();
    } catch (IOException | RuntimeException e) {
      halt(e);
    }
  }

  private HostId askerOf(Envelope envelope, HostId sender) {
    int leader = envelope.replica() - KeeperFrame.Append.FOR_LEADER;
    return leader < 0 || !(envelope.frame() instanceof KeeperFrame.Append)
        ? sender
        : Objects.requireNonNullElse(replicas.hostOf(envelope.to(), leader), sender);
  }

  private void answer(HostId to, List<Envelope> replies) {
    long nowMillis = clock.monotonicMillis();
    List<Envelope> atOnce = new ArrayList<>();
    List<Envelope> later = new ArrayList<>();
    List<Envelope> fenced = new ArrayList<>();
    for (Envelope reply : replies) {
      if (reply.frame() instanceof KeeperFrame.Kept kept
          && kept.verdict() == KeeperFrame.Verdict.HELD) {
        Queue<Long> earlier = waitingOf(reply);
        long lateMillis = earlier.isEmpty() ? 0 : nowMillis - earlier.element();
        if (lateMillis >= SLOW_MILLIS && lateMillis < SYNC_MILLIS) {
          atOnce.add(new Envelope(reply.to(), reply.to(), 0, kept.promisingNothing()));
        }
        earlier.add(nowMillis);
        (vault.isFencing(reply.to()) ? fenced : later).add(reply);
      } else {
        atOnce.add(reply);
      }
    }
    send(to, atOnce);
    sendOnceDurable(to, later);
    sendOnceDurable(to, fenced); // Or one ledger's change of run would hold up all of its host's.
  }

  private void sendOnceDurable(HostId to, List<Envelope> later) {
    if (!later.isEmpty()) {
      vault.whenDurable(
          later.stream().map(Envelope::to).toList(),
          () -> {
            later.forEach(reply -> waitingOf(reply).remove());
            send(to, later);
          });
    }
  }

  private Queue<Long> waitingOf(Envelope reply) {
    return waiting.computeIfAbsent(reply.to(), _ -> new ArrayDeque<>());
  }

  private void patrolIfDue() throws IOException {
    if (!ledgers.isEmpty() && clock.monotonicMillis() >= patrolMillis) {
      Map.Entry<LedgerName, Runs> next = patrolled == null ? null : ledgers.higherEntry(patrolled);
      next = next == null ? ledgers.firstEntry() : next;
      patrolled = next.getKey();
      next.getValue().patrol();
      patrolMillis = clock.monotonicMillis() + PATROL_MILLIS;
    }
  }

  private List<Envelope> decode(HostId from, byte[] packet) {
    try {
      return PacketCodec.decode(packet);
    } catch (MalformedException e) {
      refuse(from, e.getMessage());
      return List.of();
    }
  }

  private void send(HostId to, List<Envelope> replies) {
    if (!replies.isEmpty()) {
      network.send(to, PacketCodec.encode(replies));
    }
  }

  private Runs runsOf(LedgerName ledger) throws IOException {
    Runs runs = ledgers.get(ledger);
    if (runs == null) {
      runs = new Runs(new Locker(vault, ledger), clock, observer);
      ledgers.put(ledger, runs);
    }
    return runs;
  }

  /** Warns ever less often, so that no sender can flood the log. */
  private void refuse(HostId from, @Nullable String reason) {
    if (Long.bitCount(++refused) == 1) {
      observer.warn("refused a frame from " + from + ": " + reason + " (" + refused + " so far)");
    }
  }

  /** Closes every run. Unless the vault then becomes durable, the next start finds them broken. */
  public void stop() {
    if (stopped) {
      return;
    }
    try {
      for (Runs runs : ledgers.values()) {
        runs.closeAll();
      }
      stopped = true;
    } catch (IOException e) {
      halt(e);
    }
  }

  private void halt(Exception cause) {
    stopped = true;
    observer.halted(cause);
  }
}
