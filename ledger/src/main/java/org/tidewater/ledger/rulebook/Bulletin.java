package org.tidewater.ledger.rulebook;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.tidewater.protocol.value.Tolerance;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** One thing that the depository publishes, which every ledger takes whole or not at all. */
public sealed interface Bulletin permits BusinessCalendar, Bulletin.Tolerances, Bulletin.Listed {
  /** Of tolerances, of instruments, or of holidays. */
  int MOST_ITEMS = 1_000;

  /** They replace all earlier ones. */
  record Tolerances(List<Tolerance> byCurrency) implements Bulletin {
    public Tolerances {
      byCurrency = checked(byCurrency, one -> one.currency().packed(), "currencies");
    }
  }

  /**
   * More instruments.
   *
   * @param isLast false if the list lacks some that are in issue until the next bulletin
   */
  record Listed(List<Instrument> instruments, boolean isLast) implements Bulletin {
    public Listed {
      instruments = checked(instruments, one -> one.asset().stem(), "ISINs");
    }
  }

  private static <T> List<T> checked(List<T> items, ToLongFunction<T> key, String what) {
    if (items.size() > MOST_ITEMS
        || items.stream().mapToLong(key).distinct().count() < items.size()) {
      throw new IllegalArgumentException(
          "give at most " + MOST_ITEMS + " " + what + ", and each once");
    }
    return items.stream().sorted(Comparator.comparingLong(key)).toList();
  }

  default void write(ByteWriter out) {
    switch (this) {
      case BusinessCalendar calendar -> calendar.writeFields(out.writeByte(1));
      case Tolerances(var all) -> out.writeByte(2).writeList(all, Tolerance::write);
      case Listed(var all, var isLast) ->
          out.writeByte(3).writeList(all, Instrument::write).writeBoolean(isLast);
    }
  }

  static Bulletin read(ByteReader in) {
    return switch (in.readByte()) {
      case 1 -> BusinessCalendar.readFields(in);
      case 2 -> new Tolerances(in.readList(Tolerance::read));
      case 3 -> new Listed(in.readList(Instrument::read), in.readBoolean());
      default -> throw new MalformedException("no such bulletin");
    };
  }
}
