package org.tidewater.ledger.archive;

import java.util.OptionalInt;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A refusal that binds every copy that was sent before it.
 *
 * @param count how many times its subject had been refused before
 * @param number its place among its client's refusals, or {@link #FOR_GOOD}
 * @param content a checksum of what was asked, which tells a copy from another request
 */
public record StoredRefusal(long count, long number, Result.Refused answer, int content) {
  /** No sender can have seen this number, so none can try again. */
  public static final long FOR_GOOD = Long.MAX_VALUE;

  /** By name, since it outlasts many releases. */
  void write(ByteWriter out) {
    out.writeVarint(number == FOR_GOOD ? 0 : number).writeInt(content);
    Compact.writeText(answer.reason().name(), out);
    Compact.writeText(answer.field().name(), out);
    out.writeVarint(answer.allocation().orElse(-1) + 1L);
  }

  static StoredRefusal read(long count, ByteReader in) {
    long number = in.readVarint();
    int content = in.readInt();
    Refusal reason = Refusal.valueOf(Compact.readText(in));
    Field field = Field.valueOf(Compact.readText(in));
    int place = (int) in.readVarint() - 1;
    OptionalInt allocation = place < 0 ? OptionalInt.empty() : OptionalInt.of(place);
    return new StoredRefusal(
        count,
        number == 0 ? FOR_GOOD : number,
        new Result.Refused(reason, field, allocation),
        content);
  }
}
