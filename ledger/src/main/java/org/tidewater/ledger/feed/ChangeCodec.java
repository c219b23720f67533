package org.tidewater.ledger.feed;

import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Schedule;
import org.tidewater.ledger.command.Shortfall;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Change;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A change as a feed keeps it. Its number is its place there. */
final class ChangeCodec {
  private static final int INSTRUCTION = 0;
  private static final int ALLEGED = 1;
  private static final int GONE = 2;

  private static final int AFTER_PARTS = 3;

  private ChangeCodec() {}

  static void write(long atMillis, Instruction view, int partsTold, ByteWriter out) {
    out.writeByte(partsTold == 0 ? INSTRUCTION : AFTER_PARTS).writeVarint(atMillis);
    if (partsTold > 0) {
      out.writeByte(partsTold);
    }
    view.reference().write(out);
    OrderCodec.write(view.order(), out);
    out.writeNullable(view.hash(), HashLock::write)
        .writeEnum(view.status())
        .writeBoolean(view.cancelRequested())
        .writeVarint(view.dueMillis())
        .writeVarint(view.event())
        .writeVarint(view.finishedMillis())
        .writeNullable(view.timeline(), Milestones::write)
        .writeNullable(view.standing(), ChangeCodec::write)
        .writeNullable(view.match(), (match, _) -> match.write(atMillis, out));
    view.takersDate().write(out);
    out.writeNullable(
        view.asLost(), (lost, _) -> out.writeBoolean(lost.held()).writeByte(lost.priority()));
    out.writeNullable(view.match() == null ? null : view.match().nearest(), ChangeCodec::write);
  }

  static void write(long atMillis, Allegement allegement, boolean hasGone, ByteWriter out) {
    write(allegement, out.writeByte(hasGone ? GONE : ALLEGED).writeVarint(atMillis));
  }

  static Change read(long number, ByteReader in) {
    int kind = in.readByte();
    long atMillis = in.readVarint();
    int partsTold = kind == AFTER_PARTS ? in.readByte() : 0;
    return kind == INSTRUCTION || kind == AFTER_PARTS
        ? new Change.OfInstruction(number, atMillis, readInstruction(atMillis, in), partsTold)
        : new Change.OfAllegement(number, atMillis, readAllegement(in), kind == GONE);
  }

  private static Instruction readInstruction(long atMillis, ByteReader in) {
    Instruction view =
        new Instruction(
            Reference.read(in),
            OrderCodec.read(in),
            in.readNullable(HashLock::read),
            in.readEnum(Status.values()),
            in.readBoolean(),
            in.readVarint(),
            in.readVarint(),
            in.readVarint(),
            in.readNullable(Milestones::read),
            in.readNullable(ChangeCodec::readStanding),
            in.readNullable(_ -> Match.read(atMillis, in)),
            SettlementDate.read(in),
            in.readNullable(_ -> new AsLost(in.readBoolean(), in.readByte(), false)));
    Match.NearMiss nearest =
        in.readNullable(_ ->
            new Match.NearMiss(
                readAllegement(in), in.readList(_ -> Field.valueOf(in.readString()))));
    return nearest == null ? view : view.withNearest(nearest);
  }

  private static void write(Match.NearMiss miss, ByteWriter out) {
    write(miss.allegement(), out);
    out.writeList(miss.differences(), (field, _) -> out.writeString(field.name()));
  }

  private static void write(Standing standing, ByteWriter out) {
    out.writeEnum(standing.cause())
        .writeBoolean(standing.held())
        .writeVarint(standing.holdRevision().number())
        .writeByte(standing.priority())
        .writeVarint(standing.priorityRevision().number())
        .writeNullable(standing.legToCome(), (tree, _) -> out.writeEnum(tree))
        .writeVarint(standing.pausedUntilMillis())
        .writeNullable(
            standing.shortfall(),
            (found, _) -> {
              found.account().write(out);
              out.writeVarint(found.lacks()).writeInt(found.accounts());
            })
        .writeNullable(standing.schedule(), ChangeCodec::write);
  }

  private static Standing readStanding(ByteReader in) {
    return new Standing(
        in.readEnum(Standing.Cause.values()),
        in.readBoolean(),
        new Revision(in.readVarint()),
        in.readByte(),
        new Revision(in.readVarint()),
        in.readNullable(_ -> in.readEnum(Tree.values())),
        in.readVarint(),
        in.readNullable(_ -> new Shortfall(AccountPath.read(in), in.readVarint(), in.readInt())),
        in.readNullable(ChangeCodec::readSchedule));
  }

  private static void write(Schedule days, ByteWriter out) {
    out.writeInt(days.dueDay())
        .writeVarint(days.opensMillis())
        .writeVarint(days.cutOffMillis())
        .writeInt(days.lastDay())
        .writeInt(days.failedDay())
        .writeNullable(days.cause(), (cause, _) -> out.writeEnum(cause));
  }

  private static Schedule readSchedule(ByteReader in) {
    return new Schedule(
        in.readInt(),
        in.readVarint(),
        in.readVarint(),
        in.readInt(),
        in.readInt(),
        in.readNullable(_ -> in.readEnum(FailCause.values())));
  }

  private static void write(Allegement one, ByteWriter out) {
    one.counterparty().write(out.writeVarint(one.id()));
    one.terms().write(out);
    out.writeVarint(one.receivedMillis()).writeBoolean(one.resemblesOwn());
  }

  private static Allegement readAllegement(ByteReader in) {
    return new Allegement(
        in.readVarint(),
        PartyName.read(in),
        MatchTerms.read(in),
        in.readVarint(),
        in.readBoolean());
  }
}
