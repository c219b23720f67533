package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.seal.PartOffer;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a trade keeps about settling in parts. Once it has a {@link Progress}, its row's hash and
 * legs are those of its live part.
 *
 * @param own its offer, once that has left; likewise {@code theirs}
 * @param link as {@link PartKey#linkOf}, with its own offer
 */
public record Division(
    @Nullable PartOffer own, @Nullable PartOffer theirs, int link, @Nullable Progress progress) {
  public static final Division NONE = new Division(null, null, 0, null);

  /**
   * The whole trade, and what has settled before its live part.
   *
   * @param knowsAmount false for a buyer that has lost its match. Its {@code cashUnits} then serve
   *     only to seek its parts, and no client may be shown them
   */
  public record Progress(long quantity, long cashUnits, boolean knowsAmount, Match.Parts done) {
    /** That of its live part, from 0. */
    public int number() {
      return done.settled().size();
    }

    public long remainingIn(Tree tree) {
      return (tree == Tree.CASH ? cashUnits : quantity) - done.unitsIn(tree);
    }

    /** It never depends on a balance. */
    public long nextQuantity() {
      return Math.min(done.step(), quantity - done.quantity());
    }

    /** Cash is rounded on the running total, so that the parts add up to the amount. */
    public long nextCashUnits() {
      long upTo = PartRule.shareOf(cashUnits, done.quantity() + nextQuantity(), quantity);
      // A buyer that has lost its match knows the amount only to within a tolerance.
      return Math.max(1, upTo - done.cashUnits());
    }

    /** With one more part settled. That shows such a buyer more of the amount. */
    Progress after(Match.Part part) {
      Match.Parts next = done.and(part);
      return next.quantity() == quantity
          ? new Progress(quantity, next.cashUnits(), true, next)
          : new Progress(quantity, Math.max(cashUnits, next.cashUnits() + 1), knowsAmount, next);
    }

    private void write(ByteWriter out) {
      done.write(out.writeVarint(quantity).writeVarint(cashUnits).writeBoolean(knowsAmount));
    }

    private static Progress read(ByteReader in) {
      return new Progress(in.readVarint(), in.readVarint(), in.readBoolean(), Match.Parts.read(in));
    }
  }

  public Division offering(PartOffer offer, int itsLink) {
    return new Division(offer, theirs, itsLink, progress);
  }

  public Division hearing(PartOffer offer) {
    return new Division(own, offer, link, progress);
  }

  public Division at(@Nullable Progress reached) {
    return new Division(own, theirs, link, reached);
  }

  /** Whether it can work out its parts' secrets. Only a loss leaves it parts without that. */
  public boolean isAgreed() {
    return own != null && theirs != null;
  }

  public void write(ByteWriter out) {
    out.writeNullable(own, PartOffer::write).writeNullable(theirs, PartOffer::write);
    out.writeVarint(link).writeNullable(progress, Progress::write);
  }

  public static Division read(ByteReader in) {
    return new Division(
        in.readNullable(PartOffer::read),
        in.readNullable(PartOffer::read),
        (int) in.readVarint(),
        in.readNullable(Progress::read));
  }
}
