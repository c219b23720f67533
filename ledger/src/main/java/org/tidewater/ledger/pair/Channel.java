package org.tidewater.ledger.pair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Bodies to and from one counterparty, in order and once each, over notes that may be lost. Each
 * note uses up one of the receiver's boxes, and gives it new ones of the sender's. A side that has
 * none calls at the other's door. The rules are those of model/mailbox.pml.
 */
final class Channel {
  /** The boxes that a quiet counterparty is given. */
  private static final int FEWEST_BOXES = 4;

  private static final int MOST_STOCK = 2 * Letter.MOST_BACKLOG;
  private static final int MOST_QUEUED = 1_024;

  /** An acknowledgement waits up to so long for a note that is going anyway. */
  private static final int ANSWER_MILLIS = 200;

  private static final int FIRST_CALL_MILLIS = 1_000;
  private static final int FIRST_RETRY_MILLIS = 4_000;
  private static final int LONGEST_RETRY_MILLIS = 16_000;

  /** A door's address is the same each time, so it is not used for a mere failover. */
  private static final int RETRIES_BEFORE_CALLING = 2;

  private static final byte[] NO_BODY = {};

  private final Post post;
  private final Counterparty counterparty;
  private final Keyring keys;

  /** Bodies that are not acknowledged: those that have gone, and those that wait for a box. */
  private final Deque<byte[]> sent = new ArrayDeque<>(0);

  private final Deque<byte[]> unsent = new ArrayDeque<>(0);

  /** The counterparty's boxes, and this ledger's that it has been given, in order of use. */
  private final Deque<Address> stock = new ArrayDeque<>(0);

  private final Deque<Address> granted = new ArrayDeque<>(0);

  private int epoch;
  private int theirEpoch;
  private int theirLevel = 1;
  private int acknowledged;
  private int received;
  private int theirBacklog;
  private int failures;
  private Errand errand = Errand.NONE;

  /** Whether its last call has had no answer. */
  private boolean isCalling;

  /** Whether the counterparty must hear from this ledger, even with no body to send. */
  private boolean mustReach;

  private long answerMillis = Timers.NEVER;
  private long retryMillis = Timers.NEVER;
  private long wakeMillis = Timers.NEVER;

  /** A note with a fresh set of boxes, which goes before any other. */
  private enum Errand {
    NONE,
    CALL,
    ASK
  }

  Channel(Post post, Counterparty counterparty, Keyring keys) {
    this.post = post;
    this.counterparty = counterparty;
    this.keys = keys;
  }

  int queued() {
    return sent.size() + unsent.size();
  }

  int theirLevel() {
    return theirLevel;
  }

  Directory.State state() {
    if (wantsCall()) {
      return Directory.State.CALLING;
    }
    return theirEpoch == 0 ? Directory.State.IDLE : Directory.State.OPEN;
  }

  private boolean wantsCall() {
    return isCalling || errand == Errand.CALL;
  }

  boolean send(byte[] body) {
    if (queued() >= MOST_QUEUED) {
      return false;
    }
    unsent.add(body);
    post.queuedBodies++;
    if (stock.isEmpty() && granted.isEmpty()) {
      errand = Errand.CALL;
    }
    advance();
    return true;
  }

  /** Anybody on the path could have kept a call and sent it again, so only its boxes are taken. */
  void called(Letter call) {
    if (!isCalling) {
      shutGranted();
    }
    isCalling = false;
    stock.clear();
    stock.addAll(call.boxes());
    errand = Errand.ASK;
  }

  /** Boxes are used in order, so the notes for any before this one were lost. */
  void usedUp(Address address) {
    if (granted.contains(address)) {
      for (Address box = granted.remove(); !box.equals(address); box = granted.remove()) {
        post.mailbox.shut(box);
      }
    }
  }

  /** A box takes one note, so this letter is not one that came before. */
  void receive(Letter letter) {
    isCalling = false;
    theirLevel = letter.level();
    theirBacklog = letter.backlog();
    if (stock.size() < MOST_STOCK) {
      stock.addAll(letter.boxes());
    }
    if (letter.kind() == Letter.Kind.ASK || letter.from() != theirEpoch || letter.to() != epoch) {
      answerMillis = post.context.nowMillis();
    }
    if (letter.from() != theirEpoch) {
      boolean wasKnown = theirEpoch != 0;
      theirEpoch = letter.from();
      if (wasKnown) {
        startOver();
      }
    }
    if (letter.to() == epoch) {
      mustReach = false;
      acknowledge(letter.received() - acknowledged);
      if (letter.kind() == Letter.Kind.BODY) {
        take(letter);
      }
    }
  }

  private void acknowledge(int more) {
    if (more <= 0 || more > queued()) {
      return;
    }
    boolean wasFull = queued() >= MOST_QUEUED;
    for (int left = more; left > 0; left--) {
      (sent.isEmpty() ? unsent : sent).remove();
    }
    acknowledged += more;
    post.queuedBodies -= more;
    failures = 0;
    retryMillis = Timers.NEVER;
    if (wasFull) {
      post.tell(listener -> listener.hasRoom(counterparty));
    }
  }

  private void take(Letter letter) {
    if (answerMillis == Timers.NEVER) {
      answerMillis = post.within(ANSWER_MILLIS);
    }
    if (letter.number() == received) {
      received++;
      post.tell(listener -> listener.received(counterparty, new ByteReader(letter.body())));
    }
  }

  /** For a ledger that has lost, or cannot trust, what the two have said so far. */
  void renew() {
    loseBoxes();
    // It may have forgotten that they ever spoke, so it calls once in any case.
    errand = Errand.CALL;
    epoch = 0;
    theirEpoch = 0;
    startOver();
  }

  private void startOver() {
    post.queuedBodies -= queued();
    sent.clear();
    unsent.clear();
    acknowledged = 0;
    received = 0;
    post.tell(listener -> listener.restarted(counterparty));
  }

  /** The counterparty would go on writing to them, and find out only by waiting. */
  void loseBoxes() {
    mustReach |= theirEpoch != 0;
    errand = mustReach || queued() > 0 || wantsCall() ? Errand.CALL : Errand.NONE;
    failures = 0;
    retryMillis = Timers.NEVER;
    stock.clear();
    shutGranted();
  }

  private void shutGranted() {
    granted.forEach(post.mailbox::shut);
    granted.clear();
  }

  /** Sends whatever can go, and sets the timer. It is safe to call at any time. */
  void advance() {
    if (keys.isEmpty()) {
      wakeAt(Timers.NEVER);
      return;
    }
    long nowMillis = post.context.nowMillis();
    boolean isWaiting = mustReach || queued() > 0;
    if (!isWaiting) {
      failures = 0;
      retryMillis = Timers.NEVER;
    } else if (retryMillis <= nowMillis) {
      retry();
    }
    boolean maySendMore = true;
    while (maySendMore && post.spare.has(FEWEST_BOXES)) {
      maySendMore = sendNext();
    }
    if (isWaiting && retryMillis == Timers.NEVER) {
      int first = wantsCall() ? FIRST_CALL_MILLIS : FIRST_RETRY_MILLIS;
      int millis = Math.min(LONGEST_RETRY_MILLIS, first << Math.min(failures, 4));
      retryMillis = millis + post.within(millis / 4);
    }
    // An answer that is overdue waits for a box, which a note or a refill brings.
    long dueMillis = Math.min(retryMillis, answerMillis > nowMillis ? answerMillis : Timers.NEVER);
    if (maySendMore) {
      post.spare.plan();
      dueMillis = Math.min(dueMillis, Math.max(nowMillis + 1, post.spare.dueMillis()));
    }
    wakeAt(dueMillis);
  }

  /** For when every channel has work, which is too much for one entry. */
  void advanceSoon() {
    wakeAt(post.within(ANSWER_MILLIS));
  }

  /** Shows the counterparty which of its cards this ledger now uses. */
  void greet() {
    if (!stock.isEmpty()) {
      answerMillis = post.within(ANSWER_MILLIS);
    }
  }

  private void wakeAt(long millis) {
    wakeMillis = millis;
    post.timers.set(counterparty.number(), millis, counterparty.number());
  }

  private void retry() {
    if (isCalling) {
      keys.tryAnother();
    }
    errand = wantsCall() || failures >= RETRIES_BEFORE_CALLING ? Errand.CALL : Errand.ASK;
    failures++;
    retryMillis = Timers.NEVER;
  }

  private boolean sendNext() {
    if (errand == Errand.CALL) {
      isCalling = true;
      shutGranted();
      stock.clear();
      stock.add(post.ciphers.door(keys.current().outward()));
    }
    if (stock.isEmpty()) {
      return false;
    }
    int wanted = FEWEST_BOXES + (post.spare.hasPlenty() ? theirBacklog : 0);
    int lacking = wanted - granted.size();
    if (errand != Errand.NONE) {
      errand = Errand.NONE;
      while (!sent.isEmpty()) {
        unsent.addFirst(sent.removeLast());
      }
      post(Letter.Kind.ASK, FEWEST_BOXES, NO_BODY);
    } else if (!unsent.isEmpty() && theirEpoch != 0 && stock.size() > 1) {
      sent.add(unsent.remove());
      post(Letter.Kind.BODY, lacking, sent.getLast());
    } else if (answerMillis <= post.context.nowMillis()
        || lacking >= Math.min(wanted / 2, Letter.Kind.GRANT.mostBoxes())) {
      // The note in the last box always brings one, or both sides could be left with none.
      post(Letter.Kind.GRANT, Math.max(lacking, stock.size() == 1 ? 1 : 0), NO_BODY);
    } else {
      return false;
    }
    return true;
  }

  private void post(Letter.Kind kind, int boxCount, byte[] body) {
    List<Address> boxes = new ArrayList<>();
    while (boxes.size() < Math.min(boxCount, kind.mostBoxes())) {
      boxes.add(post.spare.take(counterparty.number()));
    }
    granted.addAll(boxes);
    if (epoch == 0) {
      epoch = (int) post.draws.next() | 1;
    }
    answerMillis = Timers.NEVER;
    Letter letter =
        new Letter(
            kind,
            post.context.levels().route(),
            epoch,
            theirEpoch,
            received,
            Math.min(unsent.size(), Letter.MOST_BACKLOG),
            boxes,
            acknowledged + sent.size() - 1,
            body);
    post.mailbox.post(post.ciphers.seal(keys.current().outward(), stock.remove(), letter.toText()));
  }

  Frozen freeze() {
    List<byte[]> gone = List.copyOf(sent);
    List<byte[]> waiting = List.copyOf(unsent);
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          out.writeList(stock, Address::write).writeList(granted, Address::write);
          out.writeInt(epoch).writeInt(theirEpoch).writeInt(theirLevel);
          out.writeInt(acknowledged).writeInt(received).writeInt(theirBacklog).writeInt(failures);
          out.writeEnum(errand).writeBoolean(isCalling).writeBoolean(mustReach);
          out.writeLong(answerMillis).writeLong(retryMillis).writeLong(wakeMillis);
        }),
        out -> out.writeList(gone, (body, _) -> out.writeBytes(body)),
        out -> out.writeList(waiting, (body, _) -> out.writeBytes(body)));
  }

  void restore(ByteReader in) {
    stock.addAll(in.readList(Address::read));
    granted.addAll(in.readList(Address::read));
    epoch = in.readInt();
    theirEpoch = in.readInt();
    theirLevel = in.readInt();
    acknowledged = in.readInt();
    received = in.readInt();
    theirBacklog = in.readInt();
    failures = in.readInt();
    errand = in.readEnum(Errand.values());
    isCalling = in.readBoolean();
    mustReach = in.readBoolean();
    answerMillis = in.readLong();
    retryMillis = in.readLong();
    wakeAt(in.readLong());
    sent.addAll(in.readList(ByteReader::readBytes));
    unsent.addAll(in.readList(ByteReader::readBytes));
    post.queuedBodies += queued();
  }
}
