package org.tidewater.ledger.rebuild;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A posting that the old books lack, or one of theirs whose SETTLED may not have arrived. */
final class Due {
  /** {@code local} is true if this ledger matched the lock, so that another due balances it. */
  record Key(HashLock hash, long cutoffMillis, Tree tree, Direction direction, boolean local) {
    static final Comparator<Key> ORDER =
        Comparator.comparing(Key::hash)
            .thenComparingLong(Key::cutoffMillis)
            .thenComparing(Key::tree)
            .thenComparing(Key::direction)
            .thenComparing(Key::local);

    static Key of(Settlement settlement, boolean local) {
      Attempt attempt = settlement.attempt();
      return new Key(
          attempt.hash(),
          attempt.cutoff().epochMillis(),
          settlement.leg().tree(),
          settlement.direction(),
          local);
    }

    static Key first(HashLock hash, long cutoffMillis) {
      return new Key(hash, cutoffMillis, Tree.SECURITIES, Direction.OUT, false);
    }
  }

  enum Stage {
    NEW,
    /** It has gone to suspense, and a child that is absent may yet own up to it. */
    SUSPENDED,
    /** It is in a child's omnibus, and that child has yet to say whether it has it. */
    BOOKED
  }

  private static final int LOCAL = 1;
  private static final int HAS_SCOPE = 2;
  private static final int HAS_RETURNED = 4;

  final Settlement settlement;
  final boolean local;
  Stage stage = Stage.NEW;
  @Nullable Scope scope;

  /** Whose it is, and who is on its other side, as {@link HolderCode}s. */
  int holder = HolderCode.UNKNOWN;

  int other = HolderCode.UNKNOWN;

  /** Of the parent's SETTLED, or at a root of DECIDED. */
  long abovePosition;

  Seal seal = Seal.NONE;

  /** Of the SETTLED that the child has shown, or 0. */
  long shownPosition;

  /** A child's as it came, or the plain code of the own instruction that locked it. */
  Via via = Via.NONE;

  /** As in {@link Receipt#returned}. */
  Via returned = Via.NONE;

  /** The position that this ledger's journal gives for it. */
  long bookedPosition;

  Due(Settlement settlement, boolean local) {
    this.settlement = settlement;
    this.local = local;
  }

  Attempt attempt() {
    return settlement.attempt();
  }

  Leg leg() {
    return settlement.leg();
  }

  Testimony.Awaited asAwaited() {
    return new Testimony.Awaited(attempt().hash(), leg().tree(), settlement.direction());
  }

  /** Whether it was placed without its child's word, which may have come since. */
  boolean isOfAnEarlierRebuild() {
    return stage == Stage.SUSPENDED
        || (stage == Stage.BOOKED && shownPosition != 0 && shownPosition != bookedPosition);
  }

  void learn(@Nullable Scope stated) {
    scope = scope == null ? stated : scope;
  }

  /** The first to be named stays. */
  void name(int code) {
    if (holder == HolderCode.UNKNOWN) {
      holder = HolderCode.isOwn(code) ? HolderCode.OWN : code;
    }
    if (holder == HolderCode.OWN && code != HolderCode.OWN && HolderCode.isOwn(code)) {
      via = new Via(code);
    }
  }

  SuspenseEntry.Placing placing() {
    Receipt.Decision decision =
        local && abovePosition != 0 ? new Receipt.Decision(abovePosition, Memo.NONE) : null;
    return new SuspenseEntry.Placing(
        local ? 0 : abovePosition,
        bookedPosition,
        new Receipt(attempt().cutoff(), via, seal, decision, returned, scope));
  }

  void write(ByteWriter out) {
    settlement.write(out);
    out.writeByte(
            (local ? LOCAL : 0)
                | (scope == null ? 0 : HAS_SCOPE)
                | (returned.isPresent() ? HAS_RETURNED : 0))
        .writeEnum(stage)
        .writeInt(holder)
        .writeInt(other);
    seal.write(out.writeLong(abovePosition).writeLong(shownPosition).writeLong(bookedPosition));
    via.write(out);
    if (scope != null) {
      scope.write(out);
    }
    if (returned.isPresent()) {
      returned.write(out);
    }
  }

  static Due read(ByteReader in) {
    Settlement settlement = Settlement.read(in);
    int flags = in.readByte();
    Due due = new Due(settlement, (flags & LOCAL) != 0);
    due.stage = in.readEnum(Stage.values());
    due.holder = in.readInt();
    due.other = in.readInt();
    due.abovePosition = in.readLong();
    due.shownPosition = in.readLong();
    due.bookedPosition = in.readLong();
    due.seal = Seal.read(in);
    due.via = Via.read(in);
    due.scope = (flags & HAS_SCOPE) == 0 ? null : Scope.read(in);
    due.returned = (flags & HAS_RETURNED) == 0 ? Via.NONE : Via.read(in);
    return due;
  }
}
