package org.tidewater.replica.answer;

import java.util.List;
import java.util.OptionalLong;

/**
 * What only a leader knows of its group. A follower has no delay and no followers.
 *
 * @param replicas the size of the group
 * @param queueDelayMillis the longest that work has recently waited for a log entry
 */
public record LeaderFigures(int replicas, long queueDelayMillis, List<Follower> followers) {
  /**
   * One follower.
   *
   * @param lag entries that it has not acknowledged
   * @param clockOffsetMillis its clock less the leader's; empty if it has been silent for 3 s
   */
  public record Follower(int replica, long lag, OptionalLong clockOffsetMillis) {}
}
