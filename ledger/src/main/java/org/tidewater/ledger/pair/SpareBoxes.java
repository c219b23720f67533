package org.tidewater.ledger.pair;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Boxes that are open and belong to no trunk yet. They are opened together at a random moment and
 * given out in random order, so no hop can tell which replaces which, or which go to one trunk. A
 * fund has none.
 */
final class SpareBoxes {
  static final int LABEL = 0;

  private static final int FEWEST = 256;

  /** Any parent takes so many at once. */
  private static final int MOST = 2_048;

  /** Kept for quiet trunks, so that a busy one holds none of them up. */
  private static final int RESERVE = FEWEST / 4;

  private static final int LEISURE_MILLIS = 2_000;
  private static final int HASTE_MILLIS = 10;

  private final Context context;
  private final Mailbox mailbox;
  private final Draws draws;
  private final Addresses spare = new Addresses();

  /** It doubles whenever they run out between two refills, and halves when they do not. */
  private int full = FEWEST;

  private int taken;
  private long dueMillis = Timers.NEVER;
  private long restUntilMillis;

  SpareBoxes(Context context, Mailbox mailbox, Draws draws) {
    this.context = context;
    this.mailbox = mailbox;
    this.draws = draws;
  }

  int size() {
    return spare.size();
  }

  boolean hasPlenty() {
    return spare.size() > RESERVE;
  }

  Address take(int label) {
    Address address = spare.remove(draws.below(spare.size()));
    taken++;
    mailbox.relabel(address, label);
    if (spare.size() == low() || spare.size() == RESERVE || dueMillis == Timers.NEVER) {
      plan();
    }
    return address;
  }

  /** Sees that more are on their way, if they are needed. */
  void plan() {
    if (spare.size() <= low() && !context.config().isFund()) {
      long atMillis =
          context.nowMillis() + 1 + draws.below(hasPlenty() ? LEISURE_MILLIS : HASTE_MILLIS);
      dueMillis = Math.max(restUntilMillis, Math.min(dueMillis, atMillis));
    }
  }

  private int low() {
    return full * 3 / 4;
  }

  long dueMillis() {
    return dueMillis;
  }

  void refill() {
    dueMillis = Timers.NEVER;
    full = Math.clamp(taken >= full - RESERVE ? 2L * full : full / 2, FEWEST, MOST);
    taken = 0;
    while (spare.size() < full) {
      Address address = Address.ofBox(draws.next());
      spare.add(address);
      mailbox.open(address, LABEL);
    }
  }

  /** None is opened in its place before the time given. */
  void lose(Address address, long untilMillis) {
    int place = spare.placeOf(address);
    if (place >= 0) {
      spare.remove(place);
    }
    restUntilMillis = Math.max(restUntilMillis, untilMillis);
    plan();
  }

  void forgetAll() {
    while (!spare.isEmpty()) {
      mailbox.shut(spare.removeFirst());
    }
  }

  void write(ByteWriter out) {
    spare.write(out);
    out.writeInt(full).writeInt(taken).writeLong(dueMillis).writeLong(restUntilMillis);
  }

  void restore(ByteReader in) {
    spare.restore(in);
    full = in.readInt();
    taken = in.readInt();
    dueMillis = in.readLong();
    restUntilMillis = in.readLong();
  }
}
