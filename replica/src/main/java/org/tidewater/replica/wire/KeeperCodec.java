package org.tidewater.replica.wire;

import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;

/** Encodes the frames between a replica and its keeper. */
final class KeeperCodec {
  private KeeperCodec() {}

  static void write(KeeperFrame frame, ByteWriter out) {
    switch (frame) {
      case KeeperFrame.Request request -> writeRequest(request, out);
      case KeeperFrame.Reply reply -> writeReply(reply, out);
    }
  }

  private static void writeRequest(KeeperFrame.Request request, ByteWriter out) {
    switch (request) {
      case KeeperFrame.Survey m -> out.writeByte(1).writeLong(m.nonce());
      case KeeperFrame.Close m -> {
        m.run().write(out.writeByte(2).writeLong(m.nonce()));
        out.writeBoolean(m.takes());
      }
      case KeeperFrame.Open m -> {
        m.run().write(out.writeByte(3));
        m.after().write(out.writeInt(m.term()));
        m.from().write(out.writeBytes(m.label()));
        out.writeBoolean(m.continues());
      }
      case KeeperFrame.Append m -> {
        m.run().write(out.writeByte(4));
        m.entries().write(out.writeInt(m.term()));
        out.writeLong(m.committed()).writeBoolean(m.names()).writeLong(m.round());
      }
      case KeeperFrame.Put m -> {
        m.run().write(out.writeByte(5));
        out.writeInt(m.term()).writeLong(m.bundle()).writeInt(m.part()).writeBytes(m.bytes());
      }
      case KeeperFrame.Rebase m -> {
        m.run().write(out.writeByte(6));
        m.base().write(out.writeInt(m.term()));
      }
      case KeeperFrame.ReadPart m -> {
        m.run().write(out.writeByte(7).writeLong(m.nonce()));
        out.writeLong(m.bundle()).writeInt(m.part());
      }
      case KeeperFrame.ReadEntries m -> {
        m.run().write(out.writeByte(8).writeLong(m.nonce()));
        m.after().write(out);
      }
    }
  }

  private static void writeReply(KeeperFrame.Reply reply, ByteWriter out) {
    switch (reply) {
      case KeeperFrame.Holdings m ->
          out.writeByte(20)
              .writeLong(m.nonce())
              .writeNullable(m.named(), KeptRun::write)
              .writeNullable(m.opened(), KeptRun::write)
              .writeBoolean(m.damaged())
              .writeLong(m.wallMillis());
      case KeeperFrame.Kept m -> {
        m.run().write(out.writeByte(21));
        out.writeInt(m.term()).writeLong(m.round()).writeEnum(m.verdict());
        out.writeLong(m.held()).writeLong(m.committed());
        out.writeBoolean(m.named()).writeLong(m.sinceBaseBytes());
      }
      case KeeperFrame.Stored m ->
          out.writeByte(22).writeLong(m.bundle()).writeInt(m.parts()).writeBoolean(m.based());
      case KeeperFrame.Part m -> out.writeByte(23).writeLong(m.nonce()).writeBytes(m.bytes());
      case KeeperFrame.Entries m -> m.entries().write(out.writeByte(24).writeLong(m.nonce()));
      case KeeperFrame.Missing m -> out.writeByte(25).writeLong(m.nonce()).writeEnum(m.lack());
    }
  }

  static KeeperFrame read(ByteReader in) {
    int tag = in.readByte();
    return tag < 20 ? readRequest(tag, in) : readReply(tag, in);
  }

  private static KeeperFrame.Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case 1 -> new KeeperFrame.Survey(in.readLong());
      case 2 -> new KeeperFrame.Close(in.readLong(), CoverTag.read(in), in.readBoolean());
      case 3 ->
          new KeeperFrame.Open(
              CoverTag.read(in),
              in.readInt(),
              CoverTag.read(in),
              in.readBytes(),
              Position.read(in),
              in.readBoolean());
      case 4 ->
          new KeeperFrame.Append(
              CoverTag.read(in),
              in.readInt(),
              EntryRun.read(in),
              in.readLong(),
              in.readBoolean(),
              in.readLong());
      case 5 ->
          new KeeperFrame.Put(
              CoverTag.read(in), in.readInt(), in.readLong(), in.readInt(), in.readBytes());
      case 6 -> new KeeperFrame.Rebase(CoverTag.read(in), in.readInt(), KeptRun.Base.read(in));
      case 7 ->
          new KeeperFrame.ReadPart(in.readLong(), CoverTag.read(in), in.readLong(), in.readInt());
      case 8 -> new KeeperFrame.ReadEntries(in.readLong(), CoverTag.read(in), Position.read(in));
      default -> throw new MalformedException("no such request of a keeper: " + tag);
    };
  }

  private static KeeperFrame.Reply readReply(int tag, ByteReader in) {
    return switch (tag) {
      case 20 ->
          new KeeperFrame.Holdings(
              in.readLong(),
              in.readNullable(KeptRun::read),
              in.readNullable(KeptRun::read),
              in.readBoolean(),
              in.readLong());
      case 21 ->
          new KeeperFrame.Kept(
              CoverTag.read(in),
              in.readInt(),
              in.readLong(),
              in.readEnum(KeeperFrame.Verdict.values()),
              in.readLong(),
              in.readLong(),
              in.readBoolean(),
              in.readLong());
      case 22 -> new KeeperFrame.Stored(in.readLong(), in.readInt(), in.readBoolean());
      case 23 -> new KeeperFrame.Part(in.readLong(), in.readBytes());
      case 24 -> new KeeperFrame.Entries(in.readLong(), EntryRun.read(in));
      case 25 -> new KeeperFrame.Missing(in.readLong(), in.readEnum(KeeperFrame.Lack.values()));
      default -> throw new MalformedException("no such reply of a keeper: " + tag);
    };
  }
}
