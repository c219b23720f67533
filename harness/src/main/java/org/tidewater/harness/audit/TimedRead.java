package org.tidewater.harness.audit;

import org.tidewater.network.holding.AssetPosition;

/**
 * One fresh read. Times are from the start of the replay.
 *
 * @param subject a leaf account, or a top-level group rolled up
 * @param balance what it was told, or {@link #UNANSWERED}
 */
public record TimedRead(
    AssetPosition subject, long dueMillis, long sentMillis, long answeredMillis, long balance) {
  public static final long UNANSWERED = -1;

  public boolean isAnswered() {
    return balance != UNANSWERED;
  }
}
