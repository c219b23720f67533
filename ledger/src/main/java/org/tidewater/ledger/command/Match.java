package org.tidewater.ledger.command;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;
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
 * @param detail null for nearly all
 * @param struck unknown while it is unmatched
 */
public record Match(
    @Nullable Agreed agreed,
    boolean isUnconfirmed,
    boolean counterpartyCancels,
    int original,
    long amendedMillis,
    @Nullable Detail detail,
    Struck struck) {
  /** Only an unmatched one has the first, and only a matched one the second. */
  public sealed interface Detail permits NearMiss, Parts {}

  /**
   * What settles, which may differ from what this side instructed.
   *
   * @param cashUnits the seller's amount. It is 0 if no cash moves, or if a buyer has lost it and
   *     found only some parts
   * @param deadline the earlier of the two
   * @param date as in {@link SettlementDate#orLater}
   */
  public record Agreed(long cashUnits, Deadline deadline, SettlementDate date) {
    public boolean hasAmount() {
      return cashUnits != 0;
    }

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
  public record NearMiss(Allegement allegement, List<Field> differences) implements Detail {}

  /**
   * One part that has settled, at that time here. Its quantity is in the units of its order.
   *
   * @param cutoffMillis of the attempt that settled it, or 0 if 0.6.0 booked it
   */
  public record Part(
      HashLock hash, long quantity, long cashUnits, long settledMillis, long cutoffMillis) {
    /** In place of the quantity, which is never 0. */
    private static final long CUTOFF_FOLLOWS = 0;

    private void write(ByteWriter out) {
      hash.write(out);
      if (cutoffMillis != 0) {
        out.writeVarint(CUTOFF_FOLLOWS).writeVarint(cutoffMillis);
      }
      out.writeVarint(quantity).writeVarint(cashUnits).writeVarint(settledMillis);
    }

    private static Part read(ByteReader in) {
      HashLock hash = HashLock.read(in);
      long first = in.readVarint();
      long cutoffMillis = first == CUTOFF_FOLLOWS ? in.readVarint() : 0;
      long quantity = first == CUTOFF_FOLLOWS ? in.readVarint() : first;
      return new Part(hash, quantity, in.readVarint(), in.readVarint(), cutoffMillis);
    }
  }

  /**
   * How far a trade that goes in parts has come.
   *
   * @param step the quantity of each part but the last
   * @param rest once it is partly settled, how the rest ended: expired, cancelled or lost
   */
  public record Parts(long step, List<Part> settled, @Nullable Status rest) implements Detail {
    public long quantity() {
      return settled.stream().mapToLong(Part::quantity).sum();
    }

    public long cashUnits() {
      return settled.stream().mapToLong(Part::cashUnits).sum();
    }

    public Parts and(Part next) {
      return new Parts(step, Stream.concat(settled.stream(), Stream.of(next)).toList(), null);
    }

    public Parts ending(@Nullable Status how) {
      return new Parts(step, settled, how);
    }

    public void write(ByteWriter out) {
      out.writeVarint(step).writeList(settled, Part::write);
      out.writeNullable(rest, (status, to) -> to.writeEnum(status));
    }

    public static Parts read(ByteReader in) {
      return new Parts(
          in.readVarint(),
          List.copyOf(in.readList(Part::read)),
          in.readNullable(from -> from.readEnum(Status.values())));
    }

    public long unitsIn(Tree tree) {
      return tree == Tree.CASH ? cashUnits() : quantity();
    }
  }

  private static final int COUNTERPARTY_CANCELS = 1;
  private static final int AMENDED = 2;
  private static final int IN_PARTS = 4;
  private static final int GUESSED = 8;
  private static final int STRUCK = 16;

  /** Outcomes store one by its place here. */
  private enum Stage {
    UNMATCHED,
    MATCHED,
    UNCONFIRMED
  }

  public boolean isMatched() {
    return agreed != null;
  }

  /** Only in a read of the whole order of one that is open and unmatched. */
  public @Nullable NearMiss nearest() {
    return detail instanceof NearMiss miss ? miss : null;
  }

  public @Nullable Parts parts() {
    return detail instanceof Parts parts ? parts : null;
  }

  /** Leaves out {@link #nearest}. */
  public void write(long deadlineMillis, ByteWriter out) {
    if (agreed != null) {
      agreed.write(deadlineMillis, out.writeEnum(Stage.MATCHED));
    } else {
      out.writeEnum(isUnconfirmed ? Stage.UNCONFIRMED : Stage.UNMATCHED);
    }
    int striking = !struck.isKnown() ? 0 : struck.equals(Struck.BY_GUESS) ? GUESSED : STRUCK;
    out.writeByte(
        striking
            | (counterpartyCancels ? COUNTERPARTY_CANCELS : 0)
            | (amendedMillis != 0 ? AMENDED : 0)
            | (detail instanceof Parts ? IN_PARTS : 0));
    out.writeVarint(Integer.toUnsignedLong(original));
    if (amendedMillis != 0) {
      out.writeVarint(amendedMillis);
    }
    if (detail instanceof Parts parts) {
      parts.write(out);
    }
    if (striking == STRUCK) {
      struck.write(out);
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
        (flags & IN_PARTS) != 0 ? Parts.read(in) : null,
        (flags & STRUCK) != 0
            ? Struck.read(in)
            : (flags & GUESSED) != 0 ? Struck.BY_GUESS : Struck.UNKNOWN);
  }
}
