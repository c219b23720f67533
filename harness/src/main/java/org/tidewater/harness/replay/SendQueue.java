package org.tidewater.harness.replay;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.tidewater.api.json.Wire;
import org.tidewater.protocol.value.LedgerName;

/**
 * What is waiting to be sent to one ledger. Every instruction is offered when it falls due, buyers
 * first. Sellers that get a 429 wait as long as it asks, and return in batches that start small,
 * those with the most time left first.
 */
final class SendQueue {
  /** Each answer waits for a beat and a bookmark, and what falls due meanwhile need not. */
  private static final int BATCHES_IN_FLIGHT = 16;

  /**
   * Of short batches, while a ledger puts sellers off. Long ones would lighten its load by waiting.
   */
  private static final int BATCHES_IN_AN_OVERLOAD = 2;

  private static final int LONG_BATCH = 250;

  /** A batch of this many shares its request's cost well enough not to wait for more. */
  private static final int WORTH_SENDING = 64;

  private static final int FIRST_RETURN = 8;

  private record PutOff(long expiryMillis, int seller) {}

  final LedgerName ledger;
  private final Queue<Integer> overdue = new ArrayDeque<>();
  private final Queue<Integer> buyers = new ArrayDeque<>();
  private final Queue<Integer> sellers = new ArrayDeque<>();
  private final NavigableSet<PutOff> putOff =
      new TreeSet<>(comparingLong(PutOff::expiryMillis).thenComparingInt(PutOff::seller));
  private final Set<Integer> inDoubt = new HashSet<>();
  private int inFlight;
  private int nextReturn;
  private long restUntilMillis;
  private long gatherUntilMillis;

  SendQueue(LedgerName ledger) {
    this.ledger = ledger;
  }

  void add(int instruction) {
    (TradeSide.of(instruction) == TradeSide.BUYER ? buyers : sellers).add(instruction);
  }

  /** A retry has waited its turn once, and must not wait behind the whole burst again. */
  void addAhead(int instruction) {
    overdue.add(instruction);
  }

  void putOff(int seller, long expiryMillis, long nowMillis) {
    putOff.add(new PutOff(expiryMillis, seller));
    nextReturn = FIRST_RETURN;
    restUntilMillis = nowMillis + 1_000L * Wire.RETRY_AFTER_SECONDS;
  }

  /** A copy that went unanswered may have been taken, so only its ledger can say it was not. */
  void doubt(int instruction) {
    inDoubt.add(instruction);
  }

  boolean hasPutOff() {
    return !putOff.isEmpty();
  }

  /** Gives up the sellers that no ledger would take any more, and brings back some others. */
  void review(long nowMillis, IntConsumer giveUp) {
    while (hasPutOff() && putOff.first().expiryMillis() <= nowMillis) {
      int seller = putOff.removeFirst().seller();
      if (inDoubt.contains(seller)) {
        addAhead(seller);
      } else {
        giveUp.accept(seller);
      }
    }
    // A busy ledger always has a few new sellers waiting, and they must not shut the others out.
    if (nowMillis >= restUntilMillis
        && sellers.size() < LONG_BATCH
        && inFlight < BATCHES_IN_AN_OVERLOAD) {
      for (int left = nextReturn; left > 0 && hasPutOff(); left--) {
        sellers.add(putOff.removeLast().seller());
      }
      nextReturn = Math.min(2 * nextReturn, Wire.MAX_BATCH_ITEMS);
    }
  }

  boolean isIdle() {
    return waiting() == 0 && !hasPutOff();
  }

  /** Until then, a few instructions wait for company. */
  void gatherUntil(long millis) {
    gatherUntilMillis = millis;
  }

  boolean canSend(long nowMillis) {
    int waiting = waiting();
    return waiting >= (nowMillis < gatherUntilMillis ? WORTH_SENDING : 1)
        && inFlight
            < (waiting < LONG_BATCH && hasPutOff() ? BATCHES_IN_AN_OVERLOAD : BATCHES_IN_FLIGHT);
  }

  private int waiting() {
    return overdue.size() + buyers.size() + sellers.size();
  }

  int[] takeBatch() {
    int[] batch = new int[Math.min(waiting(), Wire.MAX_BATCH_ITEMS)];
    for (int index = 0; index < batch.length; index++) {
      batch[index] = (!overdue.isEmpty() ? overdue : buyers.isEmpty() ? sellers : buyers).remove();
    }
    inFlight++;
    return batch;
  }

  void answered() {
    inFlight--;
  }
}
