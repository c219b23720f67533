package org.tidewater.ledger.pair;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.wire.ByteReader;

/**
 * An institution's one channel to each other institution, which all their ledgers share. So its
 * doors, its boxes and its notes are the same whichever of them trade. Only its top ledger has any.
 */
final class Trunks implements Counterparties.Listener {
  /** The boxes of trunks are labelled from here, above those of any counterparty. */
  static final int LABELS = 1 << 20;

  private static final int MOST = 16_384;
  private static final int MOST_QUEUED = 64 * Conduit.MOST_QUEUED;

  private static final int MOST_MISSED = 1_024;
  private static final PartyName NAME = new PartyName("trunk");

  /** Each institution is a contact here, whose one card has that institution's key. */
  final Post post;

  private final InstitutionKey key;
  private final Switchboard switchboard;
  private final Map<CardKey, Contact> byKey = new LinkedHashMap<>();

  /** Circuits whose parcels came before anybody here had joined them, the oldest first. */
  private final SequencedSet<Long> missed = new LinkedHashSet<>();

  Trunks(Post pairs, InstitutionKey key, Switchboard switchboard) {
    this.post = new Post(pairs, LABELS);
    this.key = key;
    this.switchboard = switchboard;
    post.listener = this;
  }

  void open(CardKey institution) {
    if (byKey.containsKey(institution)) {
      return;
    }
    PairKey shared = byKey.size() < MOST ? key.sharedWith(institution, post.ciphers) : null;
    if (shared == null) {
      post.context.raise(Alarm.BOXES_REFUSED);
      return;
    }
    post.stirOwnEntropy();
    Contact contact = post.enrol(NAME, 1);
    contact.keys.add(new Card(NAME, List.of(), 1, institution), List.of(shared));
    byKey.put(institution, contact);
    post.planDoors();
    post.spare.plan();
  }

  /** A return that does not fit restarts the trunk, which tells the other side of a loss too. */
  boolean send(CardKey institution, Parcel parcel) {
    Contact contact = byKey.get(institution);
    if (contact == null) {
      return false;
    }
    Channel channel = post.channel(contact.number);
    boolean fits = enqueue(contact.number, parcel);
    channel.offer();
    if (!fits && parcel.kind() == Parcel.Kind.RETURN) {
      post.context.later(() -> {
        channel.renew();
        channel.advance();
      });
    }
    return fits;
  }

  private boolean enqueue(int trunk, Parcel parcel) {
    ParcelQueue queue = post.waiting.computeIfAbsent(trunk, _ -> new ParcelQueue());
    if (queue.size() >= MOST_QUEUED) {
      return false;
    }
    queue.add(parcel);
    post.queuedBodies++;
    return true;
  }

  private CardKey keyOf(Counterparty institution) {
    return post.contact(institution.number()).keys.cards().getFirst().key();
  }

  @Override
  public void received(Counterparty from, ByteReader body) {
    Parcel parcel = Parcel.of(body.readRaw(body.remaining()));
    long circuit = Parcel.circuitOf(parcel.pair(), keyOf(from));
    if (switchboard.leadsTo(circuit, keyOf(from))) {
      switchboard.passDown(
          circuit,
          parcel,
          new Parcel.Postmark(from.level(), post.channel(from.number()).theirBacklog()));
    } else if (parcel.kind() != Parcel.Kind.RETURN) {
      var _ = send(keyOf(from), parcel.returned());
      if (missed.add(circuit) && missed.size() > MOST_MISSED) {
        missed.removeFirst();
      }
    }
  }

  /** True once. Its caller would otherwise try again only after many seconds. */
  boolean takeMissed(long circuit) {
    return missed.remove(circuit);
  }

  @Override
  public void acknowledged(Counterparty by, byte[] body) {
    Parcel parcel = Parcel.of(body);
    if (parcel.kind() != Parcel.Kind.RETURN) {
      switchboard.tell(Parcel.circuitOf(parcel.pair(), keyOf(by)), Message.Carried.Fate.TAKEN);
    }
  }

  @Override
  public void restarted(Counterparty with) {
    ParcelQueue dropped = post.waiting.remove(with.number());
    post.queuedBodies -= dropped == null ? 0 : dropped.size();
    switchboard.lostTrunk(keyOf(with));
  }

  /** A channel takes parcels as it has boxes for them. */
  @Override
  public void hasRoom(Counterparty to) {}

  /** Only a ledger's own card is ever revoked. */
  @Override
  public void revoked(Counterparty whose) {}

  Frozen freeze() {
    Map<Integer, List<Parcel>> queues = new TreeMap<>();
    post.waiting.forEach((trunk, queue) -> queues.put(trunk, queue.toList()));
    return Frozen.inOrder(
        Frozen.copyOf(out ->
            out.writeLong(post.doorsMillis)
                .writeList(missed, (circuit, _) -> out.writeLong(circuit))),
        post.freezeContacts(),
        out ->
            out.writeList(
                queues.entrySet(),
                (queue, _) ->
                    out.writeInt(queue.getKey())
                        .writeList(
                            queue.getValue(), (parcel, _) -> out.writeBytes(parcel.toBody()))));
  }

  void restore(ByteReader in) {
    post.doorsMillis = in.readLong();
    missed.addAll(in.readList(ByteReader::readLong));
    post.restoreContacts(in, each -> byKey.put(each.keys.cards().getFirst().key(), each));
    for (int left = in.readCount(); left > 0; left--) {
      int trunk = in.readInt();
      in.readList(ByteReader::readBytes).forEach(body -> enqueue(trunk, Parcel.of(body)));
    }
  }
}
