package org.tidewater.replica.wire;

import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Encodes the frames between neighbours. Their tags are among those of {@link PacketCodec}. */
final class LinkCodec {
  private LinkCodec() {}

  static void write(LinkFrame frame, ByteWriter out) {
    switch (frame) {
      case LinkFrame.Messages m ->
          MessageRun.of(m.messages())
              .write(out.writeByte(3).writeLong(m.acknowledged()).writeLong(m.firstPosition()));
      case LinkFrame.Resume m ->
          out.writeByte(4)
              .writeLong(m.acknowledged())
              .writeLong(m.held())
              .writeBoolean(m.wantsReply())
              .writeLong(m.mark());
      case LinkFrame.Sync m ->
          m.scope()
              .write(
                  out.writeByte(m.toTheRoot() ? 61 : 5).writeEnum(m.tree()).writeLong(m.nonce()));
      case LinkFrame.Synced m -> out.writeByte(6).writeLong(m.nonce()).writeLong(m.position());
      case LinkFrame.Enquiry m -> out.writeByte(m.restored() ? 23 : 20).writeLong(m.nonce());
      case LinkFrame.Positions m ->
          out.writeByte(m.witness() ? 21 : 22)
              .writeLong(m.nonce())
              .writeLong(m.held())
              .writeLong(m.acknowledged());
      case LinkFrame.Swap m -> {
        m.previous().write(out.writeByte(40).writeLong(m.nonce()));
        m.next().write(out);
      }
      case LinkFrame.Swapped m -> m.held().write(out.writeByte(41).writeLong(m.nonce()));
      case LinkFrame.Place m -> {
        m.previous().write(out.writeByte(m.logged() ? 44 : 42).writeLong(m.nonce()));
        m.next().write(out);
      }
      case LinkFrame.Placed m -> m.held().write(out.writeByte(43).writeLong(m.nonce()));
      case LinkFrame.Testify m ->
          m.request().write(out.writeByte(50).writeLong(m.edition()).writeInt(m.page()));
      case LinkFrame.Testified m ->
          out.writeByte(51)
              .writeLong(m.id())
              .writeLong(m.edition())
              .writeInt(m.page())
              .writeNullable(m.testimony(), Testimony::write);
      case LinkFrame.TimeQuery m -> out.writeByte(30).writeLong(m.nonce());
      case LinkFrame.Time m ->
          out.writeByte(31)
              .writeLong(m.nonce())
              .writeLong(m.agreedMillis())
              .writeNullable(m.descent(), LinkCodec::writeDescent);
      case LinkFrame.Probe probe -> out.writeByte(7).writeEnum(probe);
    }
  }

  private static void writeDescent(LinkFrame.Descent descent, ByteWriter out) {
    out.writeInt(descent.millis()).writeInt(descent.leadMillis()).writeInt(descent.trailMillis());
  }

  private static LinkFrame.Descent readDescent(ByteReader in) {
    return new LinkFrame.Descent(in.readInt(), in.readInt(), in.readInt());
  }

  static LinkFrame read(int tag, ByteReader in) {
    return switch (tag) {
      case 3 -> new LinkFrame.Messages(position(in), position(in), MessageRun.read(in));
      case 4 -> new LinkFrame.Resume(position(in), position(in), in.readBoolean(), position(in));
      case 5, 61 -> new LinkFrame.Sync(Tree.read(in), in.readLong(), Scope.read(in), tag == 61);
      case 6 -> new LinkFrame.Synced(in.readLong(), position(in));
      case 7 -> in.readEnum(LinkFrame.Probe.values());
      case 20, 23 -> new LinkFrame.Enquiry(in.readLong(), tag == 23);
      case 21, 22 -> new LinkFrame.Positions(in.readLong(), position(in), position(in), tag == 21);
      case 40 -> new LinkFrame.Swap(in.readLong(), CoverTag.read(in), CoverTag.read(in));
      case 41 -> new LinkFrame.Swapped(in.readLong(), CoverTag.read(in));
      case 42, 44 ->
          new LinkFrame.Place(in.readLong(), Bookmark.read(in), Bookmark.read(in), tag == 44);
      case 43 -> new LinkFrame.Placed(in.readLong(), Bookmark.read(in));
      case 50 -> {
        long edition = in.readLong();
        int page = in.readInt();
        yield new LinkFrame.Testify(in.read(Testimony.Request::read), edition, page);
      }
      case 51 ->
          new LinkFrame.Testified(
              in.readLong(),
              in.readLong(),
              in.readInt(),
              in.readNullable(_ -> in.read(Testimony::read)));
      case 30 -> new LinkFrame.TimeQuery(in.readLong());
      case 31 ->
          new LinkFrame.Time(in.readLong(), in.readLong(), in.readNullable(LinkCodec::readDescent));
      default -> throw new MalformedException("no such frame: " + tag);
    };
  }

  static void writeDetoured(Frame.Detoured detoured, ByteWriter out) {
    write(detoured.frame(), out.writeByte(detoured.speaker()));
  }

  static Frame.Detoured readDetoured(ByteReader in) {
    return new Frame.Detoured(in.readByte(), read(in.readByte(), in));
  }

  private static long position(ByteReader in) {
    long position = in.readLong();
    if (position < 0) {
      throw new MalformedException("a link's position is not negative");
    }
    return position;
  }
}
