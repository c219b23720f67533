package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Boxes that are open and belong to no pair yet. They are opened together at a random moment and
 * given out in random order, so no hop can tell which replaces which, or which go to one pair.
 */
final class SpareBoxes {
  /** Counterparties are numbered from 1. */
  static final int LABEL = 0;

  private static final int FULL = 256;
  private static final int LOW = FULL * 3 / 4;

  /** Kept for quiet pairs, so that a busy one holds none of them up. */
  private static final int RESERVE = FULL / 4;

  private static final int LEISURE_MILLIS = 2_000;
  private static final int HASTE_MILLIS = 10;

  private final Context context;
  private final Mailbox mailbox;
  private final Draws draws;
  private final List<Address> spare = new ArrayList<>();
  private long dueMillis = Timers.NEVER;
  private long restUntilMillis;

  SpareBoxes(Context context, Mailbox mailbox, Draws draws) {
    this.context = context;
    this.mailbox = mailbox;
    this.draws = draws;
  }

  boolean has(int count) {
    return spare.size() >= count;
  }

  boolean hasPlenty() {
    return spare.size() > RESERVE;
  }

  Address take(int label) {
    Collections.swap(spare, draws.below(spare.size()), spare.size() - 1);
    Address address = spare.removeLast();
    mailbox.relabel(address, label);
    if (spare.size() == LOW || spare.size() == RESERVE || dueMillis == Timers.NEVER) {
      plan();
    }
    return address;
  }

  /** Sees that more are on their way, if they are needed. */
  void plan() {
    if (spare.size() <= LOW) {
      long atMillis =
          context.nowMillis() + 1 + draws.below(hasPlenty() ? LEISURE_MILLIS : HASTE_MILLIS);
      dueMillis = Math.max(restUntilMillis, Math.min(dueMillis, atMillis));
    }
  }

  long dueMillis() {
    return dueMillis;
  }

  void refill() {
    dueMillis = Timers.NEVER;
    while (spare.size() < FULL) {
      spare.add(Address.ofBox(draws.next()));
      mailbox.open(spare.getLast(), LABEL);
    }
  }

  /** None is opened in its place before the time given. */
  void lose(Address address, long untilMillis) {
    spare.remove(address);
    restUntilMillis = Math.max(restUntilMillis, untilMillis);
    plan();
  }

  void forgetAll() {
    spare.forEach(mailbox::shut);
    spare.clear();
  }

  void write(ByteWriter out) {
    out.writeList(spare, Address::write).writeLong(dueMillis).writeLong(restUntilMillis);
  }

  void restore(ByteReader in) {
    spare.addAll(in.readList(Address::read));
    dueMillis = in.readLong();
    restUntilMillis = in.readLong();
  }
}
