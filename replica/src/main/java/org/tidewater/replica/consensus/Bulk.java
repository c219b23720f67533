package org.tidewater.replica.consensus;

/**
 * Whether a leader's log is so large that it should send it only once. That goes by neighbours'
 * messages and not by bytes, since the way that entries take shows in their timing.
 */
final class Bulk {
  private static final int SPAN_MILLIS = 250;

  /** It outlasts a lull, since each change of way sends some entries twice. */
  private static final int LASTS_MILLIS = 2_000;

  private final long messagesASpan;
  private long spanEndMillis;
  private long messages;
  private long untilMillis;

  Bulk(long messagesASecond) {
    messagesASpan = Math.ceilDiv(messagesASecond, 1_000 / SPAN_MILLIS);
  }

  void note(long count, long nowMillis) {
    if (nowMillis >= spanEndMillis) {
      spanEndMillis = nowMillis + SPAN_MILLIS;
      messages = 0;
    }
    messages += count;
    untilMillis = messages >= messagesASpan ? nowMillis + LASTS_MILLIS : untilMillis;
  }

  boolean isOn(long nowMillis) {
    return nowMillis < untilMillis;
  }
}
