package org.tidewater.ledger.trade;

import java.util.List;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.trade.PartyRow.Course;
import org.tidewater.ledger.trade.PartyRow.Getting;
import org.tidewater.ledger.trade.PartyRow.Giving;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A party in a snapshot. Its row's layout is no part of the format. */
final class PartyCodec {
  /** Makes the row of a party as it was instructed. */
  interface Maker {
    PartyRow make(long number, Command.Instruct request, HashLock hash);
  }

  private static final Phase[] PHASES = Phase.values();

  private static final int DECOY = 0x40;
  private static final int TAGGED = 0x20;
  private static final int AWAITS_CLAIM = 0x04;
  private static final int PREDATES_LOSS = 0x02;

  private PartyCodec() {}

  static void write(PartyRow row, Ladder ladder, ByteWriter out) {
    row.client().write(out.writeLong(row.number()));
    row.reference().write(out);
    Order.Settle order = row.order();
    OrderCodec.write(order, out);
    row.hash().write(out);
    out.writeNullable(row.holdsSecret() ? row.secret() : null, Secret::write);
    row.tag().write(out);

    out.writeBoolean(row.getting() == Getting.EXPECTING)
        .writeNullable(row.lockOf(Direction.OUT), Cutoff::write)
        .writeNullable(row.lockOf(Direction.IN), Cutoff::write)
        .writeBoolean(row.giving() == Giving.PAID)
        .writeBoolean(row.getting() == Getting.RECEIVED)
        .writeBoolean(row.course() == Course.CANCELLING)
        .writeBoolean(row.course() == Course.FINISHED);
    out.writeByte(row.failures()).writeLong(row.restsUntilMillis()).writeLong(row.timerMillis());
    row.hold().write(out);
    out.writeByte(
        (row.isDecoy() ? DECOY : 0)
            | (row.isTagged() ? TAGGED : 0)
            | (row.awaitsClaim() ? AWAITS_CLAIM : 0)
            | (row.predatesLoss() ? PREDATES_LOSS : 0)
            | (row.isShadowed() ? 1 : 0));
    row.timeline(ladder.expiryMillis(row.deadline())).write(out.writeByte(row.priority()));
    row.priorityRevision().write(out);
    out.writeEnum(row.phase()).writeBoolean(row.isAnswered()).writeByte(row.refunds());
    out.writeVarint(row.stalledMillis()).writeVarint(row.askedMillis());
    out.writeVarint(row.lookMillis()).writeVarint(row.decidedMillis());
    row.writeClaim(out);
    if (row.isByName()) {
      row.writeNaming(out);
    }
    if (Days.mayConcern(order)) {
      row.writeDays(out);
    }
  }

  static PartyRow read(ByteReader in, Maker maker, Book book) {
    long number = in.readLong();
    ClientId client = ClientId.read(in);
    Reference reference = Reference.read(in);
    Order.Settle order = (Order.Settle) OrderCodec.read(in);
    HashLock hash = HashLock.read(in);
    Secret secret = in.readNullable(Secret::read);
    Tag tag = Tag.read(in);
    PartyRow row =
        maker.make(number, new Command.Instruct(client, reference, order, secret, 0, tag), hash);

    row.become(in.readBoolean() ? Getting.EXPECTING : Getting.OPEN);
    for (Direction direction : List.of(Direction.OUT, Direction.IN)) {
      if (in.readBoolean()) {
        row.lock(direction, Cutoff.read(in));
      }
    }
    row.become(in.readBoolean() ? Giving.PAID : row.giving());
    row.become(in.readBoolean() ? Getting.RECEIVED : row.getting());
    row.become(in.readBoolean() ? Course.CANCELLING : Course.WANTED);
    row.become(in.readBoolean() ? Course.FINISHED : row.course());
    row.setBackoff(in.readByte(), in.readLong());
    row.setTimer(in.readLong());
    row.setHold(HoldState.read(in));
    int stops = in.readByte();
    row.setShadowed((stops & 1) == 1);
    row.setDecoy((stops & DECOY) != 0);
    row.setTagged((stops & TAGGED) != 0);
    row.setAwaitsClaim((stops & AWAITS_CLAIM) != 0);
    if ((stops & PREDATES_LOSS) != 0) {
      row.markPredatesLoss();
    }
    row.setPriority(in.readByte());
    row.setTimeline(Milestones.read(in));
    row.setPriorityRevision(Revision.read(in));
    row.become(in.readEnum(PHASES));
    row.setAnswered(in.readBoolean());
    row.setRefunds(in.readByte());
    row.noteStall(in.readVarint());
    row.setAsked(in.readVarint());
    row.setLook(in.readVarint());
    row.noteLegBooked(in.readVarint());
    row.readClaim(in);
    if (order.byName() != null) {
      row.readNaming(in, order, book);
    }
    if (Days.mayConcern(order)) {
      row.readDays(in);
    }
    return row;
  }
}
