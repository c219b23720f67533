package org.tidewater.ledger.archive;

import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Digests for the indexes. They are stored, so every replica uses the same secret, which the ledger
 * takes from its first request.
 */
final class Keys {
  private Salt salt = Salt.NONE;

  /** Only the first call counts, and it must come before any key is stored. */
  void seed(long entropy, long nowMillis) {
    if (salt.secret() == Salt.NONE.secret()) {
      salt = new Salt(Salt.NONE.of(entropy, nowMillis));
    }
  }

  /** For another thread. */
  Keys copy() {
    Keys copy = new Keys();
    copy.salt = salt;
    return copy;
  }

  long secret() {
    return salt.secret();
  }

  /** All the spellings of one text share it. */
  long ofReference(ClientId client, Reference reference) {
    return of(Subject.reference(client, reference), 0);
  }

  /** {@code count} is how many times it had been refused before. */
  long of(Subject subject, long count) {
    return salt.of(subject.text(), salt.of(subject.owner(), count << Byte.SIZE | subject.kind()));
  }

  /** A hash's two uses share it, since a buyer asks after both. */
  long ofHash(HashLock hash) {
    return salt.of(hash, 0);
  }

  long ofEvent(int client, long event) {
    return salt.of(client, event);
  }

  void write(ByteWriter out) {
    out.writeLong(salt.secret());
  }

  void restore(ByteReader in) {
    salt = new Salt(in.readLong());
  }
}
