package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;

/**
 * An institution's one channel to each other institution, which all their ledgers share. So its
 * doors, its boxes and its notes are the same whichever of them trade. Only its top ledger has any.
 */
final class Trunks {
  /** Added to a trunk's number, it gives the label of that trunk's boxes. */
  static final int LABELS = 1 << 20;

  private static final int MOST = 16_384;
  private static final int MOST_WAITING = 65_536;
  private static final int MOST_MISSED = 1_024;
  private static final int MOST_TIMERS_AT_ONCE = 256;

  /** With a channel at rest. */
  private static final int TRUNK_BYTES = 2_048;

  /** Doors wait for the rest of a directory, since their order would show whom each is for. */
  private static final int DOORS_MILLIS = 250;

  private final Post post;
  private final Switchboard switchboard;
  private final List<Trunk> all = new ArrayList<>();
  private final Map<CardKey, Trunk> byInstitution = new LinkedHashMap<>();

  /** One for each channel, by its trunk's number. */
  final Timers timers = new Timers();

  /** Circuits whose parcels came before anybody here had joined them, the oldest first. */
  private final SequencedSet<Long> missed = new LinkedHashSet<>();

  private long doorsMillis = Timers.NEVER;

  Trunks(Post post, Switchboard switchboard) {
    this.post = post;
    this.switchboard = switchboard;
  }

  int count() {
    return all.size();
  }

  void open(CardKey institution) {
    if (byInstitution.containsKey(institution)) {
      return;
    }
    PairKey shared = all.size() < MOST ? post.key.sharedWith(institution, post.ciphers) : null;
    if (shared == null) {
      post.context.raise(Alarm.BOXES_REFUSED);
      return;
    }
    post.stirOwnEntropy();
    enrol(institution, shared);
    doorsMillis = post.context.nowMillis() + DOORS_MILLIS;
    post.spare.plan();
  }

  private Trunk enrol(CardKey institution, PairKey key) {
    Trunk trunk = new Trunk(all.size() + 1, institution, key, post.ciphers);
    all.add(trunk);
    byInstitution.put(institution, trunk);
    return trunk;
  }

  @Nullable Trunk to(CardKey institution) {
    return byInstitution.get(institution);
  }

  /** Opens it if need be. */
  Channel channelOf(Trunk trunk) {
    if (trunk.channel == null) {
      trunk.channel = new Channel(post, this, trunk);
    }
    return trunk.channel;
  }

  /** A return that does not fit restarts the trunk, which tells the other side of a loss too. */
  boolean send(Trunk trunk, Parcel parcel) {
    Channel channel = channelOf(trunk);
    boolean fits = trunk.waiting() < MOST_WAITING;
    if (fits) {
      channel.send(parcel);
    } else {
      channel.offer();
    }
    if (!fits && parcel.kind() == Parcel.Kind.RETURN) {
      post.context.later(() -> {
        channel.renew();
        channel.advance();
      });
    }
    return fits;
  }

  /** Null for a box that an earlier release opened, and that is yet to be shut. */
  private @Nullable Trunk labelled(int label) {
    return label > LABELS && label - LABELS <= all.size() ? all.get(label - LABELS - 1) : null;
  }

  void receive(int label, Message.Note note) {
    Trunk trunk = labelled(label);
    if (trunk != null) {
      channelOf(trunk).receive(note);
    }
  }

  /** A box that the other side was given is like any lost note, which it sends again. */
  void refused(int label, Address address, long untilMillis) {
    Trunk trunk = labelled(label);
    if (trunk != null && trunk.door.equals(address)) {
      trunk.isDoorOpen = false;
      doorsMillis = Math.min(doorsMillis, untilMillis);
    }
  }

  /** The next of a trunk's bodies. */
  void received(Trunk from, Parcel parcel, Parcel.Postmark postmark) {
    long circuit = Parcel.circuitOf(parcel.pair(), from.institution);
    Switchboard.Route route = routeOf(from, circuit);
    if (route != null) {
      switchboard.passDown(route, parcel, postmark);
    } else if (parcel.kind() != Parcel.Kind.RETURN) {
      var _ = send(from, parcel.returned());
      if (missed.add(circuit) && missed.size() > MOST_MISSED) {
        missed.removeFirst();
      }
    }
  }

  private Switchboard.@Nullable Route routeOf(Trunk trunk, long circuit) {
    if (trunk.lastRoute == null || !trunk.lastRoute.isFor(circuit, trunk)) {
      Switchboard.Route route = switchboard.routeOf(circuit);
      trunk.lastRoute = route != null && route.isFor(circuit, trunk) ? route : null;
    }
    return trunk.lastRoute;
  }

  /** True once. Its caller would otherwise try again only after many seconds. */
  boolean takeMissed(long circuit) {
    return missed.remove(circuit);
  }

  /** For each parcel, in the order in which they were sent. */
  void acknowledged(Trunk by, Parcel parcel) {
    Switchboard.Route route = routeOf(by, Parcel.circuitOf(parcel.pair(), by.institution));
    if (route != null && parcel.kind() != Parcel.Kind.RETURN) {
      switchboard.tell(route, Message.Carried.Fate.TAKEN);
    }
  }

  /** Parcels either way may be lost. */
  void restarted(Trunk trunk) {
    post.queuedBodies -= trunk.waiting();
    trunk.dropWaiting();
    switchboard.lostTrunk(trunk.institution);
  }

  void loseBoxes() {
    for (Trunk trunk : all) {
      doorsMillis = post.context.nowMillis() + 1;
      trunk.isDoorOpen = false;
      Channel channel = trunk.channel;
      if (channel != null) {
        channel.loseBoxes();
        channel.advanceSoon();
      }
    }
  }

  void renewChannels() {
    for (Trunk trunk : all) {
      channelOf(trunk).renew();
      channelOf(trunk).advanceSoon();
    }
  }

  void runTimers() {
    long nowMillis = post.context.nowMillis();
    if (doorsMillis <= nowMillis) {
      openDoors();
    }
    if (post.spare.dueMillis() <= nowMillis) {
      post.spare.refill();
    }
    for (int left = MOST_TIMERS_AT_ONCE; left > 0 && timers.isDue(nowMillis); left--) {
      channelOf(all.get(timers.poll() - 1)).advance();
    }
  }

  /** In the order of their addresses, which is no order. */
  private void openDoors() {
    doorsMillis = Timers.NEVER;
    for (Trunk trunk :
        all.stream()
            .filter(one -> !one.isDoorOpen)
            .sorted(Comparator.comparingLong(one -> one.door.bits()))
            .toList()) {
      trunk.isDoorOpen = true;
      post.mailbox.open(trunk.door, trunk.label());
    }
  }

  long nextTimerMillis() {
    return Math.min(Math.min(doorsMillis, post.spare.dueMillis()), timers.nextMillis());
  }

  long heapBytes() {
    return (long) TRUNK_BYTES * all.size();
  }

  Frozen freeze() {
    List<Frozen> trunks = all.stream().map(Trunk::freeze).toList();
    return Frozen.inOrder(
        Frozen.copyOf(out ->
            out.writeLong(doorsMillis).writeList(missed, (circuit, _) -> out.writeLong(circuit))),
        out -> out.writeList(trunks, Frozen::writeTo));
  }

  void restore(ByteReader in) {
    doorsMillis = in.readLong();
    missed.addAll(in.readList(ByteReader::readLong));
    for (int left = in.readCount(); left > 0; left--) {
      Trunk trunk = enrol(CardKey.read(in), PairKey.read(in));
      trunk.restore(in, this);
      post.queuedBodies += trunk.waiting();
    }
  }
}
