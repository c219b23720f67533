package org.tidewater.protocol.message;

import java.util.Arrays;
import java.util.stream.Stream;
import org.tidewater.protocol.message.Message.Claim;
import org.tidewater.protocol.message.Message.Decided;
import org.tidewater.protocol.message.Message.Decline;
import org.tidewater.protocol.message.Message.Expect;
import org.tidewater.protocol.message.Message.Gone;
import org.tidewater.protocol.message.Message.Lock;
import org.tidewater.protocol.message.Message.Locked;
import org.tidewater.protocol.message.Message.Ready;
import org.tidewater.protocol.message.Message.Refunded;
import org.tidewater.protocol.message.Message.Settled;
import org.tidewater.protocol.message.Message.Unwanted;
import org.tidewater.protocol.message.Message.Wanted;
import org.tidewater.protocol.message.Message.Watermark;
import org.tidewater.protocol.message.Message.Withdraw;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * A tag byte, then fixed-size fields. The frame or log entry around it carries the version. A
 * message with a secret leaves the hash out, so what is read can only name the lock that it opens.
 */
public final class MessageCodec {
  /** The size of each type of message, by its tag, or 0 where there is none. */
  private static final int[] BYTES = {
    0, 59, 33, 33, 41, 75, 50, 42, 41, 51, 43, 34, 34, 42, 9, 6, 5, 13, 67, 83, 49, 5, 3, 0, 0, 0,
    0, 0, 2, 6, 9, 9, 161, 1, 0, 41, 41, 1, 59, 53, 54, 83, 57, 57, 0, 81, 9, 5, 10, 9, 17, 9, 0, 0,
    0, 0, 34, 41, 161, 10, 67, 521
  };

  /**
   * Added to the tag of a message that ends with its via, its seal, its memo or its scope, and of a
   * PONG from a busy route.
   */
  static final int MARKED = 0x40;

  /** The same for every byte, marked types included. */
  private static final int[] ALL_BYTES = Arrays.copyOf(BYTES, 1 << Byte.SIZE);

  static {
    mayBeMarked(Integer.BYTES, 1, 5, 18, 19);
    mayBeMarked(Long.BYTES, 6, 9);
    mayBeMarked(Memo.BYTES, 8, 20);
    mayBeMarked(1, 38, 60);
    mayBeMarked(0, 17);
  }

  private MessageCodec() {}

  private static void mayBeMarked(int markBytes, int... tags) {
    for (int tag : tags) {
      ALL_BYTES[tag + MARKED] = BYTES[tag] + markBytes;
    }
  }

  public static int bytesOf(int tag) {
    int bytes = ALL_BYTES[tag & 0xFF];
    if (bytes == 0) {
      throw new MalformedException("no such message: " + tag);
    }
    return bytes;
  }

  static int marked(int tag, boolean isMarked) {
    return isMarked ? tag + MARKED : tag;
  }

  public static void write(Message message, ByteWriter out) {
    switch (message) {
      case Message.Up m -> writeUp(m, out);
      case Wanted m -> m.hash().write(out.writeByte(2));
      case Unwanted m -> m.hash().write(out.writeByte(3));
      case Ready m -> m.attempt().write(out.writeByte(4));
      case Message.Matched m ->
          writeMatched(
              m.attempt().hash(), m.attempt().cutoff().epochMillis(), m.tag(), m.memo(), out);
      case Locked m ->
          writeLocked(
              m.tree(),
              m.attempt().hash(),
              m.attempt().cutoff().epochMillis(),
              m.proof().bits(),
              m.seal().bits(),
              out);
      case Decided m -> writeDecided(m.attempt().cutoff().epochMillis(), m.secret(), m.memo(), out);
      case Settled m ->
          writeSettled(
              m.tree(),
              m.attempt().cutoff().epochMillis(),
              m.direction(),
              m.secret(),
              m.balance().units(),
              m.seal().bits(),
              out);
      case Refunded m -> {
        m.attempt().write(out.writeByte(10).writeEnum(m.tree()));
        out.writeEnum(m.direction());
      }
      case Gone m -> m.hash().write(out.writeByte(12).writeEnum(m.tree()));
      case Watermark m -> m.reached().write(out.writeByte(14));
      case Message.Speaks m -> out.writeByte(22).writeByte(m.level()).writeByte(m.routeLevel());
      case Message.Allowance m -> out.writeByte(15).writeEnum(m.tree()).writeInt(m.expects());
      case Message.Ping m -> out.writeByte(m.asksOnward() ? 21 : 16).writeInt(m.lagMillis());
      case Message.Sound m -> out.writeByte(28).writeByte(m.links());
      case Message.Sounded m -> out.writeByte(29).writeByte(m.links()).writeInt(m.lagMillis());
      case Message.Pong m ->
          out.writeByte(marked(17, m.isBusy()))
              .writeInt(m.tradeMillis())
              .writeInt(m.securitiesMillis())
              .writeInt(m.cashMillis());
      case Message.Box m -> m.address().write(out.writeByte(30));
      case Message.Shut m -> m.address().write(out.writeByte(31));
      case Message.Note m -> {
        m.address().write(out.writeByte(m.envelope().isWide() ? 61 : 32));
        m.envelope().write(out);
      }
      case Message.Reopen _ -> out.writeByte(33);
      case Message.Borrow m -> out.writeByte(47).writeInt(m.boxes());
      case Message.Lent m ->
          out.writeByte(48).writeLong(m.address().bits()).writeBoolean(m.isLast());
      case Message.Returned m -> m.address().write(out.writeByte(49));
      case Message.Knock m ->
          out.writeByte(50).writeLong(m.own().bits()).writeLong(m.theirs().bits());
      case Message.Inside m -> m.door().write(out.writeByte(51));
      case Message.Institution m -> m.key().write(out.writeByte(56).writeBoolean(m.isOriginal()));
      case Message.Join m -> m.institution().write(out.writeByte(57).writeLong(m.circuit()));
      case Message.Parcel m -> m.contents().write(out.writeByte(58).writeLong(m.circuit()));
      case Message.Carried m -> out.writeByte(59).writeLong(m.circuit()).writeEnum(m.fate());
      case Message.Published m -> {
        out.writeByte(45).writeLong(m.edition()).writeInt(m.piece()).writeInt(m.pieces());
        m.words().forEach(out::writeLong);
      }
      case Message.Restated m -> {
        int tag = m.seal().isPresent() ? 60 : 38;
        m.attempt().cutoff().write(out.writeByte(marked(tag, m.scope() != null)));
        m.secret().write(out);
        m.leg().write(out.writeEnum(m.kind()).writeEnum(m.direction()));
        writeSeal(m.seal().bits(), out);
        if (m.scope() != null) {
          m.scope().write(out);
        }
      }
      case Message.Notice m -> {
        m.terms().write(out.writeByte(41));
        m.seal().write(out.writeEnum(m.stage()).writeInt(m.series()));
      }
      case Message.Proceeds m -> {
        m.action().write(out.writeByte(42));
        m.position().write(out);
        m.secret().write(out);
      }
      case Message.Present m -> {
        m.hash().write(out.writeByte(43));
        m.leg().write(out);
        m.deadline().write(out);
      }
      case Message.Seek m -> writeSeek(m, out.writeByte(39));
      case Message.Echo m -> m.asset().write(out.writeByte(46));
      case Message.Unseen m -> writeSeek(m.sought(), out.writeByte(40).writeBoolean(m.isLast()));
      case Message.Resumed _ -> out.writeByte(37);
      case Message.Hold m -> m.attempt().write(out.writeByte(35));
      case Message.Release m -> m.attempt().write(out.writeByte(36));
    }
  }

  static void writeUp(Message.Up message, ByteWriter out) {
    switch (message) {
      case Expect m -> {
        m.hash().write(out.writeByte(marked(m.tag().isPresent() ? 18 : 1, m.via().isPresent())));
        m.terms().write(out);
        writeIfPresent(m.tag(), out);
        writeIfPresent(m.via(), out);
      }
      case Lock m -> {
        m.attempt().write(out.writeByte(marked(m.tag().isPresent() ? 19 : 5, m.via().isPresent())));
        m.terms().write(out);
        writeIfPresent(m.tag(), out);
        m.proof().write(out);
        writeIfPresent(m.via(), out);
      }
      case Claim m -> {
        m.attempt().cutoff().write(out.writeByte(7).writeEnum(m.tree()));
        m.secret().write(out);
      }
      case Withdraw m -> m.hash().write(out.writeByte(11).writeEnum(m.tree()));
      case Decline m -> m.attempt().write(out.writeByte(13).writeEnum(m.tree()));
    }
  }

  /** From its bare fields and in one step, as are the next three, since these are most of all. */
  public static void writeLocked(
      Tree tree, HashLock hash, long cutoffMillis, long proof, long seal, ByteWriter out) {
    int at = begin(6, 50, seal != 0 ? Long.BYTES : 0, out);
    byte[] bytes = out.array();
    bytes[at + 1] = byteOf(tree);
    hash.put(bytes, at + 2);
    ByteWriter.putLong(bytes, at + 34, cutoffMillis);
    ByteWriter.putLong(bytes, at + 42, proof);
    if (seal != 0) {
      ByteWriter.putLong(bytes, at + 50, seal);
    }
  }

  public static void writeSettled(
      Tree tree,
      long cutoffMillis,
      Direction direction,
      Secret secret,
      long balance,
      long seal,
      ByteWriter out) {
    int at = begin(9, 51, seal != 0 ? Long.BYTES : 0, out);
    byte[] bytes = out.array();
    bytes[at + 1] = byteOf(tree);
    ByteWriter.putLong(bytes, at + 2, cutoffMillis);
    bytes[at + 10] = byteOf(direction);
    secret.put(bytes, at + 11);
    ByteWriter.putLong(bytes, at + 43, balance);
    if (seal != 0) {
      ByteWriter.putLong(bytes, at + 51, seal);
    }
  }

  public static void writeMatched(
      HashLock hash, long cutoffMillis, Tag tag, Memo memo, ByteWriter out) {
    int at = begin(20, 49, memo.isPresent() ? Memo.BYTES : 0, out);
    byte[] bytes = out.array();
    hash.put(bytes, at + 1);
    ByteWriter.putLong(bytes, at + 33, cutoffMillis);
    ByteWriter.putLong(bytes, at + 41, tag.bits());
    if (memo.isPresent()) {
      memo.put(bytes, at + 49);
    }
  }

  public static void writeDecided(long cutoffMillis, Secret secret, Memo memo, ByteWriter out) {
    int at = begin(8, 41, memo.isPresent() ? Memo.BYTES : 0, out);
    byte[] bytes = out.array();
    ByteWriter.putLong(bytes, at + 1, cutoffMillis);
    secret.put(bytes, at + 9);
    if (memo.isPresent()) {
      memo.put(bytes, at + 41);
    }
  }

  /** Makes room for a whole message, writes its tag, and returns its place. */
  private static int begin(int tag, int plainBytes, int markBytes, ByteWriter out) {
    int at = out.extend(plainBytes + markBytes);
    out.array()[at] = (byte) marked(tag, markBytes != 0);
    return at;
  }

  @SuppressWarnings("EnumOrdinal") // As ByteWriter.writeEnum does.
  private static byte byteOf(Enum<?> constant) {
    return (byte) constant.ordinal();
  }

  private static void writeSeal(long seal, ByteWriter out) {
    if (seal != 0) {
      out.writeLong(seal);
    }
  }

  private static void writeSeek(Message.Seek seek, ByteWriter out) {
    seek.hash().write(out);
    seek.leg().write(out.writeEnum(seek.direction()));
    seek.scope().write(out);
    out.writeBoolean(seek.isPatient()).writeEnum(seek.knows());
  }

  private static Message.Seek readSeek(ByteReader in) {
    return new Message.Seek(
        HashLock.read(in),
        Direction.read(in),
        Leg.read(in),
        Scope.read(in),
        in.readBoolean(),
        in.readEnum(Message.Seek.Knows.values()));
  }

  private static void writeIfPresent(Tag tag, ByteWriter out) {
    if (tag.isPresent()) {
      tag.write(out);
    }
  }

  private static void writeIfPresent(Via via, ByteWriter out) {
    if (via.isPresent()) {
      via.write(out);
    }
  }

  /** Throws {@link MalformedException} for anything but a valid message. */
  public static Message read(ByteReader in) {
    return read(in, new Hasher());
  }

  public static Message read(ByteReader in, Hasher hasher) {
    try {
      return decode(in, hasher);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(e);
    }
  }

  private static Message decode(ByteReader in, Hasher hasher) {
    int tag = in.peekByte(0);
    int length = bytesOf(tag);
    Layout layout = Layout.of(tag);
    if (layout != null) {
      return in.share(length, (bytes, from, _) -> MessageView.read(bytes, from, layout, hasher))
          .toMessage();
    }
    boolean marked = in.readByte() >= MARKED;
    return switch (marked ? tag - MARKED : tag) {
      case 2 -> new Wanted(HashLock.read(in));
      case 3 -> new Unwanted(HashLock.read(in));
      case 8 -> {
        Cutoff cutoff = Cutoff.read(in);
        Secret secret = Secret.read(in);
        yield new Decided(new Attempt(hasher.hash(secret), cutoff), secret, memo(in, marked));
      }
      case 14 -> new Watermark(Cutoff.read(in));
      case 15 -> new Message.Allowance(Tree.read(in), in.readInt());
      case 16 -> new Message.Ping(in.readInt());
      case 28 -> new Message.Sound(in.readByte());
      case 29 -> new Message.Sounded(in.readByte(), in.readInt());
      case 17 -> new Message.Pong(in.readInt(), in.readInt(), in.readInt(), marked);
      case 20 -> new Message.Matched(Attempt.read(in), Tag.read(in), memo(in, marked));
      case 21 -> new Message.Ping(in.readInt(), true);
      case 30 -> new Message.Box(Address.read(in));
      case 31 -> new Message.Shut(Address.read(in));
      case 32 -> new Message.Note(Address.read(in), Envelope.read(in));
      case 61 -> new Message.Note(Address.read(in), Envelope.readWide(in));
      case 33 -> new Message.Reopen();
      case 47 -> new Message.Borrow(in.readInt());
      case 48 -> new Message.Lent(Address.read(in), in.readBoolean());
      case 49 -> new Message.Returned(Address.read(in));
      case 50 -> new Message.Knock(Address.read(in), Address.read(in));
      case 51 -> new Message.Inside(Address.read(in));
      case 56 -> {
        boolean isOriginal = in.readBoolean();
        yield new Message.Institution(CardKey.read(in), isOriginal);
      }
      case 57 -> new Message.Join(in.readLong(), CardKey.read(in));
      case 58 -> new Message.Parcel(in.readLong(), Envelope.read(in));
      case 59 -> new Message.Carried(in.readLong(), in.readEnum(Message.Carried.Fate.values()));
      case 45 ->
          new Message.Published(
              in.readLong(),
              in.readInt(),
              in.readInt(),
              Stream.generate(in::readLong).limit(Message.Published.WORDS).toList());
      case 22 -> new Message.Speaks(in.readByte(), in.readByte());
      case 35 -> new Message.Hold(Attempt.read(in));
      case 38 -> readRestated(in, hasher, false, marked);
      case 60 -> readRestated(in, hasher, true, marked);
      case 46 -> new Message.Echo(Asset.read(in));
      case 39 -> readSeek(in);
      case 41 ->
          new Message.Notice(
              ActionTerms.read(in), in.readEnum(ActionStage.values()), in.readInt(), Seal.read(in));
      case 42 -> new Message.Proceeds(ActionId.read(in), Amount.read(in), Secret.read(in));
      case 43 -> new Message.Present(HashLock.read(in), Leg.read(in), Deadline.read(in));
      case 40 -> {
        boolean isLast = in.readBoolean();
        yield new Message.Unseen(readSeek(in), isLast);
      }
      case 37 -> new Message.Resumed();
      case 36 -> new Message.Release(Attempt.read(in));
      default -> throw new MalformedException("no such message: " + tag);
    };
  }

  private static Message.Restated readRestated(
      ByteReader in, Hasher hasher, boolean isSealed, boolean hasScope) {
    Cutoff cutoff = Cutoff.read(in);
    Secret secret = Secret.read(in);
    Kind kind = Kind.read(in);
    Direction direction = Direction.read(in);
    Leg leg = Leg.read(in);
    Seal seal = isSealed ? Seal.read(in) : Seal.NONE;
    if (isSealed != seal.isPresent()) {
      throw new MalformedException("a mark is never zero");
    }
    Attempt attempt = new Attempt(hasher.hash(secret), cutoff);
    return new Message.Restated(
        attempt, secret, kind, direction, leg, hasScope ? Scope.read(in) : null, seal);
  }

  private static Memo memo(ByteReader in, boolean marked) {
    Memo memo = marked ? Memo.read(in) : Memo.NONE;
    if (marked != memo.isPresent()) {
      throw new MalformedException("a mark is never zero");
    }
    return memo;
  }
}
