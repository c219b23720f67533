package org.tidewater.replica.link;

import java.util.LinkedHashMap;
import java.util.Map;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.consensus.LogClock;
import org.tidewater.replica.wire.LinkFrame;

/**
 * The second opinion on a leap while every parent is silent. Any one child can bear the leap out,
 * so none can hold up another's claim.
 */
final class ChildClocks {
  private final LedgerReader ledger;
  private final LinkEnds links;
  private final Uplink uplink;
  private final Map<LedgerName, Long> nonces = new LinkedHashMap<>();

  /** The latest time that any has answered, less this machine's monotonic clock. */
  private long offsetMillis = Long.MIN_VALUE / 2;

  ChildClocks(LedgerReader ledger, LinkEnds links, Uplink uplink) {
    this.ledger = ledger;
    this.links = links;
    this.uplink = uplink;
  }

  /** A late answer is only too early, so each child's question can stay the same. */
  void ask(long nowMillis) {
    for (LedgerName child : uplink.carriers().keySet()) {
      if (!ledger.config().trusts(child)) {
        if (nonces.containsKey(child)) {
          links.to(child).seekLeader(nowMillis); // Only a detour may reach it.
        }
        long nonce = nonces.computeIfAbsent(child, _ -> uplink.noncesFor(child).nextLong());
        links.to(child).broadcast(new LinkFrame.TimeQuery(nonce));
      }
    }
  }

  void receive(LedgerName from, LinkFrame.Time answer, long nowMillis) {
    if (Long.valueOf(answer.nonce()).equals(nonces.get(from))) {
      offsetMillis = Math.max(offsetMillis, answer.agreedMillis() - nowMillis);
    }
  }

  boolean bearOut(long leapMillis, long nowMillis) {
    return offsetMillis >= leapMillis - LogClock.LEAP_MILLIS - nowMillis;
  }

  void forget() {
    nonces.clear();
    offsetMillis = Long.MIN_VALUE / 2;
  }
}
