package org.tidewater.replica.write;

import java.util.BitSet;
import java.util.Objects;
import org.tidewater.ledger.admission.RefusalRule;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.ladder.Ladder;

/**
 * Remembers which trades this replica has put off, which its books do not. By its last retries a
 * trade's counterparty has long been resting, or has turned to notes, so it would only expire. A
 * trade is one bit, and after a flood nearly any passes for a retry.
 */
final class LastRetries {
  private static final int BITS = 1 << 16;
  private static final long KEPT_MILLIS = 20_000;

  private final BitSet putOff = new BitSet();
  private long untilMillis;

  /** One that never had time to spare is left out, or such refusals would renew themselves. */
  void putOff(Command.Instruct trade, Ladder ladder, long nowMillis) {
    if (hasTimeToSpare(trade, ladder, nowMillis)) {
      if (isEmpty(nowMillis)) {
        putOff.clear();
      }
      putOff.set(bitOf(trade));
      untilMillis = nowMillis + KEPT_MILLIS;
    }
  }

  boolean isEmpty(long nowMillis) {
    return nowMillis >= untilMillis;
  }

  /** False once it has expired, since the ledger must then say so. */
  boolean includes(Command.Instruct trade, Ladder ladder, long nowMillis) {
    return !isEmpty(nowMillis)
        && !hasTimeToSpare(trade, ladder, nowMillis)
        && leftMillis(trade, ladder, nowMillis) > 0
        && putOff.get(bitOf(trade));
  }

  private static boolean hasTimeToSpare(Command.Instruct trade, Ladder ladder, long nowMillis) {
    return leftMillis(trade, ladder, nowMillis)
        >= new RefusalRule(ladder)
            .reserveAfterRefusalsMillis(((Order.Settle) trade.order()).byName() != null);
  }

  private static long leftMillis(Command.Instruct trade, Ladder ladder, long nowMillis) {
    return ladder.expiryMillis(((Order.Settle) trade.order()).latestDeadline()) - nowMillis;
  }

  private static int bitOf(Command.Instruct trade) {
    return Math.floorMod(Objects.hash(trade.client(), trade.reference()), BITS);
  }
}
