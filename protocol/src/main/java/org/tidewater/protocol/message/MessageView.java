package org.tidewater.protocol.message;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A {@link Message.Up} or a {@link Message.Down}, read where its bytes lie. Nearly all that a hub
 * hears is one of these, and it passes most on with a few bytes changed. Every field has been
 * checked, and one that the type lacks reads as none.
 */
public final class MessageView {
  /** Each is the record of the same name in {@link Message}. */
  public enum Type {
    EXPECT,
    LOCK,
    CLAIM,
    WITHDRAW,
    DECLINE,
    READY,
    LOCKED,
    SETTLED,
    REFUNDED,
    GONE;

    private static final int UP = bitsOf(EXPECT, LOCK, CLAIM, WITHDRAW, DECLINE);
    private static final int OF_A_LOCK = bitsOf(LOCK, CLAIM, DECLINE, SETTLED, REFUNDED);

    private static int bitsOf(Type... types) {
      return Stream.of(types).mapToInt(Type::bit).sum();
    }

    @SuppressWarnings("EnumOrdinal")
    private int bit() {
      return 1 << ordinal();
    }

    public boolean goesUp() {
      return (UP & bit()) != 0;
    }

    /** The others make an EXPECT, or name one. */
    public boolean isOfALock() {
      return (OF_A_LOCK & bit()) != 0;
    }
  }

  private static final Tree[] TREES = Tree.values();
  private static final Direction[] DIRECTIONS = Direction.values();
  private static final Kind[] KINDS = Kind.values();
  private static final int MOST_BYTES = 88;

  private final byte[] bytes;
  private final int start;
  private final Layout layout;
  private final HashLock hash;
  private final Tree tree;
  private final long cutoffMillis;
  private final boolean isOut;

  private MessageView(byte[] bytes, int start, Layout layout, HashLock hash, Tree tree) {
    this.bytes = bytes;
    this.start = start;
    this.layout = layout;
    this.hash = hash;
    this.tree = tree;
    this.cutoffMillis = word(layout.cutoff);
    this.isOut =
        layout.direction == Layout.ABSENT
            ? layout.type == Type.LOCK
            : constant(DIRECTIONS, bytes[start + layout.direction]) == Direction.OUT;
  }

  public static MessageView of(Message.Up message) {
    ByteWriter out = new ByteWriter(MOST_BYTES);
    MessageCodec.writeUp(message, out);
    byte[] bytes = out.array();
    return new MessageView(
        bytes, 0, requireNonNull(Layout.of(bytes[0])), message.hash(), message.tree());
  }

  /** Throws {@link IllegalArgumentException} if a field is impossible. */
  static MessageView read(byte[] bytes, int start, Layout layout, Hasher hasher) {
    HashLock hash =
        layout.hash == Layout.ABSENT
            ? hasher.hashOfSecret(bytes, start + layout.secret)
            : HashLock.at(bytes, start + layout.hash);
    MessageView message = new MessageView(bytes, start, layout, hash, treeOf(bytes, start, layout));
    message.check();
    return message;
  }

  private static Tree treeOf(byte[] bytes, int start, Layout layout) {
    if (layout.tree != Layout.ABSENT) {
      return constant(TREES, bytes[start + layout.tree]);
    }
    return layout.type == Type.READY
        ? Tree.CASH
        : new Asset(ByteReader.longAt(bytes, start + layout.terms + Layout.ASSET)).tree();
  }

  /** Each value checks its own range. */
  private void check() {
    var _ = new Cutoff(cutoffMillis());
    var _ = new Amount(balance());
    if (layout.terms != Layout.ABSENT) {
      checkTerms();
    }
    if ((layout.tag != Layout.ABSENT && !tag().isPresent())
        || (layout.isMarked && !(type().goesUp() ? via().isPresent() : seal().isPresent()))) {
      throw new IllegalArgumentException("a tag or a mark is never zero");
    }
  }

  private void checkTerms() {
    Leg.checkUnits(new Amount(units()).units());
    var _ = deadline();
    tag().checkFits(kind(), scope(), type() == Type.LOCK || tree == Tree.SECURITIES);
  }

  private static <E> E constant(E[] constants, int index) {
    if (index < 0 || index >= constants.length) {
      throw new IllegalArgumentException("no such constant: " + index);
    }
    return constants[index];
  }

  public Type type() {
    return layout.type;
  }

  public Tree tree() {
    return tree;
  }

  public HashLock hash() {
    return hash;
  }

  public long cutoffMillis() {
    return cutoffMillis;
  }

  public Attempt attempt() {
    return new Attempt(hash, new Cutoff(cutoffMillis()));
  }

  /** Of the record that it is about. */
  public Direction direction() {
    return isOut ? Direction.OUT : Direction.IN;
  }

  /** Of an EXPECT or a LOCK, as are the next six. */
  public Terms terms() {
    return new Terms(kind(), scope(), leg(), deadline());
  }

  public Kind kind() {
    return constant(KINDS, bytes[start + layout.terms]);
  }

  public Scope scope() {
    return Scope.ofByte(bytes[start + layout.terms + Layout.SCOPE]);
  }

  public Leg leg() {
    return new Leg(asset(), new Amount(units()));
  }

  public Asset asset() {
    return new Asset(word(layout.terms + Layout.ASSET));
  }

  public long units() {
    return word(layout.terms + Layout.AMOUNT);
  }

  public Deadline deadline() {
    return new Deadline(word(layout.terms + Layout.DEADLINE));
  }

  public Tag tag() {
    return new Tag(word(layout.tag));
  }

  public Proof proof() {
    return new Proof(word(layout.proof));
  }

  /** Of a CLAIM or a SETTLED. */
  public Secret secret() {
    int at = start + layout.secret;
    return new Secret(
        ByteReader.longAt(bytes, at),
        ByteReader.longAt(bytes, at + 8),
        ByteReader.longAt(bytes, at + 16),
        ByteReader.longAt(bytes, at + 24));
  }

  public long balance() {
    return word(layout.balance);
  }

  /** Of one that goes up. */
  public Via via() {
    return new Via(layout.isMarked ? ByteReader.intAt(bytes, start + layout.end) : 0);
  }

  /** Of one that comes down. */
  public Seal seal() {
    return new Seal(layout.isMarked ? word(layout.end) : 0);
  }

  private long word(int field) {
    return field == Layout.ABSENT ? 0 : ByteReader.longAt(bytes, start + field);
  }

  /**
   * Writes one that goes up as the parent is to see it: one step nearer, and with room for a via if
   * it is to have one. Returns a sum of all its bytes as it came, but its mark.
   */
  public long writeForParent(boolean hasVia, ByteWriter out) {
    int at = out.extend(layout.end + (hasVia ? Integer.BYTES : 0));
    byte[] copy = out.array();
    int last = layout.end - Long.BYTES;
    long sum = copyWord(last, copy, at);
    for (int word = 0; word < last; word += Long.BYTES) {
      sum += copyWord(word, copy, at);
    }
    copy[at] = (byte) MessageCodec.marked(bytes[start] & ~MessageCodec.MARKED, hasVia);
    if (layout.terms != Layout.ABSENT && scope().isInternal()) {
      copy[at + layout.terms + Layout.SCOPE] = scope().atParent().toByte();
    }

    return sum;
  }

  private long copyWord(int place, byte[] copy, int copyStart) {
    long word = ByteReader.longAt(bytes, start + place);
    ByteWriter.putLong(copy, copyStart + place, word);
    return word;
  }

  public Message toMessage() {
    return switch (type()) {
      case EXPECT -> new Message.Expect(hash, terms(), tag(), via());
      case LOCK -> new Message.Lock(attempt(), terms(), tag(), proof(), via());
      case CLAIM -> new Message.Claim(tree, attempt(), secret());
      case WITHDRAW -> new Message.Withdraw(tree, hash);
      case DECLINE -> new Message.Decline(tree, attempt());
      case READY -> new Message.Ready(attempt());
      case LOCKED -> new Message.Locked(tree, attempt(), proof(), seal());
      case SETTLED ->
          new Message.Settled(
              tree, attempt(), direction(), secret(), new Amount(balance()), seal());
      case REFUNDED -> new Message.Refunded(tree, attempt(), direction());
      case GONE -> new Message.Gone(tree, hash);
    };
  }
}
