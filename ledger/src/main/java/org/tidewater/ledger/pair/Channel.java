package org.tidewater.ledger.pair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Bodies to and from one institution, in order and once each, over notes that may be lost. Each
 * note uses up one of the receiver's boxes, and gives it new ones of the sender's. A side that has
 * none calls at the other's door. The rules are those of model/mailbox.pml.
 */
final class Channel {
  private static final int MOST_UNACKNOWLEDGED = 4_096;

  /** The boxes that a quiet institution is given. */
  private static final int FEWEST_BOXES = 4;

  private static final int MOST_STOCK = 3 * Letter.MOST_BACKLOG;

  /** A repeat leaves so many of the earlier boxes open, since an answer may only be slow. */
  private static final int KEPT_BOXES = 2 * FEWEST_BOXES;

  /** An acknowledgement waits from so long to twice as long, for a note that is going anyway. */
  private static final int ANSWER_MILLIS = 700;

  /** So many are acknowledged at once, since their sender keeps only a few hundred on their way. */
  private static final int MOST_UNANSWERED = 64;

  private static final int SOON_MILLIS = 200;

  /** Fewer go in narrow notes, which then take fewer bytes, unless boxes are short. */
  private static final int FEWEST_FOR_WIDE = 3;

  /** Between two calls that have nothing to say, when every channel must make one. */
  private static final int IDLE_CALL_MILLIS = 5;

  private static final int FIRST_CALL_MILLIS = 1_000;
  private static final int FIRST_RETRY_MILLIS = 4_000;
  private static final int LONGEST_RETRY_MILLIS = 16_000;

  /** A door's address is the same each time, so it is not used for a mere failover. */
  private static final int RETRIES_BEFORE_CALLING = 2;

  private final Post post;
  private final Trunks trunks;
  private final Trunk trunk;
  private final Traffic traffic;

  /** Bodies that are not acknowledged: those that have gone, and those that wait for a box. */
  private final Deque<Parcel> sent = new ArrayDeque<>(0);

  private final Deque<Parcel> unsent = new ArrayDeque<>(0);

  /** The other side's boxes, and this ledger's that it has been given, in order of use. */
  private final Addresses stock = new Addresses();

  private final Addresses granted = new Addresses();

  private int epoch;
  private int theirEpoch;

  /** The one that the last note bore, until a call or a silence puts that in doubt. */
  private int level = Dialect.FIRST_LEVEL;

  private boolean takesWide;

  private int acknowledged;
  private int received;

  /** Bodies that have come since its last note. */
  private int unanswered;

  private int theirBacklog;
  private int failures;
  private Errand errand = Errand.NONE;

  /** Whether its last call has had no answer. */
  private boolean isCalling;

  /** Whether the other side must hear from this ledger, even with no body to send. */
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

  Channel(Post post, Trunks trunks, Trunk trunk) {
    this.post = post;
    this.trunks = trunks;
    this.trunk = trunk;
    this.traffic = new Traffic(post);
  }

  private int queued() {
    return sent.size() + unsent.size();
  }

  private boolean wantsCall() {
    return isCalling || errand == Errand.CALL;
  }

  void send(Parcel parcel) {
    if (backlog() == 0 && sent.size() < MOST_UNACKNOWLEDGED) {
      unsent.add(parcel);
    } else {
      trunk.add(parcel);
    }
    post.queuedBodies++;
    offer();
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
    Parcel next = unsent.isEmpty() && sent.size() < MOST_UNACKNOWLEDGED ? trunk.poll() : null;
    if (next != null) {
      unsent.add(next);
    }
  }

  private int backlog() {
    return unsent.size() + trunk.waiting();
  }

  void receive(Message.Note note) {
    boolean isCall = note.address().isDoor();
    if (!isCall) {
      usedUp(note.address());
    }
    try {
      Letter letter = Letter.open(post, trunk.key.inward(), note, isCall || !isByGcm());
      if (letter == null) {
        post.context.raise(Alarm.NOTE_UNREADABLE);
      } else if (isCall) {
        called(letter);
      } else {
        hear(letter);
      }
    } catch (MalformedException _) {
      post.context.raise(Alarm.NOTE_UNREADABLE);
    }
    advance();
  }

  /**
   * Anybody on the path could have kept a call and sent it again. So only its boxes are taken,
   * unless neither side has heard from the other. See {@link #restart} for a first call that was an
   * old one.
   */
  private void called(Letter call) {
    boolean isFirst = call.kind() == Letter.Kind.BODY && theirEpoch == 0 && !hasWritten;
    errand = isFirst && errand == Errand.NONE && granted.isEmpty() ? Errand.NONE : Errand.ASK;
    isCalling = false;
    shutGranted(KEPT_BOXES);
    stock.clear();
    takeBoxes(call);
    doubtLevel();
    if (isFirst) {
      theirEpoch = call.from();
      level = call.level();
      answerMillis = post.context.nowMillis();
      take(call);
    }
  }

  /** The other side, or a hop, may have been rebuilt under 0.5.0. */
  private void doubtLevel() {
    level = Math.min(level, Dialect.PRIVATE_LEVEL);
    takesWide = false;
  }

  private boolean isByGcm() {
    return level >= Dialect.THIRD_LEVEL && post.speaksThirdLevel();
  }

  private boolean mayBeWide() {
    return takesWide && post.takesWideNotes();
  }

  /** Boxes are used in order, so the notes for any before this one were lost. */
  private void usedUp(Address address) {
    int place = granted.placeOf(address);
    if (place >= 0) {
      shutGranted(granted.size() - place);
      granted.removeFirst();
    }
  }

  /** A box takes one note, so this letter is not one that came before. */
  private void hear(Letter letter) {
    isCalling = false;
    level = letter.level();
    takesWide = letter.takesWide();
    traffic.hearNote();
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
    for (int left = more; left > 0; left--) {
      trunks.acknowledged(trunk, (sent.isEmpty() ? unsent : sent).remove());
    }
    acknowledged += more;
    post.queuedBodies -= more;
    failures = 0;
    retryMillis = Timers.NEVER;
  }

  private void take(Letter letter) {
    if (answerMillis == Timers.NEVER) {
      answerMillis = ANSWER_MILLIS + post.within(ANSWER_MILLIS);
    }
    var postmark = new Parcel.Postmark(level, theirBacklog, mayBeWide());
    short number = letter.number();
    for (Parcel body : letter.bodies()) {
      if (number++ == (short) received) {
        received++;
        unanswered++;
        trunks.received(trunk, body, postmark);
      }
    }
  }

  /** For a ledger that has lost, or cannot trust, what the two have said so far. */
  void renew() {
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
    trunks.restarted(trunk);
  }

  /** The other side would go on writing to them, and find out only by waiting. */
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
    long nowMillis = post.context.nowMillis();
    takeParcel();
    boolean isWaiting = mustReach || queued() > 0;
    if (!isWaiting) {
      failures = 0;
      retryMillis = Timers.NEVER;
    } else if (retryMillis <= nowMillis) {
      retry();
    }
    boolean hasTurn = turnMillis() <= nowMillis;
    int sentBefore = sent.size();
    Next next = next(hasTurn);
    for (;
        next != Next.NOTHING && post.spare.size() >= Math.min(boxesFor(next), FEWEST_BOXES);
        next = next(hasTurn)) {
      dispatch(next);
    }
    if (hasTurn && mayBeWide() && sent.size() > sentBefore) {
      traffic.takeTurn();
    }
    long lookMillis = isWaiting ? planRetry() : Timers.NEVER;
    // An answer that is overdue waits for a box, which a note or a refill brings.
    long dueMillis = Math.min(lookMillis, answerMillis > nowMillis ? answerMillis : Timers.NEVER);
    if (!unsent.isEmpty() && turnMillis() > nowMillis) {
      dueMillis = Math.min(dueMillis, turnMillis());
    }
    if (next != Next.NOTHING) {
      post.spare.plan();
      dueMillis = Math.min(dueMillis, Math.max(nowMillis + 1, post.spare.dueMillis()));
    }
    wakeAt(dueMillis);
  }

  /** From when bodies may go in a note of their own. */
  private long turnMillis() {
    return mayBeWide() ? traffic.nextTurnMillis() : 0;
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
    int idleMillis = queued() > 0 ? 0 : IDLE_CALL_MILLIS * trunks.count();
    wakeAt(post.within(SOON_MILLIS + idleMillis));
  }

  private void wakeAt(long millis) {
    wakeMillis = millis;
    trunks.timers.set(trunk.number, millis, trunk.number);
  }

  private void retry() {
    errand = wantsCall() || failures >= RETRIES_BEFORE_CALLING ? Errand.CALL : Errand.ASK;
    failures++;
    takesWide = false;
    retryMillis = Timers.NEVER;
  }

  private Next next(boolean hasTurn) {
    if (errand == Errand.CALL) {
      return Next.CALL;
    } else if (stock.isEmpty()) {
      return Next.NOTHING;
    } else if (errand != Errand.NONE) {
      return Next.ASK;
    } else if (!unsent.isEmpty() && theirEpoch != 0 && stock.size() > 1) {
      return hasTurn || answerMillis <= post.context.nowMillis() ? Next.BODY : Next.NOTHING;
    }
    // A body needs two boxes, and would never have them if each went on a grant as it came.
    // The answer that it owes ends the wait, if the other side is saving too.
    boolean isSaving =
        !unsent.isEmpty() && answerMillis != Timers.NEVER && granted.size() >= FEWEST_BOXES;
    // Otherwise boxes wait for a body or an acknowledgement to go with.
    boolean isPressing =
        granted.size() <= 1
            || unanswered >= MOST_UNANSWERED
            || (theirBacklog > 0
                && lacking() >= Math.min(wanted() / 2, Letter.Form.NARROW.room() / Long.BYTES));
    return answerMillis <= post.context.nowMillis() || (!isSaving && isPressing)
        ? Next.GRANT
        : Next.NOTHING;
  }

  /** How many of this ledger's boxes the other side should have. */
  private int wanted() {
    return FEWEST_BOXES + (post.spare.hasPlenty() ? theirBacklog + traffic.extraBoxes() : 0);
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
        write(Letter.Kind.ASK, narrow(), boxesFor(note), List.of());
      }
      case BODY -> writeBodies();
      case GRANT -> write(Letter.Kind.GRANT, narrow(), boxesFor(note), List.of());
    }
  }

  private Letter.Form narrow() {
    return isByGcm() ? Letter.Form.NARROW : Letter.Form.OLD;
  }

  private void writeBodies() {
    boolean isWide = mayBeWide() && backlog() >= Math.min(FEWEST_FOR_WIDE, stock.size());
    Letter.Form form = isWide ? Letter.Form.WIDE : narrow();
    int room = form.room() - Long.BYTES * Math.min(lacking(), isWide ? FEWEST_BOXES : 1);
    List<Parcel> bodies = new ArrayList<>(1);
    do {
      bodies.add(unsent.remove());
      room -= bodies.getLast().bytes().length;
      takeParcel();
    } while (form != Letter.Form.OLD
        && !unsent.isEmpty()
        && unsent.element().bytes().length <= room);
    write(Letter.Kind.BODY, form, lacking(), bodies);
    sent.addAll(bodies);
  }

  /** A first call has a copy of the first body, which is sent again unless the answer counts it. */
  private void call() {
    errand = Errand.NONE;
    isCalling = true;
    shutGranted(KEPT_BOXES);
    stock.clear();
    rewind();
    doubtLevel();
    Address door = post.ciphers.door(trunk.key.outward());
    if (theirEpoch == 0 && !unsent.isEmpty()) {
      post(door, Letter.Kind.BODY, Letter.Form.OLD, FEWEST_BOXES, List.of(unsent.element()));
    } else {
      post(door, Letter.Kind.ASK, Letter.Form.OLD, FEWEST_BOXES, List.of());
    }
  }

  private void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
  }

  private void write(Letter.Kind kind, Letter.Form form, int boxCount, List<Parcel> bodies) {
    hasWritten = true;
    post(stock.removeFirst(), kind, form, boxCount, bodies);
  }

  private void post(
      Address to, Letter.Kind kind, Letter.Form form, int boxCount, List<Parcel> bodies) {
    int room = form.room();
    for (Parcel body : bodies) {
      room -= body.bytes().length;
    }
    long[] boxes = new long[Math.min(boxCount, Math.min(post.spare.size(), room / Long.BYTES))];
    for (int i = 0; i < boxes.length; i++) {
      Address box = post.spare.take(trunk.label());
      granted.add(box);
      boxes[i] = box.bits();
    }
    epoch = epoch == 0 ? drawEpoch() : epoch;
    answerMillis = Timers.NEVER;
    unanswered = 0;
    // A call's body is still among the unsent.
    int waiting = backlog() - (to.isDoor() ? bodies.size() : 0);
    int notes = mayBeWide() ? Math.ceilDiv(waiting, Letter.BODIES_A_WIDE_NOTE) : waiting;
    Letter letter =
        new Letter(
            kind,
            post.context.levels().ofNotes(),
            form != Letter.Form.OLD && post.takesWideNotes(),
            epoch,
            theirEpoch,
            (short) received,
            (short) (acknowledged + sent.size()),
            Math.min(notes, Letter.MOST_BACKLOG),
            boxes,
            bodies);
    post.mailbox.post(letter.seal(post, trunk.key.outward(), to, form));
  }

  Frozen freeze() {
    List<Parcel> gone = List.copyOf(sent);
    List<Parcel> waiting = List.copyOf(unsent);
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          stock.write(out);
          granted.write(out);
          out.writeInt(epoch).writeInt(theirEpoch).writeInt(level).writeBoolean(hasWritten);
          out.writeInt(acknowledged).writeInt(received).writeInt(theirBacklog).writeInt(failures);
          out.writeEnum(errand).writeBoolean(isCalling).writeBoolean(mustReach);
          out.writeLong(answerMillis).writeLong(retryMillis).writeLong(wakeMillis);
        }),
        out -> out.writeList(gone, Parcel::store),
        out -> out.writeList(waiting, Parcel::store),
        Frozen.copyOf(out -> traffic.write(out.writeBoolean(takesWide).writeInt(unanswered))));
  }

  void restore(ByteReader in) {
    stock.restore(in);
    granted.restore(in);
    epoch = in.readInt();
    theirEpoch = in.readInt();
    level = in.readInt();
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
    sent.addAll(in.readList(Parcel::restore));
    unsent.addAll(in.readList(Parcel::restore));
    takesWide = in.readBoolean();
    unanswered = in.readInt();
    traffic.restore(in);
    post.queuedBodies += queued();
  }
}
