package org.tidewater.replica.wire;

import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Requests;

/** Encodes the messages between replicas of one ledger. */
final class PeerCodec {
  private static final int QUICK_DISK = 1;
  private static final int HAS_CLIENT = 2;
  private static final int ASSURED = 4;

  /** Its loop was denied some time, and one more byte says how much it got. */
  private static final int DENIED = 8;

  private static final int STRANDED = 1;
  private static final int FLOODED = 2;

  private PeerCodec() {}

  static void write(PeerMessage message, ByteWriter out) {
    switch (message) {
      case PeerMessage.Raft m -> writeRaft(m, out);
      case PeerMessage.Forward m -> {
        out.writeByte(6)
            .writeInt(m.term())
            .writeInt(m.round())
            .writeLong(m.id())
            .writeLong(m.after())
            .writeLong(m.since());
        m.requests().write(out);
      }
      case PeerMessage.Digest m -> {
        m.applied().write(out.writeByte(40));
        out.writeLong(m.value()).writeBoolean(m.disputed());
      }
      case PeerMessage.Check m -> {
        m.applied().write(out.writeByte(41).writeEnum(m.kind()).writeInt(m.term()));
        out.writeLong(m.digest());
      }
      case PeerMessage.ForPeer m -> {
        m.last().write(out.writeByte(100).writeByte(m.peer()).writeInt(m.token()));
        write(m.head(), out);
      }
      case PeerMessage.Passed m ->
          write(m.append(), out.writeByte(101).writeByte(m.leader()).writeInt(m.token()));
      case PeerMessage.ForKeeper m -> {
        m.last().write(out.writeByte(102));
        KeeperCodec.write(m.head(), out);
      }
      case PeerMessage.FromKeeper m -> KeeperCodec.write(m.kept(), out.writeByte(103));
      case PeerMessage.BaseWanted m -> {
        m.run().write(out.writeByte(104).writeLong(m.id()));
        out.writeInt(m.term()).writeLong(m.notBefore()).writeBytes(m.last());
      }
      case PeerMessage.BaseNews m -> {
        m.position().write(out.writeByte(105).writeLong(m.id()).writeEnum(m.step()));
        out.writeBytes(m.contents());
      }
      case PeerMessage.OnDisk m -> m.entry().write(out.writeByte(42));
      case PeerMessage.Bookmarked m -> m.held().write(out.writeByte(45));
      case PeerMessage.Recall m -> out.writeByte(46).writeInt(m.term());
      case PeerMessage.Recalled m ->
          out.writeByte(47)
              .writeInt(m.term())
              .writeBoolean(m.whole())
              .writeList(m.held(), HeldBookmark::write);
      case PeerMessage.Forgotten m -> out.writeByte(91).writeInt(m.term());
      case PeerMessage.Reminded m ->
          out.writeByte(92).writeInt(m.term()).writeList(m.held(), HeldBookmark::write);
      case PeerMessage.Terms m ->
          out.writeByte(93)
              .writeLong(m.life())
              .writeBoolean(m.missesThird())
              .writeNullable(m.pledge(), PeerCodec::write)
              .writeLong(m.yourLife())
              .writeInt(m.renounced());
      case PeerMessage.Holds m -> {
        m.child().write(out.writeByte(48).writeInt(m.term()));
        out.writeLong(m.number());
      }
      case PeerMessage.Cleared m when m.bookmarked() == 0 ->
          out.writeByte(43).writeLong(m.index()).writeBoolean(m.asks());
      case PeerMessage.Cleared m ->
          out.writeByte(44).writeLong(m.index()).writeLong(m.bookmarked()).writeBoolean(m.asks());
      case PeerMessage.StopWanted m -> out.writeByte(70).writeLong(m.next());
      case PeerMessage.Gap m -> out.writeByte(21).writeInt(m.round());
      case PeerMessage.Overloaded m -> out.writeByte(7).writeInt(m.term()).writeLong(m.id());
      case PeerMessage.BarrierRequest m -> {
        out.writeByte(m.toTheRoot() ? 62 : 8).writeLong(m.id());
        for (Tree tree : Tree.values()) {
          out.writeBoolean(m.trees().contains(tree));
        }
        m.scope().write(out);
      }
      case PeerMessage.Barrier m ->
          out.writeByte(9).writeLong(m.id()).writeLong(m.index()).writeLong(m.timeMillis());
      case PeerMessage.CopyRequest m -> {
        m.applied().write(out.writeByte(10).writeLong(m.id()));
        out.writeInt(m.part());
      }
      case PeerMessage.CopyPart m -> {
        out.writeByte(11).writeLong(m.id()).writeLong(m.edition());
        out.writeInt(m.part()).writeInt(m.parts()).writeBytes(m.bytes());
      }
      case PeerMessage.PageRequest m -> m.wanted().write(out.writeByte(30));
      case PeerMessage.PageRun m ->
          out.writeByte(31)
              .writeEnum(m.series())
              .writeLong(m.first())
              .writeList(m.pages(), (page, to) -> to.writeBytes(page));
      case PeerMessage.Outward m -> {
        m.neighbour().write(out.writeByte(12));
        LinkCodec.write(m.frame(), out.writeByte(m.far()));
      }
      case PeerMessage.Inward m -> {
        m.neighbour().write(out.writeByte(13));
        LinkCodec.writeDetoured(m.detoured(), out.writeByte(m.far()));
      }
    }
  }

  private static void writeRaft(PeerMessage.Raft message, ByteWriter out) {
    switch (message) {
      case PeerMessage.Append m -> write(m, out.writeByte(1));
      case PeerMessage.Appended m -> {
        write(m.echo(), out.writeByte(2).writeInt(m.term()).writeLong(m.index()));
        out.writeLong(m.wallMillis())
            .writeLong(m.monotonicMillis())
            .writeByte(
                (m.quickDisk() ? QUICK_DISK : 0)
                    | (m.hasClient() ? HAS_CLIENT : 0)
                    | (m.assured() ? ASSURED : 0)
                    | (m.grantedPercent() < 100 ? DENIED : 0))
            .writeByte(m.stolenPercent())
            .writeByte(m.busyPercent());
        if (m.grantedPercent() < 100) {
          out.writeByte(m.grantedPercent());
        }
      }
      case PeerMessage.Mismatch m -> {
        out.writeByte(3).writeInt(m.term()).writeLong(m.refused()).writeLong(m.hint());
        write(m.echo(), out);
        out.writeLong(m.wallMillis());
      }
      case PeerMessage.Doubt m -> out.writeByte(14).writeInt(m.term());
      case PeerMessage.Sounding m ->
          out.writeByte(90).writeInt(m.term()).writeEnum(m.step()).writeLong(m.millis());
      case PeerMessage.VoteRequest m -> {
        m.last().write(out.writeByte(4).writeBoolean(m.trial()).writeInt(m.term()));
        out.writeLong(m.sentMillis()).writeInt(m.tripMillis());
      }
      case PeerMessage.Invitation m ->
          out.writeByte(20).writeInt(m.term()).writeBoolean(m.byOperator());
      case PeerMessage.VoteReply m ->
          out.writeByte(5)
              .writeBoolean(m.trial())
              .writeInt(m.term())
              .writeBoolean(m.granted())
              .writeLong(m.askedMillis());
    }
  }

  private static void write(PeerMessage.Append append, ByteWriter out) {
    append.run().write(out.writeInt(append.term()));
    write(append.echo(), out.writeLong(append.committed()).writeLong(append.droppedThrough()));
    PeerMessage.Pulse pulse = append.pulse();
    out.writeInt(pulse.nextWithinMillis()).writeInt(pulse.patienceMillis());
    out.writeByte((pulse.stranded() ? STRANDED : 0) | (pulse.flooded() ? FLOODED : 0));
    write(append.briefing(), out);
    out.writeBoolean(append.wantsReply()).writeBoolean(append.trimmed());
  }

  private static PeerMessage.Append readAppend(ByteReader in) {
    return new PeerMessage.Append(
        in.readInt(),
        EntryRun.read(in),
        in.readLong(),
        in.readLong(),
        readEcho(in),
        readPulse(in),
        readBriefing(in),
        in.readBoolean(),
        in.readBoolean());
  }

  private static PeerMessage.Pulse readPulse(ByteReader in) {
    int nextWithinMillis = in.readInt();
    int patienceMillis = in.readInt();
    int flags = in.readByte();
    if (flags > (STRANDED | FLOODED)) {
      throw new MalformedException("unknown flags in a pulse");
    }
    return new PeerMessage.Pulse(
        nextWithinMillis, patienceMillis, (flags & STRANDED) != 0, (flags & FLOODED) != 0);
  }

  private static <T extends KeeperFrame> T readKeepers(Class<T> type, ByteReader in) {
    KeeperFrame frame = KeeperCodec.read(in);
    if (!type.isInstance(frame)) {
      throw new MalformedException("a peer may not pass that on");
    }
    return type.cast(frame);
  }

  private static void write(PeerMessage.Terms.Pledge pledge, ByteWriter out) {
    pledge.last().write(out.writeInt(pledge.number()));
    out.writeInt(pledge.term());
  }

  private static PeerMessage.Terms.Pledge readPledge(ByteReader in) {
    return new PeerMessage.Terms.Pledge(in.readInt(), Position.read(in), in.readInt());
  }

  private static void write(PeerMessage.Echo echo, ByteWriter out) {
    out.writeLong(echo.round()).writeLong(echo.sentMillis());
  }

  private static PeerMessage.Echo readEcho(ByteReader in) {
    return new PeerMessage.Echo(in.readLong(), in.readLong());
  }

  private static void write(PeerMessage.Briefing briefing, ByteWriter out) {
    write(briefing.agreedMillis(), out);
    write(briefing.earliestMillis(), out);
    write(briefing.neighbourMillis(), out);
    out.writeBoolean(briefing.assured())
        .writeBoolean(briefing.open())
        .writeBoolean(briefing.inTouch());
  }

  private static PeerMessage.Briefing readBriefing(ByteReader in) {
    return new PeerMessage.Briefing(
        readTime(in),
        readTime(in),
        readTime(in),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean());
  }

  private static void write(OptionalLong millis, ByteWriter out) {
    out.writeBoolean(millis.isPresent());
    millis.ifPresent(out::writeLong);
  }

  private static OptionalLong readTime(ByteReader in) {
    return in.readBoolean() ? OptionalLong.of(in.readLong()) : OptionalLong.empty();
  }

  static PeerMessage read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case 1 -> readAppend(in);
      case 100 ->
          new PeerMessage.ForPeer(in.readByte(), in.readInt(), Position.read(in), readAppend(in));
      case 101 -> new PeerMessage.Passed(in.readByte(), in.readInt(), readAppend(in));
      case 102 ->
          new PeerMessage.ForKeeper(Position.read(in), readKeepers(KeeperFrame.Append.class, in));
      case 103 -> new PeerMessage.FromKeeper(readKeepers(KeeperFrame.Kept.class, in));
      case 104 ->
          new PeerMessage.BaseWanted(
              in.readLong(), CoverTag.read(in), in.readInt(), in.readLong(), in.readBytes());
      case 105 ->
          new PeerMessage.BaseNews(
              in.readLong(),
              in.readEnum(PeerMessage.BaseNews.Step.values()),
              Position.read(in),
              in.readBytes());
      case 2 -> readAppended(in);
      case 3 ->
          new PeerMessage.Mismatch(
              in.readInt(), in.readLong(), in.readLong(), readEcho(in), in.readLong());
      case 4 ->
          new PeerMessage.VoteRequest(
              in.readBoolean(), in.readInt(), Position.read(in), in.readLong(), in.readInt());
      case 5 ->
          new PeerMessage.VoteReply(
              in.readBoolean(), in.readInt(), in.readBoolean(), in.readLong());
      case 6 ->
          new PeerMessage.Forward(
              in.readInt(),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              Requests.read(in));
      case 7 -> new PeerMessage.Overloaded(in.readInt(), in.readLong());
      case 8, 62 ->
          new PeerMessage.BarrierRequest(in.readLong(), readTrees(in), Scope.read(in), tag == 62);
      case 9 -> new PeerMessage.Barrier(in.readLong(), in.readLong(), in.readLong());
      case 10 -> new PeerMessage.CopyRequest(in.readLong(), Position.read(in), in.readInt());
      case 11 ->
          new PeerMessage.CopyPart(
              in.readLong(), in.readLong(), in.readInt(), in.readInt(), in.readBytes());
      case 12 ->
          new PeerMessage.Outward(
              LedgerName.read(in), in.readByte(), LinkCodec.read(in.readByte(), in));
      case 13 ->
          new PeerMessage.Inward(LedgerName.read(in), in.readByte(), LinkCodec.readDetoured(in));
      case 14 -> new PeerMessage.Doubt(in.readInt());
      case 90 ->
          new PeerMessage.Sounding(
              in.readInt(), in.readEnum(PeerMessage.Sounding.Step.values()), in.readLong());
      case 20 -> new PeerMessage.Invitation(in.readInt(), in.readBoolean());
      case 21 -> new PeerMessage.Gap(in.readInt());
      case 70 -> new PeerMessage.StopWanted(in.readLong());
      case 30 -> new PeerMessage.PageRequest(Extent.read(in));
      case 31 ->
          new PeerMessage.PageRun(
              in.readEnum(Series.values()), in.readLong(), in.readList(ByteReader::readBytes));
      case 40 -> new PeerMessage.Digest(Position.read(in), in.readLong(), in.readBoolean());
      case 41 ->
          new PeerMessage.Check(
              in.readEnum(PeerMessage.Check.Kind.values()),
              in.readInt(),
              Position.read(in),
              in.readLong());
      case 45 -> new PeerMessage.Bookmarked(HeldBookmark.read(in));
      case 46 -> new PeerMessage.Recall(in.readInt());
      case 47 ->
          new PeerMessage.Recalled(in.readInt(), in.readBoolean(), in.readList(HeldBookmark::read));
      case 91 -> new PeerMessage.Forgotten(in.readInt());
      case 92 -> new PeerMessage.Reminded(in.readInt(), in.readList(HeldBookmark::read));
      case 93 ->
          new PeerMessage.Terms(
              in.readLong(),
              in.readBoolean(),
              in.readNullable(PeerCodec::readPledge),
              in.readLong(),
              in.readInt());
      case 48 -> new PeerMessage.Holds(in.readInt(), LedgerName.read(in), in.readLong());
      case 43 -> new PeerMessage.Cleared(in.readLong(), 0, in.readBoolean());
      case 44 -> new PeerMessage.Cleared(in.readLong(), in.readLong(), in.readBoolean());
      case 42 -> new PeerMessage.OnDisk(Position.read(in));
      default -> throw new MalformedException("no such peer message: " + tag);
    };
  }

  private static PeerMessage readAppended(ByteReader in) {
    int term = in.readInt();
    long index = in.readLong();
    PeerMessage.Echo echo = readEcho(in);
    long wallMillis = in.readLong();
    long monotonicMillis = in.readLong();
    int flags = in.readByte();
    if ((flags & ~(QUICK_DISK | HAS_CLIENT | ASSURED | DENIED)) != 0) {
      throw new MalformedException("no such flags: " + flags);
    }
    return new PeerMessage.Appended(
        term,
        index,
        echo,
        wallMillis,
        monotonicMillis,
        (flags & QUICK_DISK) != 0,
        (flags & HAS_CLIENT) != 0,
        (flags & ASSURED) != 0,
        in.readByte(),
        in.readByte(),
        (flags & DENIED) != 0 ? in.readByte() : 100);
  }

  private static Set<Tree> readTrees(ByteReader in) {
    Set<Tree> trees = EnumSet.noneOf(Tree.class);
    for (Tree tree : Tree.values()) {
      if (in.readBoolean()) {
        trees.add(tree);
      }
    }
    return trees;
  }
}
