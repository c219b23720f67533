package org.tidewater.ledger.pair;

import static org.tidewater.ledger.pair.Letter.NO_BODY;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Bodies to and from one counterparty, or one institution if it is one of the {@link Trunks}, in
 * order and once each, over notes that may be lost. Each note uses up one of the receiver's boxes,
 * and gives it new ones of the sender's. A side that has none calls at the other's door. The rules
 * are those of model/mailbox.pml.
 */
final class Channel implements Conduit {
  /** The boxes that a quiet counterparty is given. */
  static final int FEWEST_BOXES = 4;

  private static final int MOST_STOCK = 2 * Letter.MOST_BACKLOG;

  /** A repeat leaves so many of the earlier boxes open, since an answer may only be slow. */
  private static final int KEPT_BOXES = 2 * FEWEST_BOXES;

  /** An acknowledgement waits from so long to twice as long, for a note that is going anyway. */
  private static final int ANSWER_MILLIS = 700;

  private static final int SOON_MILLIS = 200;

  /** Between two calls that have nothing to say, when every channel must make one. */
  private static final int IDLE_CALL_MILLIS = 5;

  private static final int FIRST_CALL_MILLIS = 1_000;
  private static final int FIRST_RETRY_MILLIS = 4_000;
  private static final int LONGEST_RETRY_MILLIS = 16_000;

  /** A door's address is the same each time, so it is not used for a mere failover. */
  private static final int RETRIES_BEFORE_CALLING = 2;

  private final Post post;
  private final Counterparty counterparty;

  /** Bodies that are not acknowledged: those that have gone, and those that wait for a box. */
  private final Deque<byte[]> sent = new ArrayDeque<>(0);

  private final Deque<byte[]> unsent = new ArrayDeque<>(0);

  /** The counterparty's boxes, and this ledger's that it has been given, in order of use. */
  private final Addresses stock = new Addresses();

  private final Addresses granted = new Addresses();

  private int epoch;
  private int theirEpoch;

  private int acknowledged;
  private int received;
  private int theirBacklog;
  private int failures;
  private Errand errand = Errand.NONE;

  /** Whether its last call has had no answer. */
  private boolean isCalling;

  /** Whether the counterparty must hear from this ledger, even with no body to send. */
  private boolean mustReach;

  /** Whether it has written to a box in this epoch, and not only to a door. */
  private boolean hasWritten;

  private long answerMillis = Timers.NEVER;
  private long retryMillis = Timers.NEVER;
  private long wakeMillis = Timers.NEVER;

  /** A note with a fresh set of boxes, which goes before any other. */
  private enum Errand {
    NONE,
    CALL,
    ASK
  }

  /** The note that it would send next. */
  private enum Next {
    NOTHING,
    CALL,
    ASK,
    BODY,
    GRANT
  }

  Channel(Post post, Counterparty counterparty) {
    this.post = post;
    this.counterparty = counterparty;
  }

  @Override
  public int queued() {
    return sent.size() + unsent.size();
  }

  @Override
  public int acknowledged() {
    return acknowledged;
  }

  @Override
  public int theirBacklog() {
    return theirBacklog;
  }

  @Override
  public Directory.State state() {
    if (wantsCall()) {
      return Directory.State.CALLING;
    }
    return theirEpoch == 0 ? Directory.State.IDLE : Directory.State.OPEN;
  }

  /** Siblings start no talk, but those that spoke under 0.4.0 may have a trade to end. */
  boolean isBarred() {
    return counterparty.isInside() && theirEpoch == 0 && !mustReach;
  }

  private boolean wantsCall() {
    return isCalling || errand == Errand.CALL;
  }

  @Override
  public boolean send(byte[] body) {
    if (queued() >= MOST_QUEUED) {
      return false;
    }
    unsent.add(body);
    post.queuedBodies++;
    offer();
    return true;
  }

  /** It has one more body to send. */
  void offer() {
    if (stock.isEmpty() && granted.isEmpty()) {
      errand = Errand.CALL;
    }
    advance();
  }

  /** A parcel's place is fixed only once it is next, so a quiet pair waits behind no flood. */
  private void takeParcel() {
    ParcelQueue queue = unsent.isEmpty() ? post.waiting.get(counterparty.number()) : null;
    if (queue != null && sent.size() < MOST_QUEUED) {
      unsent.add(queue.remove().toBody());
      if (queue.size() == 0) {
        post.waiting.remove(counterparty.number());
      }
    }
  }

  private int backlog() {
    ParcelQueue queue = post.waiting.get(counterparty.number());
    return unsent.size() + (queue == null ? 0 : queue.size());
  }

  /**
   * Anybody on the path could have kept a call and sent it again. So only its boxes are taken,
   * unless neither side has heard from the other. See {@link #restart} for a first call that was an
   * old one.
   */
  void called(Letter call) {
    boolean isFirst = call.kind() == Letter.Kind.BODY && theirEpoch == 0 && !hasWritten;
    errand = isFirst && errand == Errand.NONE && granted.isEmpty() ? Errand.NONE : Errand.ASK;
    isCalling = false;
    shutGranted(KEPT_BOXES);
    stock.clear();
    takeBoxes(call);
    if (isFirst) {
      theirEpoch = call.from();
      counterparty.setLevel(call.level());
      answerMillis = post.context.nowMillis();
      take(call);
    }
  }

  /** Boxes are used in order, so the notes for any before this one were lost. */
  void usedUp(Address address) {
    int place = granted.placeOf(address);
    if (place >= 0) {
      shutGranted(granted.size() - place);
      granted.removeFirst();
    }
  }

  /** A box takes one note, so this letter is not one that came before. */
  void receive(Letter letter) {
    isCalling = false;
    counterparty.setLevel(letter.level());
    theirBacklog = letter.backlog();
    takeBoxes(letter);
    if (letter.kind() == Letter.Kind.ASK || letter.to() != epoch) {
      answerMillis = post.context.nowMillis();
    }
    if (theirEpoch == 0) {
      theirEpoch = letter.from();
    } else if (letter.from() != theirEpoch) {
      restart(letter);
    }
    if (letter.to() == epoch) {
      mustReach = false;
      acknowledge((short) (letter.received() - acknowledged));
      if (letter.kind() == Letter.Kind.BODY) {
        take(letter);
      }
    }
  }

  /**
   * If it has had a body already, that was in an old call, and a new epoch makes it forget that.
   */
  private void restart(Letter first) {
    theirEpoch = first.from();
    answerMillis = post.context.nowMillis();
    if (first.to() == epoch && first.received() != 0) {
      epoch = drawEpoch();
      mustReach = true;
    }
    startOver();
  }

  private int drawEpoch() {
    return (int) post.draws.next() | 1;
  }

  private void takeBoxes(Letter letter) {
    if (stock.size() < MOST_STOCK) {
      for (long box : letter.boxes()) {
        stock.add(new Address(box));
      }
    }
  }

  private void acknowledge(int more) {
    if (more <= 0 || more > queued()) {
      return;
    }
    boolean wasBusy = queued() >= Counterparty.BODIES_A_ROUND_TRIP;
    for (int left = more; left > 0; left--) {
      byte[] body = (sent.isEmpty() ? unsent : sent).remove();
      post.tell(listener -> listener.acknowledged(counterparty, body));
    }
    acknowledged += more;
    post.queuedBodies -= more;
    failures = 0;
    retryMillis = Timers.NEVER;
    if (wasBusy) {
      post.tell(listener -> listener.hasRoom(counterparty));
    }
  }

  private void take(Letter letter) {
    if (answerMillis == Timers.NEVER) {
      answerMillis = ANSWER_MILLIS + post.within(ANSWER_MILLIS);
    }
    if (letter.number() == (short) received) {
      received++;
      post.tell(listener -> listener.received(counterparty, new ByteReader(letter.body())));
    }
  }

  @Override
  public void renew() {
    loseBoxes();
    // It may have forgotten that they ever spoke, so it calls once in any case.
    errand = Errand.CALL;
    epoch = 0;
    theirEpoch = 0;
    hasWritten = false;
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
    shutGranted(0);
  }

  private void shutGranted(int newestKept) {
    while (granted.size() > newestKept) {
      post.mailbox.shut(granted.removeFirst());
    }
  }

  /** Sends whatever can go, and sets the timer. It is safe to call at any time. */
  void advance() {
    if (!counterparty.isLive()) {
      wakeAt(Timers.NEVER);
      return;
    }
    long nowMillis = post.context.nowMillis();
    takeParcel();
    boolean isWaiting = (mustReach || queued() > 0) && !(wantsCall() && isBarred());
    if (!isWaiting) {
      failures = 0;
      retryMillis = Timers.NEVER;
    } else if (retryMillis <= nowMillis) {
      retry();
    }
    Next next = next();
    for (;
        next != Next.NOTHING && post.loans.atHand() >= Math.min(boxesFor(next), FEWEST_BOXES);
        next = next()) {
      dispatch(next);
    }
    long lookMillis = isWaiting ? planRetry() : Timers.NEVER;
    // An answer that is overdue waits for a box, which a note or a refill brings.
    long dueMillis = Math.min(lookMillis, answerMillis > nowMillis ? answerMillis : Timers.NEVER);
    if (next != Next.NOTHING) {
      long boxesMillis = post.loans.await(counterparty.number(), boxesFor(next));
      dueMillis = Math.min(dueMillis, Math.max(nowMillis + 1, boxesMillis));
    }
    wakeAt(dueMillis);
  }

  /** Returns when to look again. A lag that has put the retry off may end at any moment. */
  private long planRetry() {
    long nowMillis = post.context.nowMillis();
    int first = wantsCall() ? FIRST_CALL_MILLIS : FIRST_RETRY_MILLIS;
    int calmMillis = Math.min(LONGEST_RETRY_MILLIS, first << Math.min(failures, 4));
    int millis = (int) Math.min(LONGEST_RETRY_MILLIS, post.backlogMillis() + calmMillis);
    retryMillis =
        retryMillis == Timers.NEVER
            ? millis + post.within(millis / 4)
            : Math.min(retryMillis, nowMillis + millis + millis / 4);
    return retryMillis > nowMillis + calmMillis + calmMillis / 4
        ? nowMillis + FIRST_CALL_MILLIS
        : retryMillis;
  }

  /** For when every channel has work, which is too much for one entry. */
  void advanceSoon() {
    int idleMillis = queued() > 0 ? 0 : IDLE_CALL_MILLIS * post.contacts.size();
    wakeAt(post.within(SOON_MILLIS + idleMillis));
  }

  @Override
  public void greet() {
    if (!stock.isEmpty()) {
      answerMillis = post.within(SOON_MILLIS);
    }
  }

  /** Writes once, and asks for an answer, so that each side hears the other's institution. */
  void introduce() {
    if (errand == Errand.NONE && !isCalling) {
      errand = stock.isEmpty() ? Errand.CALL : Errand.ASK;
      wakeAt(
          Math.min(
              wakeMillis,
              post.within(SOON_MILLIS + IDLE_CALL_MILLIS * post.contacts.size())
                  + FIRST_CALL_MILLIS));
    }
  }

  private void wakeAt(long millis) {
    wakeMillis = millis;
    post.timers.set(counterparty.number(), millis, counterparty.number());
  }

  private void retry() {
    if (isCalling) {
      post.contact(counterparty.number()).keys.tryAnother();
    }
    errand = wantsCall() || failures >= RETRIES_BEFORE_CALLING ? Errand.CALL : Errand.ASK;
    failures++;
    retryMillis = Timers.NEVER;
  }

  private Next next() {
    if (errand == Errand.CALL) {
      return isBarred() ? Next.NOTHING : Next.CALL;
    } else if (stock.isEmpty()) {
      return Next.NOTHING;
    } else if (errand != Errand.NONE) {
      return Next.ASK;
    } else if (!unsent.isEmpty() && theirEpoch != 0 && stock.size() > 1) {
      return Next.BODY;
    }
    // A body needs two boxes, and would never have them if each went on a grant as it came.
    // The answer that it owes ends the wait, if the other side is saving too.
    boolean isSaving =
        !unsent.isEmpty() && answerMillis != Timers.NEVER && granted.size() >= FEWEST_BOXES;
    return answerMillis <= post.context.nowMillis()
            || (!isSaving && lacking() >= Math.min(wanted() / 2, Letter.boxesBeside(NO_BODY)))
        ? Next.GRANT
        : Next.NOTHING;
  }

  /** How many of this ledger's boxes the counterparty should have. */
  private int wanted() {
    return FEWEST_BOXES + (post.spare.hasPlenty() ? theirBacklog : 0);
  }

  private int lacking() {
    return Math.max(0, wanted() - granted.size());
  }

  private int boxesFor(Next note) {
    return switch (note) {
      case NOTHING -> 0;
      case CALL, ASK -> FEWEST_BOXES;
      case BODY -> lacking();
      // The note in the last box always brings one, or both sides could be left with none.
      case GRANT -> Math.max(lacking(), stock.size() == 1 ? 1 : 0);
    };
  }

  private void dispatch(Next note) {
    switch (note) {
      case NOTHING -> {}
      case CALL -> call();
      case ASK -> {
        errand = Errand.NONE;
        rewind();
        write(Letter.Kind.ASK, boxesFor(note), NO_BODY);
      }
      case BODY -> {
        write(Letter.Kind.BODY, boxesFor(note), unsent.element());
        sent.add(unsent.remove());
        takeParcel();
      }
      case GRANT -> write(Letter.Kind.GRANT, boxesFor(note), NO_BODY);
    }
  }

  /** A first call has a copy of the first body, which is sent again unless the answer counts it. */
  private void call() {
    errand = Errand.NONE;
    isCalling = true;
    shutGranted(KEPT_BOXES);
    stock.clear();
    rewind();
    // Its own door may not be open yet, and a sibling must know it for one before it answers.
    Contact contact = post.contact(counterparty.number());
    contact.keys.knock();
    if (contact.circuit != null) {
      contact.circuit.probe();
    }
    Address door = post.ciphers.door(counterparty.outwardKey());
    if (theirEpoch == 0 && !unsent.isEmpty()) {
      post(door, Letter.Kind.BODY, FEWEST_BOXES, unsent.element());
    } else {
      post(door, Letter.Kind.ASK, FEWEST_BOXES, NO_BODY);
    }
  }

  private void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
  }

  private void write(Letter.Kind kind, int boxCount, byte[] body) {
    hasWritten = true;
    post(stock.removeFirst(), kind, boxCount, body);
  }

  private void post(Address to, Letter.Kind kind, int boxCount, byte[] body) {
    long[] boxes =
        new long[Math.min(boxCount, Math.min(post.spare.size(), Letter.boxesBeside(body)))];
    for (int i = 0; i < boxes.length; i++) {
      Address box = post.spare.take(post.labels + counterparty.number());
      granted.add(box);
      boxes[i] = box.bits();
    }
    CardKey own =
        kind == Letter.Kind.BODY || post.circuits == null ? null : post.circuits.keyToTell();
    if (own != null && boxes.length <= Letter.boxesBeside(Letter.bodyOf(own))) {
      body = Letter.bodyOf(own);
    }
    epoch = epoch == 0 ? drawEpoch() : epoch;
    answerMillis = Timers.NEVER;
    int backlog = backlog() - (kind == Letter.Kind.BODY ? 1 : 0);
    post.text.clear();
    new Letter(
            kind,
            post.context.levels().ofNotes(),
            epoch,
            theirEpoch,
            (short) received,
            (short) (acknowledged + sent.size()),
            Math.min(backlog, Letter.MOST_BACKLOG),
            boxes,
            body)
        .write(post.text);
    post.mailbox.post(post.ciphers.seal(counterparty.outwardKey(), to, post.text.view()));
  }

  Frozen freeze() {
    List<byte[]> gone = List.copyOf(sent);
    List<byte[]> waiting = List.copyOf(unsent);
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          stock.write(out);
          granted.write(out);
          out.writeInt(epoch)
              .writeInt(theirEpoch)
              .writeInt(counterparty.level())
              .writeBoolean(hasWritten);
          out.writeInt(acknowledged).writeInt(received).writeInt(theirBacklog).writeInt(failures);
          out.writeEnum(errand).writeBoolean(isCalling).writeBoolean(mustReach);
          out.writeLong(answerMillis).writeLong(retryMillis).writeLong(wakeMillis);
        }),
        out -> out.writeList(gone, (body, _) -> out.writeBytes(body)),
        out -> out.writeList(waiting, (body, _) -> out.writeBytes(body)));
  }

  void restore(ByteReader in) {
    stock.restore(in);
    granted.restore(in);
    epoch = in.readInt();
    theirEpoch = in.readInt();
    counterparty.setLevel(in.readInt());
    hasWritten = in.readBoolean();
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
