package org.tidewater.ledger.trade;

import java.util.function.LongSupplier;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Keeps a flood of sales out of a network that is queueing, here, where it has cost nothing yet.
 *
 * <p>While there is a queue, a ledger may have a few seconds of its own sales open, and each that
 * ends makes room for the next. So sales enter as fast as the network settles them, and there is no
 * rate to learn or to forget. Buyers are never refused: their sellers are already waiting.
 */
public final class Pacer {
  /**
   * What is between a client and the log, which the books cannot see.
   *
   * @param sales how many of the requests that wait there are {@link #paces paced}
   * @param queuedMillis how long the oldest has waited, if so many wait that they are the cause
   */
  public record Ahead(int sales, long queuedMillis) {
    public static final Ahead NOTHING = new Ahead(0, 0);
  }

  private static final long SECOND_MILLIS = 1_000;

  /** A queue that has not been seen for this long has gone. */
  private static final long KEPT_MILLIS = 2_000;

  /** Longer than a refused client rests, so the network has work until that client is back. */
  private static final long OPEN_MILLIS = 2_000;

  /** A second without a queue earns more, so that the usual flow can wait out a stall. */
  private static final long OPEN_AFTER_CALM_MILLIS = 5_000;

  /** The window follows a mean of so many seconds. Peaks would feed on its own bursts. */
  private static final long FADING = 4;

  private static final long CALM_FADING = 16;

  /** Every ledger has this much besides, so light sellers lose nothing and shares even out. */
  private static final long FEW = 32;

  /** A sale with less time than this would only expire on its way. */
  private static final long LAGS_A_TRADE = 8;

  private final Context context;
  private final LongSupplier lagMillis;
  private long advancedMillis;
  private long queueSinceMillis;
  private long queueUntilMillis;
  private long earned;
  private int settledThisSecond;

  /** Whether the window has been nearly full in this second. */
  private boolean filled;

  /** The open sales that came since the queue began, in this period and in the one before. */
  private int openNewer;

  private int openOlder;

  Pacer(Context context, LongSupplier lagMillis) {
    this.context = context;
    this.lagMillis = lagMillis;
  }

  /** Whether this is a sale that would start at once. The others wait in a {@link Crowd}. */
  public static boolean paces(Command.Request request, long nowMillis) {
    return Access.unsigned(request) instanceof Command.Instruct instruct
        && instruct.order() instanceof Order.Settle order
        && paces(order, nowMillis);
  }

  private static boolean paces(Order.Settle order, long nowMillis) {
    return order.kind() == Kind.TRADE
        && order.holdsSecret()
        && !order.scope().isInternal()
        && !order.held()
        && order.notBeforeMillis() <= nowMillis;
  }

  void runTimers() {
    long nowMillis = context.nowMillis();
    if (nowMillis == advancedMillis) {
      return;
    }
    // Idleness and an outage say nothing of what the network can carry.
    if (nowMillis / SECOND_MILLIS != advancedMillis / SECOND_MILLIS
        && (settledThisSecond > 0 || filled)) {
      endSecond();
    }
    long periods = period(nowMillis) - period(advancedMillis);
    if (periods > 0) {
      openOlder = periods == 1 ? openNewer : 0;
      openNewer = 0;
    }
    advancedMillis = nowMillis;
    long lag = lagMillis.getAsLong();
    // To let go of a flood whose queue has only shortened would bring all of it back at once.
    if (isQueue(lag) || (nowMillis < queueUntilMillis && filled && !isShort(lag))) {
      if (nowMillis >= queueUntilMillis) {
        queueSinceMillis = nowMillis;
        openNewer = 0;
        openOlder = 0;
      }
      queueUntilMillis = nowMillis + KEPT_MILLIS;
    }
  }

  /** A queue that leaves room in the window is only a backlog, and must not shrink it. */
  private void endSecond() {
    long target = OPEN_MILLIS * settledThisSecond / SECOND_MILLIS;
    if (advancedMillis >= queueUntilMillis) {
      earned =
          Math.max(
              OPEN_AFTER_CALM_MILLIS * settledThisSecond / SECOND_MILLIS,
              earned - Math.ceilDiv(earned, CALM_FADING));
    } else if (filled || target > earned) {
      earned += (target - earned) / FADING;
    }
    settledThisSecond = 0;
    filled = false;
  }

  /** For how long there has been no queue. */
  long calmMillis() {
    return Math.max(0, context.nowMillis() - queueUntilMillis);
  }

  private long window() {
    return FEW + earned;
  }

  private boolean isQueue(long waitMillis) {
    return 2 * waitMillis >= 3 * context.ladder().hopMillis();
  }

  private boolean isShort(long waitMillis) {
    return 2 * waitMillis < context.ladder().hopMillis();
  }

  /** A sale that outlasts the next period is waiting for its buyer, and no longer counts. */
  private long period(long millis) {
    return 2 * millis / context.ladder().longestAttemptMillis();
  }

  /** Whether {@link #hasRoom} could be false. */
  boolean isOn(Ahead ahead, long nowMillis) {
    return nowMillis < queueUntilMillis || ahead.queuedMillis() > 0;
  }

  /**
   * Whether a sale may go on to the log, after those that are on their way there. These books may
   * have stood still since the lag ended, so only the log refuses a near deadline for it.
   */
  boolean hasRoom(Order.Settle sale, Ahead ahead, long nowMillis) {
    long leftMillis = leftMillis(sale, nowMillis);
    if (leftMillis <= 0) {
      // The ledger will say that it is too late, which a client that is in doubt needs to hear.
      return true;
    } else if (wouldExpire(leftMillis, ahead.queuedMillis())) {
      return false;
    }
    boolean lagging = nowMillis < queueUntilMillis;
    long waitMillis = Math.max(ahead.queuedMillis(), lagging ? lagMillis.getAsLong() : 0);
    long open = ahead.sales() + (lagging ? (long) openNewer + openOlder : 0);
    if (!lagging && !isQueue(waitMillis)) {
      return true;
    }
    return open < (isShort(waitMillis) ? 2 : 1) * window();
  }

  /** The lag may be that of an outage which is over, so the first sale goes to find out. */
  boolean admits(Order.Settle order) {
    long nowMillis = context.nowMillis();
    if (!isOn(Ahead.NOTHING, nowMillis) || !paces(order, nowMillis) || openNewer + openOlder == 0) {
      return true;
    }
    return !wouldExpire(leftMillis(order, nowMillis), lagMillis.getAsLong())
        && hasRoom(order, Ahead.NOTHING, nowMillis);
  }

  private long leftMillis(Order.Settle sale, long nowMillis) {
    return context.headroom().expiryMillis(sale.scope(), sale.deadline()) - nowMillis;
  }

  private boolean wouldExpire(long leftMillis, long waitMillis) {
    return leftMillis
        < Math.min(LAGS_A_TRADE * waitMillis, context.ladder().longestAttemptMillis() / 2);
  }

  /** A sale counts whether or not it is funded. */
  void accepted(PartyRow party) {
    if (context.nowMillis() < queueUntilMillis && isPaced(party)) {
      openNewer++;
      filled |= openNewer + openOlder >= window() - window() / 8;
    }
  }

  void ended(PartyRow party, boolean settled) {
    if (!isPaced(party)) {
      return;
    }
    settledThisSecond += settled ? 1 : 0;
    long acceptedMillis = party.instructedMillis();
    if (context.nowMillis() < queueUntilMillis && acceptedMillis >= queueSinceMillis) {
      long age = period(context.nowMillis()) - period(acceptedMillis);
      openNewer -= age == 0 ? 1 : 0;
      openOlder -= age == 1 ? 1 : 0;
    }
  }

  private static boolean isPaced(PartyRow party) {
    return party.isNetworkSale() && !party.isDeferred();
  }

  void write(ByteWriter out) {
    out.writeLong(advancedMillis).writeLong(queueSinceMillis).writeLong(queueUntilMillis);
    out.writeLong(earned).writeInt(settledThisSecond).writeInt(openNewer).writeInt(openOlder);
    out.writeBoolean(filled);
  }

  void restore(ByteReader in) {
    advancedMillis = in.readLong();
    queueSinceMillis = in.readLong();
    queueUntilMillis = in.readLong();
    earned = in.readLong();
    settledThisSecond = in.readInt();
    openNewer = in.readInt();
    openOlder = in.readInt();
    filled = in.readBoolean();
  }
}
