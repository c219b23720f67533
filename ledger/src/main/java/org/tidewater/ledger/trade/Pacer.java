package org.tidewater.ledger.trade;

import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Holds new sales to the pace at which the cash root takes them, once a READY has said that it is
 * crowded, or has come during a {@link Surge}. A refusal here costs the network nothing, where an
 * EXPECT costs a step at every hop.
 *
 * <p>Each READY earns a quarter of a new sale if it is crowded, and one and an eighth if not, so
 * the root's queue stays short but not empty. A heavy seller earns less as its own sales spend
 * longer {@link Queueing}, which keeps the links short too. Buyers are never paced: their sellers
 * are already waiting.
 */
final class Pacer {
  /** Credit is in thousandths of a sale, so that a millisecond can earn some. */
  private static final long SALE = 1_000;

  private static final long CROWDED_READY = SALE / 4;
  private static final long CLEAR_READY = 9 * SALE / 8;

  /** Equal for every ledger, which evens out their shares, and lets a quiet one start. */
  private static final long SALES_A_SECOND = 2;

  private static final long FIRST_CREDIT = 32 * SALE;
  private static final long MOST_CREDIT = 20_000 * SALE;

  private final Context context;
  private final Surge surge;
  private final Queueing queueing = new Queueing();
  private long pacedUntilMillis;
  private long credit;
  private long creditedMillis;

  /** Not stored: restoring the parties counts them again. */
  private int openSales;

  Pacer(Context context) {
    this.context = context;
    this.surge = new Surge(context);
  }

  /** Only a READY from the cash root counts, so the pace owes nothing to what is inside. */
  void heardReady(PartyRow party, boolean saysCrowded) {
    if (!party.isNetworkSale()) {
      return;
    }
    long nowMillis = context.nowMillis();
    boolean crowded = saysCrowded || surge.isOn();
    long queuedMillis = surge.isHeavy() ? queueing.millis() : 0;
    boolean paced = nowMillis < pacedUntilMillis;
    if (paced) {
      add(crowded ? CROWDED_READY : earnedAfter(queuedMillis));
    } else {
      // A ledger that was already trading goes on for a moment, in case this is only a backlog.
      credit = FIRST_CREDIT + (saysCrowded ? 0 : surge.flow() * SALE / 4);
      creditedMillis = nowMillis;
    }
    if (crowded || queuedMillis >= (paced ? aimMillis() : context.ladder().promptMillis())) {
      pacedUntilMillis = nowMillis + context.ladder().longestAttemptMillis();
    }
  }

  /** One sale at the aim, more below it and less above. */
  private long earnedAfter(long queuedMillis) {
    long earned =
        SALE + SALE * (aimMillis() - queuedMillis) / (2 * context.ladder().promptMillis());
    return Math.clamp(earned, CROWDED_READY, CLEAR_READY);
  }

  /** Enough to keep every loop's batches full. More only gives the collector work. */
  private long aimMillis() {
    return context.ladder().promptMillis() / 2;
  }

  void locked(PartyRow party) {
    if (party.isNetworkSale()) {
      surge.locked();
    }
  }

  void paid(PartyRow party, long lockedMillis) {
    if (party.isNetworkSale()) {
      queueing.settled(lockedMillis, context.nowMillis());
    }
    unlocked(party);
  }

  void unlocked(PartyRow party) {
    if (party.isNetworkSale()) {
      surge.unlocked();
    }
  }

  boolean admits(Order.Settle order) {
    return !paces(order, context.nowMillis()) || hasRoom(order, 0, context.nowMillis());
  }

  void started(PartyRow party) {
    if (context.nowMillis() < pacedUntilMillis && party.isNetworkSale()) {
      add(-SALE);
    }
  }

  void opened(PartyRow party) {
    openSales += party.isNetworkSale() ? 1 : 0;
  }

  void finished(PartyRow party) {
    openSales -= party.isNetworkSale() ? 1 : 0;
  }

  /** Whether this order must keep to the pace. */
  boolean paces(Order.Settle order, long nowMillis) {
    return nowMillis < pacedUntilMillis && isNetworkSale(order);
  }

  /** Whether a sale may start, after so many others that have not yet been counted. */
  boolean hasRoom(Order.Settle sale, int others, long nowMillis) {
    // It must get through the root's queue, and then through an attempt on a loaded network.
    long leftMillis = context.ladder().expiryMillis(sale.deadline()) - nowMillis;
    // With no sale open, no READY can come to say whether that queue is still there.
    return (leftMillis >= context.ladder().patienceMillis() || openSales + others == 0)
        && creditAt(nowMillis) >= (others + 1) * SALE;
  }

  static boolean isNetworkSale(Order.Settle order) {
    return order.kind() == Kind.TRADE && order.holdsSecret() && !order.scope().isInternal();
  }

  private long creditAt(long nowMillis) {
    return credit + (nowMillis - creditedMillis) * SALES_A_SECOND;
  }

  private void add(long change) {
    credit = Math.min(MOST_CREDIT, creditAt(context.nowMillis()) + change);
    creditedMillis = context.nowMillis();
  }

  void write(ByteWriter out) {
    out.writeLong(pacedUntilMillis).writeLong(credit).writeLong(creditedMillis);
    surge.write(out);
    queueing.write(out);
  }

  void restore(ByteReader in) {
    pacedUntilMillis = in.readLong();
    credit = in.readLong();
    creditedMillis = in.readLong();
    surge.restore(in);
    queueing.restore(in);
  }
}
