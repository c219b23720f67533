package org.tidewater.simulator.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;
import org.tidewater.simulator.world.World;

/**
 * Every message on every link, taken from the first replica to commit it. Every other replica must
 * then commit the same message at that position.
 */
public final class Transcript implements SimulatedMachine.Watcher {
  private record Ends(LedgerName from, LedgerName to) {}

  private final World world;
  private final Map<Ends, List<Sent>> links = new HashMap<>();
  private final List<Sent> all = new ArrayList<>();

  /** How far each replica's outboxes have been read, in the order of its links. */
  private final IdentityHashMap<Replica, long[]> cursors = new IdentityHashMap<>();

  private final List<Consumer<Sent>> listeners = new ArrayList<>();

  /** How far each link has been put on a wire. It is followed only where ledgers have keepers. */
  private final Map<Ends, Long> left = new HashMap<>();

  private final boolean followsWires;
  private boolean stopped;

  Transcript(World world, boolean followsWires) {
    this.world = world;
    this.followsWires = followsWires;
  }

  /** A listener runs just after the turn that committed the message, and may have sent it. */
  public void listen(Consumer<Sent> listener) {
    listeners.add(listener);
  }

  /** For a script in which ledgers lose messages that they have sent. */
  public void stop() {
    stopped = true;
  }

  /** In the order in which they were committed. */
  public List<Sent> all() {
    return Collections.unmodifiableList(all);
  }

  @Override
  public void turned(SimulatedMachine machine, Host host) {
    if (stopped) {
      return;
    }
    for (Replica replica : host.replicas()) {
      Collection<Link> outboxes = replica.inspect().links().all();
      long[] positions = cursors.computeIfAbsent(replica, _ -> new long[0]);
      if (positions.length < outboxes.size()) {
        // A child that joins gets the last link.
        positions = Arrays.copyOf(positions, outboxes.size());
        cursors.put(replica, positions);
      }
      int i = 0;
      for (Link link : outboxes) {
        if (link.sent() != positions[i]) {
          read(replica.name(), link, Math.clamp(positions[i], link.acknowledged(), link.sent()));
          positions[i] = link.sent();
        }
        i++;
      }
    }
  }

  @Override
  public void sent(SimulatedMachine machine, List<byte[]> packets) {
    for (byte[] packet : followsWires ? packets : List.<byte[]>of()) {
      for (Envelope envelope : PacketCodec.decode(packet)) {
        Frame frame =
            envelope.frame() instanceof Frame.Detoured detoured
                ? detoured.frame()
                : envelope.frame();
        if (frame instanceof LinkFrame.Messages batch) {
          long last = batch.firstPosition() + batch.messages().size() - 1;
          left.merge(new Ends(envelope.from(), envelope.to()), last, Math::max);
        }
      }
    }
  }

  /** A ledger that has lost every replica may commit other messages in the place of these. */
  void forgetWhatNeverLeft(LedgerName ledger) {
    Predicate<Sent> neverLeft =
        sent ->
            sent.from().equals(ledger)
                && sent.position() > left.getOrDefault(new Ends(ledger, sent.to()), 0L);
    all.removeIf(neverLeft);
    links.values().forEach(seen -> seen.removeIf(neverLeft));
  }

  private void read(LedgerName from, Link link, long after) {
    List<Sent> seen =
        links.computeIfAbsent(new Ends(from, link.neighbour()), _ -> new ArrayList<>());
    if (after > seen.size()) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          link.neighbour() + " acknowledged a message before " + from + " had committed it");
    }
    long position = after;
    for (Message message : link.after(after, Integer.MAX_VALUE)) {
      Sent sent = new Sent(from, link.neighbour(), ++position, message, world.timeline().micros());
      if (position > seen.size()) {
        seen.add(sent);
        announce(sent);
      } else if (!seen.get((int) position - 1).message().equals(message)) {
        throw Promise.SAVED_ON_A_MAJORITY.broken(
            "replicas committed both " + seen.get((int) position - 1) + " and " + sent);
      }
    }
  }

  private void announce(Sent sent) {
    all.add(sent);
    world.trace().note(sent::toString);
    listeners.forEach(listener -> listener.accept(sent));
  }
}
