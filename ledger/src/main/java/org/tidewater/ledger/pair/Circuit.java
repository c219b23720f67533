package org.tidewater.ledger.pair;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.message.Message.Carried.Fate;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Bodies to and from one counterparty, over the trunk between the two institutions. It sends no
 * acknowledgement and repeats no body, since either would show outside which notes are one pair's.
 * It is told of every loss, and then calls for a new session. The rules are those of
 * model/circuit.pml.
 */
final class Circuit {
  /** Or as many times that as a wide note has bodies. */
  private static final int MOST_QUEUED = 1_024;

  /**
   * Ends a body under the old cipher, and says that its sender speaks level 3. 0.5.0 takes it for
   * padding. It makes the parcel as long as one under GCM, so a pair's first looks like its later.
   */
  private static final byte[] OFFERS_GCM = {0, 0x6c, (byte) 0xe3, 0x33};

  private static final byte[] NO_PART = {};
  private static final long NO_PAIR = 0;
  private static final long PAIRS = -1;
  private static final int FIRST_CALL_MILLIS = 1_000;
  private static final int MOST_DOUBLINGS = 4;
  private static final int BACKLOG_LASTS_MILLIS = 2_000;

  private enum Signal {
    CALL,
    ANSWER,
    GREETING
  }

  private final Post post;
  private final Switchboard switchboard;
  private final Counterparty counterparty;
  private final Keyring keys;
  private final CardKey institution;
  private final Timers timers;

  /** Bodies that wait for a call to be answered. */
  private final Deque<byte[]> unsent = new ArrayDeque<>(0);

  private boolean isCalling;
  private boolean hasSpoken;
  private boolean hasReached;

  // The session's halves, drawn by its caller and by the other. The first session needs no call.
  private long call;
  private long answer;

  /** Under which pair of cards bodies have come since it called: none, that one, or several. */
  private long droppedPair = NO_PAIR;

  private int sent;
  private int received;
  private byte[] part = NO_PART;

  /** Parcels that the other institution is not known to have, and those that it is. */
  private int onTheirWay;

  private int taken;
  private int theirBacklog;
  private boolean isWide;
  private long heardMillis;
  private int failures;
  private long retryMillis = Timers.NEVER;

  /** That of its last parcel, which saves a search. It is no part of the state. */
  private Switchboard.@Nullable Route route;

  /** {@code timers} has one for each circuit, by its counterparty's number. */
  Circuit(Post post, Switchboard switchboard, Timers timers, int number) {
    this.post = post;
    this.switchboard = switchboard;
    this.timers = timers;
    this.counterparty = new Counterparty(post, number);
    this.keys = post.contact(number).keys;
    this.institution = keys.institution();
  }

  int queued() {
    return onTheirWay + unsent.size();
  }

  int acknowledged() {
    return taken;
  }

  int bodiesANote() {
    return isWide ? Letter.BODIES_A_WIDE_NOTE : 1;
  }

  /** In notes. */
  int theirBacklog() {
    // The rest of it may have been for other circuits, so nothing need say that it has gone.
    return post.context.nowMillis() < heardMillis + BACKLOG_LASTS_MILLIS ? theirBacklog : 0;
  }

  Directory.State state() {
    if (isCalling || (hasSpoken && !hasReached)) {
      return Directory.State.CALLING;
    }
    return hasReached ? Directory.State.OPEN : Directory.State.IDLE;
  }

  /** False if too many are waiting. */
  boolean send(byte[] body) {
    if (queued() >= MOST_QUEUED * bodiesANote()) {
      return false;
    }
    if (isCalling) {
      unsent.add(body);
      post.queuedBodies++;
      insist();
    } else {
      hasSpoken = true;
      write(body);
    }
    return true;
  }

  private void write(byte[] body) {
    boolean isByGcm = counterparty.level() >= Dialect.THIRD_LEVEL;
    int room = isByGcm ? Parcel.TEXT_BYTES : Parcel.OLD_TEXT_BYTES;
    byte[] rest = body;
    if (body.length > room) {
      post(Parcel.Kind.PART, place(sent++), Arrays.copyOf(body, room), isByGcm);
      rest = Arrays.copyOfRange(body, room, body.length);
    }
    if (!isByGcm && rest.length <= Parcel.TEXT_BYTES && post.speaksThirdLevel()) {
      rest = Arrays.copyOf(rest, rest.length + Parcel.LONGER_BYTES);
      System.arraycopy(OFFERS_GCM, 0, rest, rest.length - OFFERS_GCM.length, OFFERS_GCM.length);
    }
    post(Parcel.Kind.BODY, place(sent++), rest, isByGcm);
    if (sent < 0) {
      // A number that came round again would repeat a nonce.
      post.context.later(this::lost);
    }
  }

  private static boolean offersGcm(byte[] text) {
    int from = text.length - OFFERS_GCM.length;
    return from >= 0 && Arrays.equals(text, from, text.length, OFFERS_GCM, 0, OFFERS_GCM.length);
  }

  private Parcel.Place place(int number) {
    return new Parcel.Place(call, answer, number);
  }

  /** It has no number to be its nonce, and its reader may have been rebuilt under 0.5.0. */
  private void signal(Signal signal) {
    byte[] text = new ByteWriter().writeEnum(signal).writeLong(call).writeLong(answer).toArray();
    post(Parcel.Kind.SIGNAL, Parcel.Place.ANY, text, false);
  }

  private void post(Parcel.Kind kind, Parcel.Place place, byte[] text, boolean isByGcm) {
    long pair = keys.currentPair();
    long circuit = Parcel.circuitOf(pair, institution);
    Secret key = counterparty.outwardKey();
    route = route != null && route.isFor(circuit) ? route : switchboard.routeOf(circuit);
    onTheirWay++;
    switchboard.post(
        route,
        isByGcm
            ? Parcel.seal(post, key, kind, pair, place, text)
            : Parcel.sealAsOfOld(post, key, kind, pair, place, text));
  }

  /** Has the switchboard lead each pair of cards' parcels here. */
  void join() {
    keys.pairs()
        .forEach(pair ->
            switchboard.join(
                Parcel.circuitOf(pair, institution), institution, counterparty.number()));
  }

  /** Its counterparty has no card left. */
  void close() {
    dropUnsent();
    retryAt(Timers.NEVER);
    counterparty.setCircuit(null);
  }

  /** Shows the counterparty which of its cards this ledger now uses. */
  void greet() {
    if ((hasSpoken || hasReached) && !isCalling) {
      signal(Signal.GREETING);
    }
  }

  /** For a ledger that has lost, or cannot trust, what the two have said so far. */
  void renew() {
    isCalling = true;
    call = post.draws.next();
    answer = 0;
    droppedPair = NO_PAIR;
    failures = 0;
    signal(Signal.CALL);
    planRetry();
    startOver();
  }

  private void startOver() {
    dropUnsent();
    sent = 0;
    received = 0;
    part = NO_PART;
    counterparty.setLevel(Dialect.PRIVATE_LEVEL);
    post.tell(listener -> listener.restarted(counterparty));
  }

  private void dropUnsent() {
    post.queuedBodies -= unsent.size();
    unsent.clear();
  }

  /** A pair that has never had anything to say calls only once. */
  private void insist() {
    if (!hasSpoken) {
      hasSpoken = true;
      callAgain();
      planRetry();
    }
  }

  /** Calls would otherwise pile up in a trunk that is down. */
  private void callAgain() {
    if (onTheirWay == 0) {
      signal(Signal.CALL);
    }
  }

  private void planRetry() {
    int millis = FIRST_CALL_MILLIS << Math.min(failures, MOST_DOUBLINGS);
    boolean isWaiting = isCalling && hasSpoken;
    retryAt(isWaiting ? millis + post.within(millis / 4) : Timers.NEVER);
  }

  private void retryAt(long millis) {
    retryMillis = millis;
    timers.set(counterparty.number(), millis, counterparty.number());
  }

  void retry() {
    if (onTheirWay == 0) {
      keys.tryAnother();
      failures++;
    }
    callAgain();
    planRetry();
  }

  void carried(Fate fate) {
    if (fate == Fate.TAKEN) {
      boolean wasBusy = queued() >= Counterparty.BODIES_A_ROUND_TRIP;
      onTheirWay = Math.max(0, onTheirWay - 1);
      taken++;
      hasReached = true;
      if (wasBusy) {
        post.tell(listener -> listener.hasRoom(counterparty));
      }
      return;
    }
    onTheirWay = 0;
    if (fate == Fate.FORGOTTEN) {
      renew();
    } else {
      lost();
    }
  }

  void lost() {
    if (!isCalling && (hasSpoken || hasReached)) {
      renew();
    }
  }

  void receive(Parcel parcel, PairKey key, Parcel.Postmark postmark) {
    boolean isSignal = parcel.kind() == Parcel.Kind.SIGNAL;
    if (isCalling && !isSignal) {
      droppedPair = droppedPair == NO_PAIR || droppedPair == parcel.pair() ? parcel.pair() : PAIRS;
      insist();
      return;
    }
    byte[] text = parcel.open(post, key.inward(), isSignal ? Parcel.Place.ANY : place(received));
    hasReached = true;
    hasSpoken |= !isSignal;
    if (text == null) {
      lost();
      return;
    }
    keys.use(key, false);
    if (parcel.kind() == Parcel.Kind.BODY) {
      // The postmark has only the level of its institution's top ledger.
      boolean isThird = post.speaksThirdLevel() && (parcel.isByGcm() || offersGcm(text));
      counterparty.setLevel(
          isThird ? Dialect.THIRD_LEVEL : Math.min(postmark.level(), Dialect.PRIVATE_LEVEL));
    }
    isWide = postmark.isWide();
    theirBacklog = postmark.backlog();
    heardMillis = post.context.nowMillis();
    try {
      if (isSignal) {
        ByteReader in = new ByteReader(text);
        Signal signal = in.readEnum(Signal.values());
        keys.use(key, signal == Signal.CALL);
        hear(signal, in.readLong(), in.readLong(), parcel.pair());
      } else {
        take(parcel.kind(), text);
      }
    } catch (MalformedException e) {
      post.context.raise(Alarm.NOTE_UNREADABLE);
    }
  }

  private void take(Parcel.Kind kind, byte[] text) {
    received++;
    if (kind == Parcel.Kind.PART) {
      part = text;
      return;
    }
    byte[] body = Arrays.copyOf(part, 2 * Parcel.OLD_TEXT_BYTES);
    System.arraycopy(text, 0, body, part.length, text.length);
    part = NO_PART;
    post.tell(listener -> listener.received(counterparty, new ByteReader(body)));
  }

  private void hear(Signal signal, long theirCall, long theirAnswer, long pair) {
    switch (signal) {
      case CALL -> called(theirCall);
      case ANSWER -> {
        if (isCalling && theirCall == call && droppedPair != NO_PAIR && droppedPair != pair) {
          // A trunk keeps order only under one pair of cards, so that may have followed this.
          renew();
        } else if (isCalling && theirCall == call) {
          answer = theirAnswer;
          connect();
        } else if (theirCall != call || theirAnswer != answer) {
          lost();
        }
      }
      case GREETING -> {}
    }
  }

  /** Of two calls that cross, the higher is answered. */
  private void called(long theirCall) {
    if (isCalling && theirCall < call) {
      signal(Signal.CALL);
    } else if (!isCalling && theirCall == call) {
      signal(Signal.ANSWER);
    } else {
      call = theirCall;
      answer = post.draws.next();
      signal(Signal.ANSWER);
      if (isCalling) {
        connect();
      } else {
        startOver();
      }
    }
  }

  private void connect() {
    isCalling = false;
    planRetry();
    unsent.forEach(this::write);
    dropUnsent();
  }

  Frozen freeze() {
    List<byte[]> waiting = List.copyOf(unsent);
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          out.writeBoolean(isCalling).writeBoolean(hasSpoken).writeBoolean(hasReached);
          out.writeLong(call).writeLong(answer).writeInt(sent).writeInt(received).writeBytes(part);
          out.writeInt(onTheirWay)
              .writeInt(taken)
              .writeInt(theirBacklog)
              .writeLong(heardMillis)
              .writeInt(failures);
          out.writeInt(counterparty.level())
              .writeLong(retryMillis)
              .writeBoolean(isWide)
              .writeLong(droppedPair);
        }),
        out -> out.writeList(waiting, (body, _) -> out.writeBytes(body)));
  }

  void restore(ByteReader in) {
    isCalling = in.readBoolean();
    hasSpoken = in.readBoolean();
    hasReached = in.readBoolean();
    call = in.readLong();
    answer = in.readLong();
    sent = in.readInt();
    received = in.readInt();
    part = in.readBytes();
    onTheirWay = in.readInt();
    taken = in.readInt();
    theirBacklog = in.readInt();
    heardMillis = in.readLong();
    failures = in.readInt();
    counterparty.setLevel(in.readInt());
    retryAt(in.readLong());
    isWide = in.readBoolean();
    droppedPair = in.readLong();
    unsent.addAll(in.readList(ByteReader::readBytes));
    post.queuedBodies += unsent.size();
  }
}
