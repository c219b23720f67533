package org.tidewater.ledger.archive;

import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.HashLock;

/** Digests for the index. */
record Keys(Salt salt) {
  private static final long SECRET_BIT = Long.MIN_VALUE;

  /** All the spellings of one text share it. */
  long ofReference(int client, Reference reference) {
    return salt.of(reference.composed(), client);
  }

  /** A hash's two uses share a place in the index, since a buyer asks after both. */
  long ofHash(HashLock hash, boolean holdsSecret) {
    return salt.of(hash, 0) ^ (holdsSecret ? SECRET_BIT : 0);
  }

  long ofEvent(int client, long event) {
    return salt.of(client, event);
  }
}
