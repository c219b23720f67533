package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** Reads the orders that release 0.1 left in its snapshots and outcomes. */
final class VersionOneOrders {
  private static final Side[] SIDES = Side.values();

  private VersionOneOrders() {}

  static Order read(int tag, ByteReader in, Abridgement abridgement) {
    return switch (tag) {
      case 1 ->
          new Order.Settle(
              in.readEnum(SIDES),
              in.readNullable(_ -> readSplit(in, abridgement)),
              in.readNullable(_ -> readSplit(in, abridgement)),
              Deadline.read(in),
              Scope.read(in),
              in.readByte(),
              in.readNullable(Ticket::readLevelZero),
              SettlementDate.utc(in.readLong()),
              in.readBoolean(),
              PartyNames.NONE,
              0);
      case 2 -> new Order.Move(AccountPath.read(in), AccountPath.read(in), Leg.read(in));
      case 3 -> new Order.Issue(AccountPath.read(in), Leg.read(in));
      case 4 -> new Order.Redeem(AccountPath.read(in), Leg.read(in));
      default -> throw new MalformedException("no such order: " + tag);
    };
  }

  private static Split readSplit(ByteReader in, Abridgement abridgement) {
    Shares shares = new Shares(Asset.read(in), in.readCount(), null);
    for (int place = 0; place < shares.count(); place++) {
      shares.set(place, in.share(in.readInt(), Shares.Name::new), Amount.read(in).units());
    }
    return shares.split(abridgement, null);
  }
}
