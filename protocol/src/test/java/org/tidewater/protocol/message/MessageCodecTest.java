package org.tidewater.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Memo;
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
import org.tidewater.protocol.wire.MalformedException;

class MessageCodecTest {
  static List<Message> oneOfEach(Random random) {
    Secret secret =
        new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    Attempt attempt = new Attempt(secret.hash(), new Cutoff(random.nextLong(1L << 45)));
    Tree tree = random.nextBoolean() ? Tree.CASH : Tree.SECURITIES;
    Direction direction = random.nextBoolean() ? Direction.IN : Direction.OUT;
    Amount amount = new Amount(random.nextLong(1, Long.MAX_VALUE));
    Terms terms =
        new Terms(
            random.nextBoolean() ? Kind.TRADE : Kind.TRANSFER,
            new Scope(random.nextInt(-1, 6)),
            new Leg(Asset.of(tree == Tree.CASH ? "EUR" : "US0378331005"), amount),
            new Deadline(random.nextLong(1L << 45)));
    return List.of(
        new Message.Expect(attempt.hash(), terms),
        new Message.Wanted(attempt.hash()),
        new Message.Unwanted(attempt.hash()),
        new Message.Ready(attempt),
        new Message.Lock(attempt, terms),
        new Message.Locked(tree, attempt),
        new Message.Claim(tree, attempt, secret),
        new Message.Decided(attempt, secret),
        new Message.Settled(tree, attempt, direction, secret, amount),
        new Message.Refunded(tree, attempt, direction),
        new Message.Withdraw(tree, attempt.hash()),
        new Message.Gone(tree, attempt.hash()),
        new Message.Decline(tree, attempt),
        new Message.Watermark(attempt.cutoff()));
  }

  /** Those that version 1 lacks. */
  static List<Message> ofABid(Random random) {
    Attempt attempt =
        new Attempt(
            new Secret(random.nextLong(), 0, 0, 0).hash(), new Cutoff(random.nextLong(1L << 45)));
    Tag tag = new Tag(random.nextLong() | 1);
    return List.of(
        new Message.Expect(attempt.hash(), terms(Kind.TRADE, Scope.NETWORK, "US0378331005"), tag),
        new Message.Lock(attempt, terms(Kind.TRADE, Scope.NETWORK, "EUR"), tag),
        new Message.Matched(attempt, tag));
  }

  /** Those that came with matching by name. */
  static List<Message> ofMatching(Random random) {
    Message.Lock bid = (Message.Lock) ofABid(random).get(1);
    Proof proof = new Proof(random.nextLong());
    Address address = new Address(random.nextLong());
    byte[] sealed = new byte[Envelope.BYTES];
    random.nextBytes(sealed);
    return List.of(
        new Message.Lock(bid.attempt(), bid.terms(), bid.tag(), proof),
        new Message.Lock(bid.attempt(), bid.terms(), Tag.NONE, proof),
        new Message.Locked(Tree.CASH, bid.attempt(), proof),
        new Message.Box(address),
        new Message.Shut(address),
        new Message.Note(address, new Envelope(sealed)),
        new Message.Reopen());
  }

  @Property
  void proofsAndMailComeBackAndEachTypeHasOneSize(@ForAll long seed) {
    List<Message> messages = ofMatching(new Random(seed));
    assertThat(MessageRun.of(messages)).containsExactlyElementsOf(messages);
    assertThat(messages.stream().map(message -> encode(message).length))
        .containsExactly(83, 75, 50, 9, 9, 161, 1);
  }

  @Property
  void soDoesTheMailInsideAnInstitution(@ForAll long bits, @ForAll boolean isLast) {
    Address address = new Address(bits);
    List<Message> messages =
        List.of(
            new Message.Sound(2),
            new Message.Sounded(2, 900),
            new Message.Borrow(7),
            new Message.Lent(address, isLast),
            new Message.Returned(address),
            new Message.Knock(address, new Address(~bits)),
            new Message.Inside(address),
            new Message.Institution(new CardKey(bits, 2, 3, 4), isLast),
            new Message.Join(bits, new CardKey(1, 2, 3, ~bits)),
            new Message.Parcel(bits, new Envelope(new byte[Envelope.BYTES])),
            new Message.Carried(bits, Message.Carried.Fate.LOST));
    assertThat(MessageRun.of(messages)).containsExactlyElementsOf(messages);
    assertThat(messages.stream().map(message -> encode(message).length))
        .containsExactly(2, 6, 5, 10, 9, 17, 9, 34, 41, 161, 10);
  }

  @Property
  void aSealedRestatementIsATypeOfItsOwn(@ForAll long seed) {
    Secret secret = new Secret(seed, 1, 2, 3);
    Attempt attempt = new Attempt(secret.hash(), new Cutoff(1_000));
    Leg leg = new Leg(Asset.of("EUR"), new Amount(5));
    List<Message> messages = new ArrayList<>();
    for (Seal seal : List.of(Seal.NONE, new Seal(seed | 1))) {
      for (Scope scope : Arrays.asList(null, Scope.NETWORK)) {
        messages.add(
            new Message.Restated(attempt, secret, Kind.TRADE, Direction.IN, leg, scope, seal));
      }
    }
    assertThat(MessageRun.of(messages)).containsExactlyElementsOf(messages);
    assertThat(messages.stream().map(message -> encode(message).length))
        .containsExactly(59, 60, 67, 68);
  }

  @Property
  void aMarkedMessageIsATypeOfItsOwn(@ForAll long seed) {
    Random random = new Random(seed);
    Message.Expect expect = (Message.Expect) ofABid(random).getFirst();
    Message.Lock bid = (Message.Lock) ofABid(random).get(1);
    Secret secret = new Secret(seed, 1, 2, 3);
    Attempt attempt = new Attempt(secret.hash(), bid.attempt().cutoff());
    Via via = new Via(random.nextInt() | 1);
    Seal seal = new Seal(random.nextLong() | 1);
    Memo memo = new Memo(1, random.nextLong(), random.nextLong());
    var seek =
        new Message.Seek(
            attempt.hash(),
            Direction.IN,
            expect.terms().leg(),
            Scope.NETWORK,
            true,
            Message.Seek.Knows.HASH);
    List<Message> messages =
        List.of(
            new Message.Expect(expect.hash(), expect.terms(), expect.tag(), via),
            new Message.Lock(bid.attempt(), bid.terms(), bid.tag(), bid.proof(), via),
            new Message.Locked(Tree.CASH, attempt, Proof.NONE, seal),
            new Message.Settled(Tree.CASH, attempt, Direction.IN, secret, Amount.ZERO, seal),
            new Message.Matched(attempt, Tag.NONE, memo),
            new Message.Decided(attempt, secret, memo),
            new Message.Hold(attempt),
            new Message.Release(attempt),
            seek,
            new Message.Echo(seek.leg().asset()),
            new Message.Unseen(seek, false));
    assertThat(MessageRun.of(messages)).containsExactlyElementsOf(messages);
    assertThat(messages.stream().map(message -> encode(message).length))
        .containsExactly(71, 87, 58, 59, 73, 65, 41, 41, 53, 9, 54);
  }

  private static Terms terms(Kind kind, Scope scope, String asset) {
    return new Terms(kind, scope, new Leg(Asset.of(asset), new Amount(5)), new Deadline(1L << 40));
  }

  @Property
  void aBidsMessagesComeBackAndNoOtherCanBeGivenATag(@ForAll long seed) {
    List<Message> bid = ofABid(new Random(seed));
    assertThat(MessageRun.of(bid).decode(new Hasher())).containsExactlyElementsOf(bid);
    assertThat(bid.stream().map(message -> encode(message).length)).containsExactly(67, 83, 49);

    Message.Lock real = (Message.Lock) bid.get(1);
    for (Terms other :
        List.of(
            terms(Kind.TRANSFER, Scope.NETWORK, "EUR"),
            terms(Kind.TRADE, Scope.internal(0), "EUR"),
            terms(Kind.TRANSFER, Scope.NETWORK, "US0378331005"),
            terms(Kind.TRADE, Scope.internal(0), "US0378331005"))) {
      byte[] plain = encode(new Message.Lock(real.attempt(), other));
      byte[] forged = encode(real);
      System.arraycopy(plain, 1, forged, 1, plain.length - 1 - Long.BYTES);
      assertThat(catchThrowable(() -> MessageCodec.read(new ByteReader(forged))))
          .isInstanceOf(MalformedException.class);
    }
    byte[] ofCash = encode(new Message.Expect(real.hash(), real.terms()));
    byte[] forged = encode(bid.getFirst());
    System.arraycopy(ofCash, 1, forged, 1, ofCash.length - 1);
    assertThat(catchThrowable(() -> MessageCodec.read(new ByteReader(forged))))
        .isInstanceOf(MalformedException.class);
  }

  private static byte[] encode(Message message) {
    ByteWriter out = new ByteWriter(1);
    MessageCodec.write(message, out);
    return out.toArray();
  }

  @Property
  void everyMessageComesBackAndEachTypeHasOneSize(@ForAll long seed) {
    List<Message> messages = oneOfEach(new Random(seed));
    assertThat(messages.stream().map(message -> MessageCodec.read(new ByteReader(encode(message)))))
        .isEqualTo(messages);
    assertThat(messages.stream().map(message -> encode(message).length))
        .containsExactly(59, 33, 33, 41, 75, 50, 42, 41, 51, 43, 34, 34, 42, 9);
  }

  @Property
  void aRunOfThemComesBackInAnySlice(@ForAll long seed) {
    Random random = new Random(seed);
    List<Message> messages = new ArrayList<>(oneOfEach(random));
    messages.add(new Message.Ping(random.nextInt(1_000)));
    messages.add(new Message.Pong(random.nextInt(1_000), 7, 9));
    messages.add(new Message.Pong(5, 7, 9, true));
    messages.add(new Message.Ping(3, true));
    messages.add(new Message.Allowance(Tree.CASH, random.nextInt(1_000)));
    Collections.shuffle(messages, random);
    ByteWriter out = new ByteWriter();
    MessageRun.of(messages).write(out);
    int from = random.nextInt(messages.size());
    int to = random.nextInt(from, messages.size() + 1);
    assertThat(
            MessageRun.read(new ByteReader(out.toArray())).subList(from, to).decode(new Hasher()))
        .containsExactlyElementsOf(messages.subList(from, to));
  }

  @Property
  void anyBytesAreAMessageOrMalformed(@ForAll long seed) {
    Random random = new Random(seed);
    for (Message message : oneOfEach(random)) {
      byte[] bytes = Arrays.copyOf(encode(message), random.nextInt(1, 100));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Throwable thrown =
          catchThrowable(
              () -> assertThat(bytes).startsWith(encode(MessageCodec.read(new ByteReader(bytes)))));
      assertThat(thrown == null || thrown instanceof MalformedException).as("%s", thrown).isTrue();
    }
  }

  @Property
  void aPieceOfABulletinComesBack(@ForAll long word) {
    Message piece =
        new Message.Published(7, 1, 2, Collections.nCopies(Message.Published.WORDS, word));
    ByteWriter out = new ByteWriter();
    MessageCodec.write(piece, out);
    assertThat(out.size()).isEqualTo(MessageCodec.bytesOf(out.toArray()[0]));
    assertThat(MessageCodec.read(new ByteReader(out.toArray()))).isEqualTo(piece);
  }
}
