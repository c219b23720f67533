package org.tidewater.ledger.book;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What is kept with a settlement's posting so that a neighbour can be rebuilt from it.
 *
 * @param via the child's, if this is its omnibus. Otherwise see {@link #ownCode}
 * @param seal the parent's
 * @param decision at a root, with the payer's posting of a trade
 * @param returned null unless a rebuild made the posting, which is then not in the order of any
 *     link. For an institution's debit, its own via as the parent gave that back
 * @param scope who decided it, where an institution or a fund could not otherwise tell
 */
public record Receipt(
    Cutoff cutoff,
    Via via,
    Seal seal,
    @Nullable Decision decision,
    @Nullable Via returned,
    @Nullable Scope scope) {
  // Flags below the cut-off's distance from the posting's time.
  private static final int HAS_VIA = 1;
  private static final int HAS_SEAL = 2;
  private static final int HAS_DECISION = 4;
  private static final int REBUILT = 8;
  private static final int FLAG_BITS = 4;

  /** No ledger keeps both, so a scope is stored as a decision at a position that no link has. */
  private static final long SCOPE_FOLLOWS = 0;

  /** Likewise for a returned via. A flag then says whether a decision or a scope follows it. */
  private static final long VIA_FOLLOWS = Long.MAX_VALUE;

  /** The position of a trade's DECIDED on the roots' link, and the other root's memo. */
  public record Decision(long position, Memo memo) {}

  public boolean rebuilt() {
    return returned != null;
  }

  /**
   * Of a debit that is no child's, and was rebuilt or reallocated: the {@link HolderCode} of the
   * instruction that paid.
   */
  public int ownCode() {
    return HolderCode.isOwn(via.bits()) ? via.bits() : HolderCode.OWN;
  }

  public void write(long postedMillis, ByteWriter out) {
    Via kept = requireNonNullElse(returned, Via.NONE);
    boolean hasMore = decision != null || scope != null;
    int flags =
        (via.isPresent() ? HAS_VIA : 0)
            | (seal.isPresent() ? HAS_SEAL : 0)
            | (hasMore || kept.isPresent() ? HAS_DECISION : 0)
            | (rebuilt() ? REBUILT : 0);
    Compact.writeNear((cutoff.epochMillis() - postedMillis) << FLAG_BITS | flags, 0, out);
    if (via.isPresent()) {
      via.write(out);
    }
    if (seal.isPresent()) {
      seal.write(out);
    }
    if (kept.isPresent()) {
      Compact.writeNumber(VIA_FOLLOWS, out);
      kept.write(out);
      out.writeBoolean(hasMore);
    }
    if (decision != null) {
      Compact.writeNumber(decision.position(), out);
      decision.memo().write(out);
    } else if (scope != null) {
      Compact.writeNumber(SCOPE_FOLLOWS, out);
      scope.write(out);
    }
  }

  public static Receipt read(long postedMillis, ByteReader in) {
    long word = Compact.readNear(in, 0);
    Via via = (word & HAS_VIA) == 0 ? Via.NONE : Via.read(in);
    Seal seal = (word & HAS_SEAL) == 0 ? Seal.NONE : Seal.read(in);
    boolean hasMore = (word & HAS_DECISION) != 0;
    long position = hasMore ? Compact.readNumber(in) : SCOPE_FOLLOWS;
    Via returned = Via.NONE;
    if (position == VIA_FOLLOWS) {
      returned = Via.read(in);
      hasMore = in.readBoolean();
      position = hasMore ? Compact.readNumber(in) : SCOPE_FOLLOWS;
    }
    return new Receipt(
        new Cutoff(postedMillis + (word >> FLAG_BITS)),
        via,
        seal,
        position == SCOPE_FOLLOWS ? null : new Decision(position, Memo.read(in)),
        (word & REBUILT) == 0 ? null : returned,
        hasMore && position == SCOPE_FOLLOWS ? Scope.read(in) : null);
  }
}
