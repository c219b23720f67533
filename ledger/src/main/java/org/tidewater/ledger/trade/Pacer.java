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
 * <p>New sales are free until the lag is half as much again as a hop's margin, and are then refused
 * beyond what a {@link Throttle} allows. Buyers are never refused: their sellers are already
 * waiting. Deferred instructions cannot be refused and fall due in crowds, so they always start
 * through a throttle, whose lower aim leaves the network quick for everyone else.
 */
final class Pacer {
  private static final long SECOND_MILLIS = 1_000;

  /** A throttle that nobody has pressed against for this long is forgotten. */
  private static final long KEPT_MILLIS = 2_000;

  /** Low, because every ledger's throttle may start in the same instant. */
  private static final long FIRST_A_SECOND = 250;

  /** A sale with less time than this would only expire on its way. */
  private static final long LAGS_A_TRADE = 8;

  /** A trade makes about ten round trips, so a quarter of a margin on each is 625 ms. */
  private static final long DEFERRED_AIMS_A_MARGIN = 4;

  private static final int VERSION_ONE_BYTES = 64;

  private final Context context;
  private final LongSupplier lagMillis;
  private final Throttle sales;
  private final Throttle deferred;
  private long salesUntilMillis;
  private long deferredUntilMillis;
  private long advancedMillis;
  private int settledThisSecond;
  private int settledLastSecond;

  Pacer(Context context, LongSupplier lagMillis) {
    this.context = context;
    this.lagMillis = lagMillis;
    long marginMillis = context.ladder().hopMillis();
    this.sales = new Throttle(marginMillis, marginMillis);
    this.deferred = new Throttle(marginMillis / DEFERRED_AIMS_A_MARGIN, marginMillis);
  }

  /** {@code neededASecond} is the least rate at which the deferred instructions should start. */
  void runTimers(LongSupplier neededASecond) {
    long nowMillis = context.nowMillis();
    if (nowMillis == advancedMillis) {
      return;
    }
    long seconds = nowMillis / SECOND_MILLIS - advancedMillis / SECOND_MILLIS;
    if (seconds > 0) {
      settledLastSecond = seconds == 1 ? settledThisSecond : 0;
      settledThisSecond = 0;
    }
    advancedMillis = nowMillis;
    long lag = lagMillis.getAsLong();
    boolean overloaded = 2 * lag >= 3 * context.ladder().hopMillis();
    int carried = Math.max(settledThisSecond, settledLastSecond);
    if (overloaded && nowMillis >= salesUntilMillis) {
      // Half a second's credit, in case this is only a failover or a pause.
      sales.restart(Math.max(carried, FIRST_A_SECOND), carried / 2, nowMillis);
    }
    if (overloaded || (nowMillis < salesUntilMillis && sales.isTight())) {
      salesUntilMillis = nowMillis + KEPT_MILLIS;
    }
    if (nowMillis < salesUntilMillis) {
      // While a backlog drains the lag stays high, but that is no reason to forget the capacity.
      sales.raiseTo(carried / 2);
      sales.advance(nowMillis, lag);
    }
    if (nowMillis < deferredUntilMillis) {
      // On a network that others keep busy, a crowd that always gave way would never start.
      deferred.raiseTo(neededASecond.getAsLong());
      deferred.advance(nowMillis, lag);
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

  long salesASecond() {
    return sales.paceASecond();
  }

  boolean admits(Order.Settle order) {
    return !paces(order, context.nowMillis()) || hasRoom(order, 0, context.nowMillis());
  }

  /** A sale counts whether or not it is funded, so the pace owes nothing to what is inside. */
  void accepted(PartyRow party) {
    if (context.nowMillis() < salesUntilMillis && party.isNetworkSale()) {
      sales.take();
    }
  }

  void settled(PartyRow party) {
    settledThisSecond += party.isNetworkSale() ? 1 : 0;
  }

  static boolean isNetworkSale(Order.Settle order) {
    return order.kind() == Kind.TRADE && order.holdsSecret() && !order.scope().isInternal();
  }

  boolean hasRoomForDeferred() {
    return context.nowMillis() >= deferredUntilMillis || deferred.allows(0, context.nowMillis());
  }

  void startedDeferred() {
    if (context.nowMillis() >= deferredUntilMillis) {
      deferred.restart(FIRST_A_SECOND, 0, context.nowMillis());
    }
    deferredUntilMillis = context.nowMillis() + KEPT_MILLIS;
    deferred.take();
  }

  void write(ByteWriter out) {
    out.writeLong(salesUntilMillis).writeLong(deferredUntilMillis).writeLong(advancedMillis);
    out.writeInt(settledThisSecond).writeInt(settledLastSecond);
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
    settledThisSecond = in.readInt();
    settledLastSecond = in.readInt();
    sales.restore(in);
    deferred.restore(in);
  }
}
