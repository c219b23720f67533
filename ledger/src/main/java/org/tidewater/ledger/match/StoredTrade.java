package org.tidewater.ledger.match;

import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A bid or a decision, as a snapshot has it.
 *
 * @param kept the words of its proof, its secret or its memo, according to its stage
 */
record StoredTrade(Attempt attempt, Tag tag, long refundMillis, Stage stage, Secret kept) {
  void write(ByteWriter out) {
    attempt.write(out);
    tag.write(out);
    kept.write(out.writeLong(refundMillis).writeEnum(stage));
  }

  static StoredTrade read(ByteReader in) {
    return new StoredTrade(
        Attempt.read(in), Tag.read(in), in.readLong(), in.readEnum(Stage.ALL), Secret.read(in));
  }
}
