package org.tidewater.ledger.suspense;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One leg in suspense.
 *
 * @param posting where neighbours have it, which its first posting here records
 * @param parked whether it is a credit that has been posted to the suspense account
 * @param isOffset whether it only balances a child's posting, whose own leg is not here
 * @param owner null until somebody says whose it is. A debit then waits until that one can pay
 */
public record SuspenseEntry(
    Settlement settlement,
    Placing posting,
    boolean parked,
    @Nullable Owner owner,
    boolean isOffset) {
  public SuspenseEntry(
      Settlement settlement, Placing posting, boolean parked, @Nullable Owner owner) {
    this(settlement, posting, parked, owner, false);
  }

  /** A settlement's positions on links, and what is kept with it. */
  public record Placing(long parentPosition, long childPosition, Receipt receipt) {
    /** Of a posting that only corrects this ledger's own books. */
    public static Placing inside(Settlement settlement) {
      return inside(settlement, null);
    }

    static Placing inside(Settlement settlement, @Nullable Scope scope) {
      return new Placing(
          0,
          0,
          new Receipt(settlement.attempt().cutoff(), Via.NONE, Seal.NONE, null, Via.NONE, scope));
    }

    public Cause causeOf(Settlement settlement, Cause.@Nullable Origin origin) {
      return new Cause(
          settlement.kind() == Kind.TRADE ? Cause.Kind.TRADE : Cause.Kind.TRANSFER,
          origin,
          new Cause.Proof(settlement.attempt().hash(), settlement.secret()),
          parentPosition,
          childPosition,
          receipt);
    }
  }

  /** Its accounts, and its instruction if that has claimed it. */
  public record Owner(Split split, Cause.@Nullable Origin origin) {}

  int payer() {
    return posting.receipt().ownCode();
  }

  HashLock hash() {
    return settlement.attempt().hash();
  }

  /**
   * For an account that an operator chooses, which may be outside the instruction's own sub-tree.
   */
  Cause.@Nullable Origin hiddenOrigin() {
    Cause.Origin origin = owner == null ? null : owner.origin();
    return origin == null
        ? null
        : new Cause.Origin(origin.client(), origin.reference(), 0, origin.part());
  }

  SuspenseEntry ownedBy(Owner found) {
    return new SuspenseEntry(settlement, posting, parked, found, isOffset);
  }

  JournalLine.Posting asPosting() {
    AccountPath account =
        owner == null
            ? new AccountPath("suspense")
            : owner.split().allocations().getFirst().account();
    return new JournalLine.Posting(
        0,
        0,
        account,
        settlement.leg().asset(),
        settlement.signedUnits(),
        0,
        posting.causeOf(settlement, null));
  }

  void write(ByteWriter out) {
    settlement.write(out);
    posting
        .receipt()
        .write(0, out.writeLong(posting.parentPosition()).writeLong(posting.childPosition()));
    out.writeBoolean(parked).writeNullable(owner, SuspenseEntry::writeOwner).writeBoolean(isOffset);
  }

  private static void writeOwner(Owner owner, ByteWriter out) {
    out.writeList(
        owner.split().allocations(),
        (share, _) -> {
          share.account().write(out);
          share.amount().write(out);
        });
    out.writeNullable(
        owner.origin(),
        (origin, _) -> {
          origin.client().write(out);
          origin.reference().write(out);
          origin.writeRest(out);
        });
  }

  static SuspenseEntry read(ByteReader in) {
    Settlement settlement = Settlement.read(in);
    return new SuspenseEntry(
        settlement,
        new Placing(in.readLong(), in.readLong(), Receipt.read(0, in)),
        in.readBoolean(),
        in.readNullable(_ -> readOwner(settlement.leg().asset(), in)),
        in.readBoolean());
  }

  private static Owner readOwner(Asset asset, ByteReader in) {
    return new Owner(
        new Split(asset, in.readList(_ -> new Allocation(AccountPath.read(in), Amount.read(in)))),
        in.readNullable(_ -> Cause.Origin.read(ClientId.read(in), Reference.read(in), in)));
  }
}
