package org.tidewater.ledger.trade;

import java.util.function.LongSupplier;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Keeps new work out of a network that is queueing, here, where it has cost nothing yet.
 *
 * <p>New sales are free until the lag is twice a hop's margin, and are then refused beyond what a
 * {@link Throttle} allows. Buyers are never refused: their sellers are already waiting. Deferred
 * instructions cannot be refused and fall due in crowds, so they always start through a throttle,
 * whose lower aim leaves the network quick for everyone else.
 */
final class Pacer {
  private static final long SECOND_MILLIS = 1_000;

  /** A throttle that nobody has pressed against for this long is forgotten. */
  private static final long KEPT_MILLIS = 2_000;

  /** Low, because every ledger's crowd may start in the same instant. */
  private static final long FIRST_DEFERRED_A_SECOND = 100;

  /** A sale with less time than this would only expire on its way. */
  private static final long LAGS_A_TRADE = 8;

  /** A trade makes about ten round trips, so a sixth of a margin on each is under half a second. */
  private static final long DEFERRED_AIMS_A_MARGIN = 6;

  private static final int VERSION_ONE_BYTES = 64;

  private final Context context;
  private final LongSupplier lagMillis;
  private final Throttle sales;
  private final Throttle deferred;
  private long salesUntilMillis;
  private long deferredUntilMillis;
  private long advancedMillis;
  private int soldThisSecond;
  private int soldLastSecond;

  Pacer(Context context, LongSupplier lagMillis) {
    this.context = context;
    this.lagMillis = lagMillis;
    this.sales = new Throttle(context.ladder().hopMillis());
    this.deferred = new Throttle(context.ladder().hopMillis() / DEFERRED_AIMS_A_MARGIN);
  }

  /** {@code neededASecond} is the least rate at which the deferred instructions should start. */
  void runTimers(LongSupplier neededASecond) {
    long nowMillis = context.nowMillis();
    if (nowMillis == advancedMillis) {
      return;
    }
    long seconds = nowMillis / SECOND_MILLIS - advancedMillis / SECOND_MILLIS;
    if (seconds > 0) {
      soldLastSecond = seconds == 1 ? soldThisSecond : 0;
      soldThisSecond = 0;
    }
    advancedMillis = nowMillis;
    long lag = lagMillis.getAsLong();
    boolean overloaded = lag >= 2 * context.ladder().hopMillis();
    if (overloaded && nowMillis >= salesUntilMillis) {
      sales.restart(Math.max(soldThisSecond, soldLastSecond), nowMillis);
    }
    if (overloaded || (nowMillis < salesUntilMillis && sales.isTight())) {
      salesUntilMillis = nowMillis + KEPT_MILLIS;
    }
    if (nowMillis < salesUntilMillis) {
      sales.advance(nowMillis, lag);
    }
    if (nowMillis < deferredUntilMillis) {
      // On a network that others keep busy, a crowd that always gave way would never start.
      boolean behind = deferred.isSlowerThan(neededASecond.getAsLong());
      deferred.advance(nowMillis, behind ? lag / DEFERRED_AIMS_A_MARGIN : lag);
    }
  }

  /** Whether this order must keep to the pace. */
  boolean paces(Order.Settle order, long nowMillis) {
    return nowMillis < salesUntilMillis && isNetworkSale(order);
  }

  /** Whether a sale may start, after so many others that have not yet been counted. */
  boolean hasRoom(Order.Settle sale, int others, long nowMillis) {
    long leftMillis = context.ladder().expiryMillis(sale.deadline()) - nowMillis;
    long neededMillis =
        Math.min(LAGS_A_TRADE * lagMillis.getAsLong(), context.ladder().longestAttemptMillis() / 2);
    return leftMillis >= neededMillis && sales.allows(others, nowMillis);
  }

  boolean admits(Order.Settle order) {
    return !paces(order, context.nowMillis()) || hasRoom(order, 0, context.nowMillis());
  }

  /** A sale counts whether or not it is funded, so the pace owes nothing to what is inside. */
  void accepted(PartyRow party) {
    if (party.isNetworkSale()) {
      soldThisSecond++;
      if (context.nowMillis() < salesUntilMillis) {
        sales.take();
      }
    }
  }

  static boolean isNetworkSale(Order.Settle order) {
    return order.kind() == Kind.TRADE && order.holdsSecret() && !order.scope().isInternal();
  }

  boolean hasRoomForDeferred() {
    return context.nowMillis() >= deferredUntilMillis || deferred.allows(0, context.nowMillis());
  }

  void startedDeferred() {
    if (context.nowMillis() >= deferredUntilMillis) {
      deferred.restart(FIRST_DEFERRED_A_SECOND, context.nowMillis());
    }
    deferredUntilMillis = context.nowMillis() + KEPT_MILLIS;
    deferred.take();
  }

  void write(ByteWriter out) {
    out.writeLong(salesUntilMillis).writeLong(deferredUntilMillis).writeLong(advancedMillis);
    out.writeInt(soldThisSecond).writeInt(soldLastSecond);
    sales.write(out);
    deferred.write(out);
  }

  /** Layout 1 has an earlier kind of pace, which is dropped. */
  void restore(ByteReader in) {
    if (in.isVersionOne()) {
      var _ = in.readRaw(VERSION_ONE_BYTES);
      return;
    }
    salesUntilMillis = in.readLong();
    deferredUntilMillis = in.readLong();
    advancedMillis = in.readLong();
    soldThisSecond = in.readInt();
    soldLastSecond = in.readInt();
    sales.restore(in);
    deferred.restore(in);
  }
}
