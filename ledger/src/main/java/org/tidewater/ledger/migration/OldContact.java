package org.tidewater.ledger.migration;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A counterparty or a trunk, as versions 4 and 5 stored both. */
record OldContact(
    PartyName name,
    int knownGeneration,
    List<Card> cards,
    List<CardKey> revoked,
    List<Key> keys,
    @Nullable Channel channel) {
  record Key(int theirGeneration, PairKey pair, Address door, boolean isDoorOpen) {
    static Key read(ByteReader in) {
      return new Key(in.readInt(), PairKey.read(in), Address.read(in), in.readBoolean());
    }
  }

  /** {@code stored} is all of it, in a layout that has not changed. */
  record Channel(List<Address> granted, ByteWriter stored) {
    /** Seven counts, four flags and three times. */
    private static final int FIXED_BYTES = 7 * Integer.BYTES + 4 + 3 * Long.BYTES;

    static Channel read(ByteReader in) {
      Transcript copy = new Transcript(0, in, new ByteWriter()).list(Long.BYTES);
      List<Address> granted = in.readList(Address::read);
      copy.out().writeList(granted, Address::write);
      copy.bytes(FIXED_BYTES).list(copy::text).list(copy::text);
      return new Channel(granted, copy.out());
    }
  }

  /** The channels follow the last of them. */
  static List<OldContact> readAll(ByteReader in) {
    record Head(OldContact contact, boolean hasChannel) {}
    return in
        .readList(_ ->
            new Head(
                new OldContact(
                    PartyName.read(in),
                    in.readInt(),
                    in.readList(Card::read),
                    in.readList(CardKey::read),
                    in.readList(Key::read),
                    null),
                in.readBoolean()))
        .stream()
        .map(head -> head.hasChannel ? head.contact.with(Channel.read(in)) : head.contact)
        .toList();
  }

  private OldContact with(Channel open) {
    return new OldContact(name, knownGeneration, cards, revoked, keys, open);
  }

  /** That of its newest card. */
  Optional<String> owner() {
    return cards.isEmpty() ? Optional.empty() : cards.getLast().owner();
  }
}
