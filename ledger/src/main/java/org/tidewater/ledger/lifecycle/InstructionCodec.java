package org.tidewater.ledger.lifecycle;

import java.util.List;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.attempt.AttemptRow.Giving;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.instruction.Division;
import org.tidewater.ledger.instruction.EarlierVersions;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionRow.Course;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.instruction.Summaries;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A party in a snapshot. Its row's layout is no part of the format. */
final class InstructionCodec {
  /** Makes the row of a party as it was instructed. */
  interface Maker {
    InstructionRow make(long number, Command.Instruct request, HashLock hash);
  }

  private static final Phase[] PHASES = Phase.values();

  private static final Pairing[] PAIRINGS = Pairing.values();
  private static final FailCause[] CAUSES = FailCause.values();
  private static final int CAUSE_BITS = 3;

  /** Beside the cause of its last fail: {@link EarlierVersions} follow. */
  private static final int HAS_EARLIER = 0x80;

  private static final int WITHDRAWS = 0x80;
  private static final int DECOY = 0x40;
  private static final int TAGGED = 0x20;
  private static final int AWAITS_CLAIM = 0x04;
  private static final int PREDATES_LOSS = 0x02;

  /** Among the flags of its naming: a {@link Division} follows, and then its legs in force. */
  private static final int DIVIDED = 4;

  /** Likewise: a {@link Struck} follows those. */
  private static final int STRUCK = 0x40;

  private InstructionCodec() {}

  static void write(InstructionRow row, Ladder ladder, ByteWriter out) {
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
        (row.withdraws() ? WITHDRAWS : 0)
            | (row.isDecoy() ? DECOY : 0)
            | (row.isTagged() ? TAGGED : 0)
            | (row.awaitsClaim() ? AWAITS_CLAIM : 0)
            | (row.predatesLoss() ? PREDATES_LOSS : 0)
            | (row.isShadowed() ? 1 : 0));
    Summaries.timeline(row, ladder.expiryMillis(row.deadline()))
        .write(out.writeByte(row.priority()));
    row.priorityRevision().write(out);
    out.writeEnum(row.phase()).writeBoolean(row.isAnswered()).writeByte(row.refunds());
    out.writeVarint(row.stalledMillis()).writeVarint(row.askedMillis());
    out.writeVarint(row.lookMillis()).writeVarint(row.decidedMillis());
    row.writeClaim(out);
    if (row.isByName()) {
      writeNaming(row, out);
    }
    if (mayHaveDays(order)) {
      writeDays(row, out);
    }
  }

  static InstructionRow read(ByteReader in, Maker maker, Book book) {
    long number = in.readLong();
    ClientId client = ClientId.read(in);
    Reference reference = Reference.read(in);
    Order.Settle order = (Order.Settle) OrderCodec.read(in);
    HashLock hash = HashLock.read(in);
    Secret secret = in.readNullable(Secret::read);
    Tag tag = Tag.read(in);
    InstructionRow row =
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
    row.setWithdraws((stops & WITHDRAWS) != 0);
    row.setDecoy((stops & DECOY) != 0);
    row.setTagged((stops & TAGGED) != 0);
    row.setAwaitsClaim((stops & AWAITS_CLAIM) != 0);
    if ((stops & PREDATES_LOSS) != 0) {
      row.markPredatesLoss();
    }
    row.setPriority(in.readByte());
    readTimeline(row, Milestones.read(in));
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
      readNaming(row, in, order, book);
    }
    if (mayHaveDays(order)) {
      readDays(row, in);
    }
    return row;
  }

  private static void readTimeline(InstructionRow row, Milestones timeline) {
    row.noteInstructed(timeline.instructedMillis());
    row.noteFunded(timeline.fundedMillis());
    row.noteAttempt(timeline.lockedMillis(), timeline.cutoffMillis(), timeline.rungMillis());
    row.setAttempts(timeline.attempts());
  }

  private static void writeNaming(InstructionRow row, ByteWriter out) {
    row.ownSecret().write(out.writeVarint(row.pair()));
    out.writeInt(row.original()).writeEnum(row.pairing()).writeVarint(row.lastGuessEndMillis());
    out.writeBoolean(row.asksToCancel()).writeBoolean(row.counterpartyCancels());
    out.writeByte(
        (row.hasBid() ? 1 : 0)
            | (row.wasAnsweredLate() ? 2 : 0)
            | (row.isDivided() ? DIVIDED : 0)
            | (row.struck().isKnown() ? STRUCK : 0));
    Summaries.agreed(row).write(row.instructedDeadlineMillis(), out);
    if (row.isDivided()) {
      row.division().write(out);
      out.writeVarint(row.units(row.securities())).writeVarint(row.cashUnits());
    }
    if (row.struck().isKnown()) {
      row.struck().write(out);
    }
  }

  private static void readNaming(InstructionRow row, ByteReader in, Order.Settle order, Book book) {
    row.name((int) in.readVarint(), Secret.read(in), order, in.readInt());
    Pairing pairing = in.readEnum(PAIRINGS);
    row.guessUntil(in.readVarint());
    row.become(pairing);
    if (in.readBoolean()) {
      row.askToCancel();
    }
    if (in.readBoolean()) {
      row.noteCounterpartysCancel();
    }
    int flags = in.readByte();
    if ((flags & 1) != 0) {
      row.noteBid();
    }
    if ((flags & 2) != 0) {
      row.noteLateAnswer();
    }
    Match.Agreed agreed = Match.Agreed.read(row.instructedDeadlineMillis(), in);
    row.agreeOn(agreed.deadline(), agreed.date());
    if (row.paysOtherThan(agreed.cashUnits())) {
      row.pay(agreed.cashUnits(), book);
    }
    if ((flags & DIVIDED) != 0) {
      row.divide(Division.read(in));
      row.takePart(in.readVarint(), in.readVarint());
    }
    if ((flags & STRUCK) != 0) {
      row.strike(Struck.read(in));
    }
  }

  /** What an earlier release took keeps the times that it had there. */
  private static boolean mayHaveDays(Order.Settle order) {
    return order.level() > 0 && (order.byName() != null || order.settlesFrom().isStated());
  }

  @SuppressWarnings("EnumOrdinal") // Two causes share a byte.
  private static void writeDays(InstructionRow row, ByteWriter out) {
    EarlierVersions earlier = row.earlier();
    out.writeVarint(row.day()).writeVarint(row.dueDay()).writeVarint(row.failedDay());
    out.writeByte(
        row.failCause().ordinal()
            | (row.causeBefore().ordinal() << CAUSE_BITS)
            | (earlier == null ? 0 : HAS_EARLIER));
    if (earlier != null) {
      earlier.write(out);
    }
    row.deadline().write(out.writeVarint(row.notBeforeMillis()));
  }

  private static void readDays(InstructionRow row, ByteReader in) {
    // 0.4.0 stored no day for one that had matched a time. Its order has given it its own.
    int day = (int) in.readVarint();
    row.setDays(day == 0 ? row.day() : day, (int) in.readVarint());
    int failedDay = (int) in.readVarint();
    int causes = in.readByte();
    row.noteFail(failedDay, CAUSES[(causes & ~HAS_EARLIER) >> CAUSE_BITS]);
    row.noteFail(failedDay, CAUSES[causes % (1 << CAUSE_BITS)]);
    if ((causes & HAS_EARLIER) != 0) {
      row.follow(EarlierVersions.read(in));
    }
    row.setTimes(in.readVarint(), Deadline.read(in));
  }
}
