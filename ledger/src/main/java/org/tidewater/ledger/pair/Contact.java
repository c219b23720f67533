package org.tidewater.ledger.pair;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What a ledger seldom needs to know of a {@link Counterparty}. */
final class Contact {
  final int number;
  final PartyName name;
  final Keyring keys;

  /** As {@link Card#owner}. It never changes, and is null only in books with a card of 0.4.0. */
  @Nullable String owner;

  /** Those on its newest card, even if that is revoked. */
  List<PartyName> names;

  /** While it has a card, and is known to be in another institution. */
  @Nullable Circuit circuit;

  Contact(Post post, int number, PartyName name, int ownGeneration) {
    this.number = number;
    this.name = name;
    this.names = List.of(name);
    this.keys = new Keyring(post, number, ownGeneration);
  }

  boolean needsNewCard() {
    return owner == null && !keys.isEmpty();
  }

  Directory.Entry toEntry() {
    return new Directory.Entry(
        name, List.copyOf(keys.cards()), state(), circuit == null ? 0 : circuit.queued());
  }

  private Directory.State state() {
    if (keys.isEmpty()) {
      return Directory.State.REVOKED;
    } else if (needsNewCard()) {
      return Directory.State.NEEDS_NEW_CARD;
    }
    return circuit == null ? Directory.State.IDLE : circuit.state();
  }

  /** All but its name, with which it is made, and its circuit. */
  void write(ByteWriter out) {
    out.writeNullable(owner, (known, _) -> out.writeString(known));
    keys.write(out.writeList(names, PartyName::write));
  }

  void restore(ByteReader in) {
    owner = in.readNullable(ByteReader::readString);
    names = in.readList(PartyName::read);
    keys.restore(in);
  }
}
