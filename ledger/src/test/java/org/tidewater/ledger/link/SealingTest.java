package org.tidewater.ledger.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.context.RunningDigest;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;

/** Messages get in batches the seals, vias and memos that they would get one at a time. */
class SealingTest {
  private static final Secret KEY = new Secret(1, 2, 3, 4);
  private static final List<LedgerName> NAMES = List.of(new LedgerName("a"), new LedgerName("b"));

  private final Random random = new Random(1);
  private final Seals seals = new Seals();
  private final RunningDigest digest = new RunningDigest();
  private final Links links = new Links(new TreeSet<>(NAMES), digest, seals);

  @Test
  void whereverABatchEnds() {
    seals.setKey(KEY);
    List<List<Message>> sent = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 20_000; step++) {
      Link link = links.get(NAMES.get(random.nextInt(2)));
      List<Message> expected = sent.get(link.number());
      expected.add(sendAny(link));
      if (random.nextInt(300) == 0) {
        link.acknowledge(link.acknowledged() + random.nextInt(link.backlog() + 1));
      } else if (random.nextInt(300) == 0) {
        assertThat(List.copyOf(link.after(link.acknowledged(), Integer.MAX_VALUE)))
            .isEqualTo(expected.subList((int) link.acknowledged(), expected.size()));
      }
    }
  }

  @Test
  void theDigestHasThem() {
    SealingTest other = new SealingTest();
    seals.setKey(KEY);
    other.seals.setKey(new Secret(5, 6, 7, 8));
    for (int step = 0; step < 50; step++) {
      for (SealingTest each : List.of(this, other)) {
        each.digest.resumeAt(0);
        var _ = each.sendAny(each.links.get(NAMES.getFirst()));
        each.links.endCommand();
      }
      assertThat(digest.value()).isNotEqualTo(other.digest.value());
    }
  }

  /** Children keep seals, and may show them to any later release. */
  @Test
  void aSealComesFromTheCbcMacOfItsSubject() throws GeneralSecurityException {
    seals.setKey(KEY);
    Leg leg = new Leg(Asset.of("EUR"), new Amount(500));
    Attempt attempt = new Attempt(new HashLock(11, 12, 13, -14), new Cutoff(9_000));
    ByteBuffer subject = ByteBuffer.allocate(64).putLong(11).putLong(12).putLong(13).putInt(-14);
    subject
        .putInt(-3)
        .putLong(7)
        .putLong(2 * 9_000 + 1)
        .putLong(leg.asset().packed())
        .putLong(-500);
    Cipher cbc = Cipher.getInstance("AES/CBC/NoPadding");
    cbc.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(ByteBuffer.allocate(16).putLong(3).putLong(4).array(), "AES"),
        new IvParameterSpec(new byte[16]));
    ByteBuffer mac = ByteBuffer.wrap(cbc.doFinal(subject.array()));

    assertThat(seals.seal(new Seals.Subject(-3, 7, attempt, Kind.TRADE, Direction.OUT, leg), 5))
        .isEqualTo(new Seal(mac.getLong(48) + (mac.getLong(56) | 1) * 5));
  }

  /** Returns what the neighbour is to get. */
  private Message sendAny(Link link) {
    Secret secret = new Secret(random.nextLong(), random.nextLong(), 0, 0);
    long cutoffMillis = random.nextInt(100_000);
    Attempt attempt = new Attempt(secret.hash(), new Cutoff(cutoffMillis));
    Leg leg = new Leg(Asset.of("EUR"), new Amount(1 + random.nextInt(1_000)));
    int code = random.nextInt();
    var subject = new Seals.Subject(9, link.sent(), attempt, Kind.TRADE, Direction.IN, leg);
    return switch (random.nextInt(5)) {
      case 0 -> {
        link.sendLocked(subject, Proof.NONE, code);
        yield new Message.Locked(Tree.CASH, attempt, Proof.NONE, seals.seal(subject, code));
      }
      case 1 -> {
        link.sendSettled(subject, secret, 8, code);
        yield new Message.Settled(
            Tree.CASH, attempt, Direction.IN, secret, new Amount(8), seals.seal(subject, code));
      }
      case 2 -> {
        link.sendDecided(attempt.hash(), cutoffMillis, secret, new Seals.Match(leg, code, 3));
        yield new Message.Decided(attempt, secret, seals.memo(attempt, leg, code, 3));
      }
      case 3 -> {
        link.sendMatched(attempt.hash(), cutoffMillis, new Tag(4), new Seals.Match(leg, code, 3));
        yield new Message.Matched(attempt, new Tag(4), seals.memo(attempt, leg, code, 3));
      }
      default -> {
        Terms terms = new Terms(Kind.TRADE, Scope.NETWORK, leg, new Deadline(200_000));
        link.passUp(MessageView.of(new Message.Lock(attempt, terms)), code);
        yield new Message.Lock(
            attempt, terms, Tag.NONE, Proof.NONE, seals.via(code, attempt.hash(), cutoffMillis));
      }
    };
  }
}
