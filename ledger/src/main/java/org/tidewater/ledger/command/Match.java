package org.tidewater.ledger.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How far an instruction by name has come with its counterparty.
 *
 * @param agreed null while it is unmatched
 * @param isUnconfirmed it is not matched here, but has agreed to a taker whose last answer has not
 *     come. That taker may be matched.
 * @param original once it is amended, a checksum of its first order, by which a repeat of that is
 *     known
 * @param amendedMillis when its present version was taken, or 0 if that is its first or is unknown
 * @param nearest only in a read of the whole order of one that is open and unmatched
 */
public record Match(
    @Nullable Agreed agreed,
    boolean isUnconfirmed,
    boolean counterpartyCancels,
    int original,
    long amendedMillis,
    @Nullable NearMiss nearest) {
  /**
   * What settles, which may differ from what this side instructed.
   *
   * @param cashUnits the seller's amount, or 0 if no cash moves
   * @param deadline the earlier of the two
   * @param date as in {@link SettlementDate#orLater}
   */
  public record Agreed(long cashUnits, Deadline deadline, SettlementDate date) {
    /** Whether neither side has stated a time or a deadline. */
    public boolean isByTheDay() {
      return date.isDayThatEndsAt(deadline.epochMillis() - Order.Settle.MOST_LATE_MILLIS);
    }

    /** {@code nearMillis} is the deadline that it most likely has. */
    public void write(long nearMillis, ByteWriter out) {
      Compact.writeNear(deadline.epochMillis(), nearMillis, out.writeVarint(cashUnits));
      date.write(out);
    }

    public static Agreed read(long nearMillis, ByteReader in) {
      return new Agreed(
          in.readVarint(), new Deadline(Compact.readNear(in, nearMillis)), SettlementDate.read(in));
    }
  }

  /** The allegement that is most like an instruction, and the terms that keep the two apart. */
  public record NearMiss(Allegement allegement, List<Field> differences) {}

  private static final int COUNTERPARTY_CANCELS = 1;
  private static final int AMENDED = 2;

  /** Outcomes store one by its place here. */
  private enum Stage {
    UNMATCHED,
    MATCHED,
    UNCONFIRMED
  }

  public boolean isMatched() {
    return agreed != null;
  }

  /** Leaves out {@link #nearest}. */
  public void write(long deadlineMillis, ByteWriter out) {
    if (agreed != null) {
      agreed.write(deadlineMillis, out.writeEnum(Stage.MATCHED));
    } else {
      out.writeEnum(isUnconfirmed ? Stage.UNCONFIRMED : Stage.UNMATCHED);
    }
    out.writeByte(
        (counterpartyCancels ? COUNTERPARTY_CANCELS : 0) | (amendedMillis != 0 ? AMENDED : 0));
    out.writeVarint(Integer.toUnsignedLong(original));
    if (amendedMillis != 0) {
      out.writeVarint(amendedMillis);
    }
  }

  public static Match read(long deadlineMillis, ByteReader in) {
    Stage stage = in.readEnum(Stage.values());
    Agreed agreed = stage == Stage.MATCHED ? Agreed.read(deadlineMillis, in) : null;
    int flags = in.readByte();
    return new Match(
        agreed,
        stage == Stage.UNCONFIRMED,
        (flags & COUNTERPARTY_CANCELS) != 0,
        (int) in.readVarint(),
        (flags & AMENDED) != 0 ? in.readVarint() : 0,
        null);
  }
}
