package org.tidewater.ledger.context;

import java.util.EnumMap;
import java.util.Map;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The limits that a ledger was founded with, as operators have since raised them through its log.
 * None is ever lowered, so no table is found over its limit, and a late copy undoes nothing.
 */
final class LoggedLimits {
  private final Map<Limit, Integer> raised = new EnumMap<>(Limit.class);
  private Limits current;

  LoggedLimits(Limits founding) {
    current = founding;
  }

  Limits current() {
    return current;
  }

  Result raise(Limit limit, int value) {
    if (value < current.of(limit)) {
      return new Result.Refused(Refusal.LIMIT_LOWERED, Field.VALUE);
    }
    raised.put(limit, value);
    current = current.atLeast(raised);
    return Result.DONE;
  }

  void write(ByteWriter out) {
    out.writeList(
        raised.entrySet(), (one, to) -> to.writeEnum(one.getKey()).writeInt(one.getValue()));
  }

  void restore(ByteReader in) {
    for (int left = in.isBefore(2) ? 0 : in.readCount(); left > 0; left--) {
      raised.put(in.readEnum(Limit.values()), in.readInt());
    }
    current = current.atLeast(raised);
  }
}
