package org.tidewater.api.json;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What an open instruction waits for. It never says why the other side is late.
 *
 * @param text the same in plain words, with the time left; the wording may change
 * @param expiresAt when it expires, unless an attempt holds a lock then
 * @param millisLeft until then, and never less than 0
 * @param legToCome only once the trade is decided and one leg is booked here: the other
 * @param pausedUntil only while it sits out the pause that hides which credit funded it: when that
 *     ends. It ends sooner if a more urgent instruction waits behind it.
 * @param shortfall in a look-up or a listing, if an account lacks part of its share
 * @param rejected only once a second person has rejected it. It ends when the other side cancels
 */
public record Waiting(
    Cause cause,
    String text,
    Instant expiresAt,
    long millisLeft,
    @Nullable Leg legToCome,
    @Nullable Instant pausedUntil,
    @Nullable Shortfall shortfall,
    @Nullable Boolean rejected) {
  /**
   * The first account that cannot pay its share.
   *
   * @param lacks its share, less what it has available
   * @param accounts how many of the instruction's accounts lack something, this one among them
   */
  public record Shortfall(String account, String asset, String lacks, int accounts) {}

  /** One half of a trade. */
  public enum Leg {
    SECURITIES,
    CASH
  }

  /** The names are stable. */
  public enum Cause {
    OWN_SECURITIES,
    OWN_CASH,
    HOLD,
    APPROVAL,
    SETTLEMENT_DATE,
    OTHER_SIDE,
    /**
     * An attempt is under way, or it is paused, or it waits its turn, or a parent is taking no new
     * work.
     */
    NETWORK,
    /** It may have settled in books that were lost, and will end once that is known. */
    REBUILD,
    /** It is a part of a block, whose other messages have not all come. */
    POOL
  }
}
