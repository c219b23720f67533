package org.tidewater.ledger.pair;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.PartyName;

/** What a ledger seldom needs to know of a {@link Counterparty}. */
final class Contact {
  final int number;
  final PartyName name;
  final Keyring keys;

  /** Once its card and this ledger both have an institution's key. */
  @Nullable Circuit circuit;

  Contact(Post post, int number, PartyName name, int ownGeneration) {
    this.number = number;
    this.name = name;
    this.keys = new Keyring(post, number, ownGeneration);
  }

  @Nullable Circuit circuitInUse() {
    return circuit != null && circuit.isInUse() ? circuit : null;
  }

  /** It has no channel until one of the two has had something to say. */
  Directory.Entry toEntry(@Nullable Conduit channel) {
    Directory.State state = channel == null ? Directory.State.IDLE : channel.state();
    return new Directory.Entry(
        name,
        List.copyOf(keys.cards()),
        keys.isEmpty() ? Directory.State.REVOKED : state,
        channel == null ? 0 : channel.queued());
  }
}
