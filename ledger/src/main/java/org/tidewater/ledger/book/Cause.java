package org.tidewater.ledger.book;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Why a balance changes.
 *
 * @param origin the instruction, if it is this ledger's own
 * @param proof present for a trade or a transfer
 * @param parentPosition of the parent's SETTLED on its link; 0 if this ledger decided
 * @param childPosition of the SETTLED that tells the child whose omnibus this is; otherwise 0
 * @param receipt present with the proof, unless an earlier release made the posting
 */
public record Cause(
    Kind kind,
    @Nullable Origin origin,
    @Nullable Proof proof,
    long parentPosition,
    long childPosition,
    @Nullable Receipt receipt) {
  public Cause(
      Kind kind,
      @Nullable Origin origin,
      @Nullable Proof proof,
      long parentPosition,
      long childPosition) {
    this(kind, origin, proof, parentPosition, childPosition, null);
  }

  /** Stored by position, so constants are only ever appended. */
  public enum Kind {
    TRADE,
    TRANSFER,
    MOVE,
    ISSUE,
    REDEEM,
    /** A corporate action's proceeds. Its origin's reference is the action's id. */
    INCOME
  }

  /**
   * One of this ledger's own instructions.
   *
   * @param sharedDepth how many leading segments all its accounts have in common. Only those who
   *     may see that whole group may see the instruction.
   * @param part only for a part of a trade
   */
  public record Origin(ClientId client, Reference reference, int sharedDepth, @Nullable Part part) {
    private static final int HAS_PART = 0x40;

    public Origin(ClientId client, Reference reference, int sharedDepth) {
      this(client, reference, sharedDepth, null);
    }

    /** All but its names. */
    public void writeRest(ByteWriter out) {
      out.writeByte(sharedDepth | (part == null ? 0 : HAS_PART));
      if (part != null) {
        part.security().write(out);
        out.writeVarint(part.settledUnits()).writeVarint(part.remainingUnits());
      }
    }

    public static Origin read(ClientId client, Reference reference, ByteReader in) {
      int first = in.readByte();
      return new Origin(client, reference, first & ~HAS_PART, readPart(first, in));
    }

    public static void skipRest(ByteReader in) {
      var _ = readPart(in.readByte(), in);
    }

    private static @Nullable Part readPart(int first, ByteReader in) {
      return (first & HAS_PART) == 0
          ? null
          : new Part(Asset.read(in), in.readVarint(), in.readVarint());
    }

    public static Origin of(ClientId client, Reference reference, Order order) {
      int sharedDepth =
          switch (order) {
            case Order.Settle settle -> sharedDepth(settle);
            case Order.Move move -> move.from().sharedDepth(move.to());
            case Order.Issue issue -> issue.account().depth();
            case Order.Redeem redeem -> redeem.account().depth();
          };
      return new Origin(client, reference, sharedDepth);
    }

    private static int sharedDepth(Order.Settle order) {
      Split some = requireNonNull(order.securities() != null ? order.securities() : order.cash());
      AccountPath first = some.allocations().getFirst().account();
      return Math.min(
          first.depth(),
          Math.min(sharedDepth(first, order.securities()), sharedDepth(first, order.cash())));
    }

    private static int sharedDepth(AccountPath account, @Nullable Split split) {
      int depth = AccountPath.MAX_SEGMENTS;
      for (int i = 0; split != null && i < split.allocations().size(); i++) {
        AccountPath other = split.allocations().get(i).account();
        depth = other.equals(account) ? depth : Math.min(depth, account.sharedDepth(other));
      }
      return depth;
    }
  }

  /** How far a trade has come with this part. A posting outlasts its instruction, so it says so. */
  public record Part(Asset security, long settledUnits, long remainingUnits) {}

  /** The secret that settled a lock, and the hash that it had to open. */
  public record Proof(HashLock hash, Secret secret) {}

  /** A move, an issue or a redemption, which concerns no neighbour. */
  public static Cause local(Kind kind, Command.Instruct request) {
    return new Cause(
        kind, Origin.of(request.client(), request.reference(), request.order()), null, 0, 0);
  }
}
