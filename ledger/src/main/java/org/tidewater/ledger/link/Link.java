package org.tidewater.ledger.link;

import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.context.RunningDigest;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/**
 * One neighbour's FIFO, exactly-once link. A message enters the outbox in the same log entry as the
 * change that caused it, and stays until the neighbour has applied it.
 */
public final class Link {
  /** Whether a rebuild has stopped it. */
  public enum State {
    OPEN,
    /** The neighbour is being rebuilt, and gets no new work until it sends RESUMED. */
    CUT,
    /** This ledger was rebuilt without that neighbour, so nothing crosses until it answers. */
    SHUT
  }

  /** More than a link carries. */
  private static final long POSITIONS_A_MILLISECOND = 1_000;

  private static final long SPARE_POSITIONS = 1_000_000;

  /**
   * What rebuilds have done to it.
   *
   * @param receivedBefore with {@code receivedAfter}, the positions before and after the last cut
   * @param firstUnused while it is cut, the position after the last outcome before that; or 0
   */
  record Cuts(
      State state,
      long cutBy,
      long restarts,
      long sharedThrough,
      long receivedBefore,
      long receivedAfter,
      long firstUnused) {
    static final Cuts NONE = new Cuts(State.OPEN, 0, 0, Long.MAX_VALUE, 0, 0, 0);
  }

  private final LedgerName neighbour;
  private final RunningDigest digest;
  private final int number;
  private final int nameHash;
  private final Outbox outbox;
  private final Sealing sealing;
  private final IntConsumer onMove;

  private long acknowledged;
  private long received;
  private final CheckedNumber stalled = new CheckedNumber();
  private Cuts cuts = Cuts.NONE;
  private long lastDecision;
  private long lastTrade;

  /** Of those two positions, which reads state and neighbours are told. */
  private long checksum;

  Link(
      LedgerName neighbour,
      int number,
      RunningDigest digest,
      Outbox outbox,
      Sealing sealing,
      IntConsumer onMove) {
    this.sealing = sealing;
    this.onMove = onMove;
    this.outbox = outbox;
    this.number = number;
    this.neighbour = neighbour;
    this.nameHash = neighbour.value().hashCode();
    this.digest = digest;
  }

  public LedgerName neighbour() {
    return neighbour;
  }

  /** Its place among the ledger's links, from 0. */
  public int number() {
    return number;
  }

  /** The position of the last message put in the outbox. */
  public long sent() {
    return acknowledged() + backlog();
  }

  /** How many messages the log says that the neighbour has applied. */
  public long acknowledged() {
    verify();
    return acknowledged;
  }

  /** How many of the neighbour's messages this ledger has applied. */
  public long received() {
    verify();
    return received;
  }

  private void verify() {
    Damage.check(acknowledged + received == checksum, "a link's positions");
  }

  public int backlog() {
    return outbox.size();
  }

  public boolean isStalled() {
    return stalled.isSet();
  }

  /** Whether new work sent this way would only wait. */
  public boolean isCongested(Limits limits) {
    return isStalled() || state() != State.OPEN || isFull(limits);
  }

  public boolean isFull(Limits limits) {
    return backlog() >= limits.unacknowledged();
  }

  /**
   * A copy of up to {@code limit} messages that follow a position of at least {@link
   * #acknowledged}.
   */
  public MessageRun after(long position, int limit) {
    return outbox.copy((int) Objects.checkIndex(position - acknowledged, backlog() + 1L), limit);
  }

  /** Only starts the loads that sending will need. */
  public long touch() {
    return outbox.touch();
  }

  public void send(Message message) {
    add(message);
    digest.sent(nameHash, message);
  }

  /** Only {@link #sendSettled} knows that a settlement is not this ledger's own decision. */
  private void add(Message message) {
    outbox.add(message);
    if (message instanceof Message.Settled
        || message instanceof Message.Restated
        || message instanceof Message.OfActions) {
      noteDecision();
    }
  }

  /** The last message that was sent says what this ledger has decided by itself. */
  public void noteDecision() {
    lastDecision = sent();
  }

  /**
   * No later message says what this ledger has decided by itself. It is no state: in books that
   * have just been loaded, any settlement may.
   */
  public long lastDecision() {
    return lastDecision;
  }

  /** As {@link #noteDecision}, for a trade that the cash root tells the depository of as well. */
  public void noteTrade() {
    lastTrade = sent();
  }

  public long lastTrade() {
    return lastTrade;
  }

  /** Sends the parent a message from below, with no via. */
  public void passUp(MessageView message) {
    digest.sent(nameHash, message.writeForParent(false, outbox.next()));
  }

  /** The same for an EXPECT or a LOCK, with a via that hides this holder's code. */
  public void passUp(MessageView message, int holder) {
    digest.sent(nameHash, message.writeForParent(sealing.hasKey(), outbox.next()));
    if (sealing.hasKey()) {
      sealing.via(number, outbox.end(), message.hash(), message.cutoffMillis(), holder);
    }
  }

  /** With no seal. */
  public void sendLocked(Tree tree, HashLock hash, long cutoffMillis, Proof proof) {
    sendLocked(tree, hash, cutoffMillis, proof.bits(), 0);
  }

  /** With this ledger's seal, which hides the payer's code. */
  public void sendLocked(Seals.Subject lock, Proof proof, int payer) {
    sendLocked(lock.asset().tree(), lock.hash(), lock.cutoffMillis(), proof.bits(), blank());
    sealLast(lock, payer);
  }

  private void sendLocked(Tree tree, HashLock hash, long cutoffMillis, long proof, long seal) {
    MessageCodec.writeLocked(tree, hash, cutoffMillis, proof, seal, outbox.next());
    digest.sent(nameHash, hash.word0() + cutoffMillis + proof);
  }

  /** With the parent's seal, or none. */
  public void sendSettled(
      Tree tree, long cutoffMillis, Direction direction, Secret secret, long balance, long seal) {
    MessageCodec.writeSettled(tree, cutoffMillis, direction, secret, balance, seal, outbox.next());
    digest.sent(nameHash, secret.word0() + cutoffMillis + (balance << 5) + seal);
  }

  /** With this ledger's seal, which hides the code of whoever is on the lock's other side. */
  public void sendSettled(Seals.Subject lock, Secret secret, long balance, int other) {
    sendSettled(
        lock.asset().tree(), lock.cutoffMillis(), lock.direction(), secret, balance, blank());
    sealLast(lock, other);
  }

  private long blank() {
    return sealing.hasKey() ? Sealing.BLANK : 0;
  }

  private void sealLast(Seals.Subject lock, int other) {
    if (sealing.hasKey()) {
      sealing.seal(number, outbox.end(), lock, other);
    }
  }

  /** With this ledger's memo of the match, as for the next. */
  public void sendMatched(HashLock hash, long cutoffMillis, Tag tag, Seals.Match match) {
    MessageCodec.writeMatched(hash, cutoffMillis, tag, blank(match), outbox.next());
    digest.sent(nameHash, hash.word0() + cutoffMillis + tag.bits());
    maskLast(hash, cutoffMillis);
  }

  public void sendDecided(HashLock hash, long cutoffMillis, Secret secret, Seals.Match match) {
    MessageCodec.writeDecided(cutoffMillis, secret, blank(match), outbox.next());
    digest.sent(nameHash, secret.word0() + cutoffMillis);
    maskLast(hash, cutoffMillis);
  }

  private Memo blank(Seals.Match match) {
    return sealing.hasKey() ? match.plain() : Memo.NONE;
  }

  private void maskLast(HashLock hash, long cutoffMillis) {
    if (sealing.hasKey()) {
      sealing.memo(number, outbox.end(), hash, cutoffMillis);
    }
  }

  /** Returns how many of a delivery's messages, its last, are new, and counts them as applied. */
  public int accept(long first, int count) {

    if (state() == State.SHUT
        || first < 1
        || first > received + 1
        || received + 1 - first >= count) {
      return 0;
    }
    int fresh = (int) (first + count - 1 - received);
    onMove.accept(number);
    received += fresh;
    checksum += fresh;
    return fresh;
  }

  public void setStalled(boolean stalled) {
    this.stalled.set(stalled);
  }

  /** Drops what the neighbour has applied. A position that cannot be true is ignored. */
  public void acknowledge(long position) {
    if (position <= acknowledged || position > sent()) {
      return;
    }
    outbox.drop((int) (position - acknowledged));
    onMove.accept(number);
    checksum += position - acknowledged;
    acknowledged = position;
  }

  public State state() {
    return cuts.state();
  }

  public void become(State next) {
    onMove.accept(number);
    cuts =
        new Cuts(
            next,
            cutBy(),
            restarts(),
            sharedThrough(),
            cuts.receivedBefore(),
            cuts.receivedAfter(),
            next == State.CUT ? firstUnused() : 0);
  }

  /** The id of the neighbour's latest rebuild, or 0. */
  public long cutBy() {
    return cuts.cutBy();
  }

  public void noteCutBy(long id) {
    cuts =
        new Cuts(
            state(),
            id,
            restarts(),
            sharedThrough(),
            cuts.receivedBefore(),
            cuts.receivedAfter(),
            firstUnused());
  }

  /** The furthest that either end's books have gone back, or the largest long if neither has. */
  public long sharedThrough() {
    return cuts.sharedThrough();
  }

  /** One end is rebuilt from books that may number the outcomes after this position otherwise. */
  public void partedAfter(long position) {
    long shared = Math.min(position, sharedThrough());
    cuts =
        new Cuts(
            state(),
            cutBy(),
            restarts(),
            shared,
            cuts.receivedBefore(),
            cuts.receivedAfter(),
            firstUnused());
  }

  /** How often its positions have jumped. */
  public long restarts() {
    return cuts.restarts();
  }

  /** The last position of a message that has been applied, which a cut does not move. */
  public long settledThrough() {
    return received() == cuts.receivedAfter() ? cuts.receivedBefore() : received();
  }

  /** A position that no books of either end had reached by this time, even those that are lost. */
  public static long pastAll(long timeMillis, long position) {
    return Math.max(timeMillis * POSITIONS_A_MILLISECOND, position);
  }

  /**
   * Machines that the neighbour has lost, and frames that are still on their way, then count for
   * nothing.
   */
  public void cut(long id, long itsPosition) {
    long before = settledThrough();
    long unused = state() == State.OPEN ? lastOutcome() + 1 : firstUnused();
    long base = pastAll(id, Math.max(itsPosition, Math.max(sent(), received()))) + SPARE_POSITIONS;
    restart(base, base);
    cuts = new Cuts(State.CUT, id, restarts(), sharedThrough(), before, base, unused);
  }

  private long lastOutcome() {
    Message[] unacknowledged = after(acknowledged(), backlog()).decode(new Hasher());
    int count = unacknowledged.length;
    while (count > 0 && settledBy(unacknowledged[count - 1]) == null) {
      count--;
    }
    return acknowledged + count;
  }

  private static @Nullable Attempt settledBy(Message message) {
    return switch (message) {
      case Message.Settled settled -> settled.attempt();
      case Message.Restated restated -> restated.attempt();
      default -> null;
    };
  }

  /** While it is cut, the first of the positions that the cut has skipped; or else 0. */
  public long firstUnused() {
    return cuts.firstUnused();
  }

  /** Whether these books are sure that they sent no settlement of that attempt at that position. */
  public boolean neverSent(long position, Attempt attempt) {
    if (position <= acknowledged()) {
      return firstUnused() != 0
          && position >= firstUnused()
          && position - firstUnused() < SPARE_POSITIONS;
    }
    return position > sent() || !attempt.equals(settledBy(after(position - 1, 1).getFirst()));
  }

  /** Drops the outbox, and goes on after these positions. */
  public void restart(long lastSent, long lastReceived) {
    outbox.drop(backlog());
    lastDecision = 0;
    lastTrade = 0;
    onMove.accept(number);
    acknowledged = lastSent;
    received = lastReceived;
    checksum = acknowledged + received;
    cuts = new Cuts(state(), cutBy(), restarts() + 1, sharedThrough(), 0, 0, 0);
  }

  /**
   * Returns the position of a message that is not sent, and drops the outbox. A neighbour that
   * listens then finds that it is behind.
   */
  public long skip() {
    restart(sent() + 1, received());
    return sent();
  }

  Cuts cuts() {
    return cuts;
  }

  void restoreCuts(Cuts stored) {
    cuts = stored;
  }

  /** A full outbox is tens of megabytes, so the loop copies it only once. */
  Frozen freeze() {
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          neighbour.write(out);
          out.writeLong(acknowledged()).writeLong(received()).writeBoolean(isStalled());
        }),
        outbox.copy(0, backlog())::write);
  }

  void restore(ByteReader in) {
    acknowledged = in.readLong();
    received = in.readLong();
    checksum = acknowledged + received;
    setStalled(in.readBoolean());
    in.readList(MessageCodec::read).forEach(this::add);
    outbox.closeRun();
  }
}
