package org.tidewater.replica.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;

/** A packet is a version and then envelopes, to its end. */
public final class PacketCodec {
  private static final int VERSION = 4;

  private PacketCodec() {}

  static void begin(ByteWriter out) {
    out.writeByte(VERSION);
  }

  /** What precedes each frame on one route. */
  static byte[] address(LedgerName to, LedgerName from, int replica) {
    ByteWriter out = new ByteWriter();
    to.write(out);
    return out.writeNullable(from.equals(to) ? null : from, LedgerName::write)
        .writeByte(replica)
        .toArray();
  }

  public static byte[] encode(List<Envelope> envelopes) {
    ByteWriter out = new ByteWriter();
    begin(out);
    for (Envelope envelope : envelopes) {
      byte[] address = address(envelope.to(), envelope.from(), envelope.replica());
      write(envelope.frame(), out.writeRaw(address, 0, address.length));
    }
    return out.toArray();
  }

  /** Throws {@link MalformedException} for anything but a valid packet. */
  public static List<Envelope> decode(byte[] packet) {
    ByteReader in = new ByteReader(packet);
    in.expectVersion(VERSION, "a packet");
    List<Envelope> envelopes = new ArrayList<>();
    while (in.remaining() > 0) {
      envelopes.add(in.read(PacketCodec::readEnvelope));
    }
    return envelopes;
  }

  private static Envelope readEnvelope(ByteReader in) {
    LedgerName to = LedgerName.read(in);
    LedgerName from = Objects.requireNonNullElse(in.readNullable(LedgerName::read), to);
    return new Envelope(to, from, in.readByte(), read(in));
  }

  static void write(Frame frame, ByteWriter out) {
    switch (frame) {
      case Frame.Hello hello -> writeHello(hello, out);
      case Frame.Peer peer ->
          PeerCodec.write(peer.message(), out.writeByte(2).writeInt(peer.token()));
      case Frame.Detoured detoured -> LinkCodec.writeDetoured(detoured, out.writeByte(8));
      case KeeperFrame kept -> KeeperCodec.write(kept, out.writeByte(9));
      case LinkFrame link -> LinkCodec.write(link, out);
    }
  }

  private static Frame read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case 1 -> readHello(in, false, false);
      case 10 -> readHello(in, true, false);
      case 90 -> readHello(in, true, true);
      case 2 -> new Frame.Peer(in.readInt(), PeerCodec.read(in));
      case 9 -> KeeperCodec.read(in);
      case 8 -> LinkCodec.readDetoured(in);
      default -> LinkCodec.read(tag, in);
    };
  }

  /** Only a replica that has something to put there sends a longer form. */
  private static void writeHello(Frame.Hello hello, ByteWriter out) {
    ReplicaStanding standing = hello.standing();
    boolean isOfPact = standing.pledgeOf() != Vote.NOBODY || standing.stoodIn();
    boolean isLong = isOfPact || !standing.losses().equals(Losses.NONE) || standing.halt() != null;
    hello.epoch().write(out.writeByte(isOfPact ? 90 : isLong ? 10 : 1));
    hello.answering().write(out);
    out.writeInt(hello.token()).writeBoolean(hello.wantsReply());
    standing.last().write(out.writeInt(standing.term()));
    out.writeInt(standing.leader()).writeBoolean(standing.voting());
    standing.mark().write(out);
    if (isLong) {
      out.writeLong(0); // A peer that is still on 0.5.0 reads a fingerprint here.
    }
    standing.run().write(out.writeBoolean(standing.restored()).writeLong(standing.savedMillis()));
    if (isLong) {
      standing.losses().write(out);
      out.writeNullable(
          standing.halt(),
          (halt, _) -> {
            halt.applied().write(out);
            out.writeLong(halt.millis());
          });
    }
    if (isOfPact) {
      out.writeInt(standing.pledgeOf()).writeBoolean(standing.stoodIn());
    }
  }

  private static Frame.Hello readHello(ByteReader in, boolean isLong, boolean isOfPact) {
    return new Frame.Hello(
        Epoch.read(in),
        Epoch.read(in),
        in.readInt(),
        in.readBoolean(),
        new ReplicaStanding(
            in.readInt(),
            Position.read(in),
            in.readInt(),
            in.readBoolean(),
            readMark(in, isLong),
            in.readBoolean(),
            in.readLong(),
            CoverTag.read(in),
            isLong ? Losses.read(in) : Losses.NONE,
            isLong ? in.readNullable(PacketCodec::readHalt) : null,
            isOfPact ? in.readInt() : Vote.NOBODY,
            isOfPact && in.readBoolean()));
  }

  private static Position readMark(ByteReader in, boolean isLong) {
    Position mark = Position.read(in);
    if (isLong) {
      var _ = in.readLong();
    }
    return mark;
  }

  private static ReplicaStanding.Halt readHalt(ByteReader in) {
    return new ReplicaStanding.Halt(Position.read(in), in.readLong());
  }
}
