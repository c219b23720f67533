package org.tidewater.ledger.matching;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.matching.Listing.Owed;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.HashLock;

/**
 * How many allegements this ledger keeps. It returns the rest to their senders, which offer them
 * again when they are invited to. So no counterparty can fill it.
 */
final class Room {
  static final int MOST_INVITED = 1_000;

  private static final int PARTS_OF_MEMORY = 4;

  /** Another such part of their room is divided equally, so that none is shut out by the others. */
  private static final int PARTS_OF_THE_ROOM = 4;

  private static final long LOOK_MILLIS = 1_000;

  private record Stored(Map<Integer, Long> returned, long lookMillis) {}

  private final Context context;
  private final Counterparties counterparties;
  private final Listings listings;
  private final Outgoing outgoing;

  /** How many offers each pair has yet to be invited to send again. */
  private final Map<Integer, Long> returned = new TreeMap<>();

  private long lookMillis = Timers.NEVER;

  Room(Context context, Counterparties counterparties, Listings listings, Outgoing outgoing) {
    this.context = context;
    this.counterparties = counterparties;
    this.listings = listings;
    this.outgoing = outgoing;
  }

  /** No honest ledger passes this, with its offers and the answers that wait to go to it. */
  static boolean isWithinReason(Listings listings, int pair) {
    return listings.countOfTheirs(pair) < 2 * Matching.MOST_ALLEGEMENTS;
  }

  boolean isFullFor(Counterparty from) {
    return roomFor(from.number()) <= 0;
  }

  private long roomFor(int pair) {
    long shared = context.limits().memoryBytes() / PARTS_OF_MEMORY / Listings.LISTING_BYTES;
    long assured = shared / PARTS_OF_THE_ROOM / counterparties.count();
    int held = listings.countOfTheirs(pair);
    return Math.min(
        Matching.MOST_ALLEGEMENTS - held,
        Math.max(shared - listings.countOfAllegements(), assured - held));
  }

  void giveBack(int pair, HashLock offer) {
    outgoing.answerStray(pair, offer, Owed.RETURN, 0);
    returned.merge(pair, 1L, Long::sum);
    lookMillis = Math.min(lookMillis, context.nowMillis() + LOOK_MILLIS);
  }

  void runTimers() {
    if (context.nowMillis() >= lookMillis) {
      returned.replaceAll((pair, offers) -> offers - invite(pair, offers));
      returned.values().removeIf(offers -> offers == 0);
      lookMillis = returned.isEmpty() ? Timers.NEVER : context.nowMillis() + LOOK_MILLIS;
    }
  }

  private long invite(int pair, long offers) {
    long invited = Math.clamp(roomFor(pair), 0, Math.min(offers, MOST_INVITED));
    if (invited > 0) {
      outgoing.answerStray(pair, Note.NO_HASH, Owed.INVITE, invited);
      outgoing.send(pair);
    }
    return invited;
  }

  long nextTimerMillis() {
    return lookMillis;
  }

  Section section() {
    return Section.ofRecord(
        "returned-offers",
        Stored.class,
        () -> new Stored(new TreeMap<>(returned), lookMillis),
        stored -> {
          returned.putAll(stored.returned());
          lookMillis = stored.lookMillis();
        });
  }
}
