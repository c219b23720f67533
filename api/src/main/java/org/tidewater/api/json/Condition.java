package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an operator needs to know of a whole ledger, as one replica has applied it. It is given even
 * while the ledger serves nothing else. Only a fresh one has revisions.
 *
 * @param startedAt when this replica's process began to serve
 * @param booksAt the time of the last entry that the books reflect
 * @param lagging true if this replica has not caught up, so that the rest may be far from the
 *     truth, and otherwise absent
 * @param drainRevision rises with each drain, and each resumption of the whole ledger
 * @param cardsHeld true after a loss, until an operator confirms the cards and resumes the ledger
 * @param keepsAllPostings true after a loss, until an operator states {@code postings_days}
 * @param funds only at an institution
 * @param alarms how often each has been raised since they were last cleared
 * @param alarmRevision rises when they are cleared, and when one is raised that was not
 * @param totalsRequired whether a file of instructions needs a control total
 * @param totalsRevision rises each time that this is set
 * @param openRecords EXPECTs and locks, its own and its children's
 * @param limits those that an operator can raise, as they are now
 * @param used how much is used of those limits at which it refuses its own clients
 * @param hearsActions false if it may have a part in a corporate action that it has not been told
 *     of, since a ledger above it may be too old to pass one on
 * @param loss absent if the ledger has never lost work
 */
public record Condition(
    String ledger,
    Instant startedAt,
    Instant booksAt,
    @Nullable Boolean lagging,
    Stage stage,
    boolean draining,
    @Nullable Long drainRevision,
    @Nullable Boolean cardsHeld,
    @Nullable Boolean keepsAllPostings,
    @Nullable Funds funds,
    Map<String, Long> alarms,
    @Nullable Long alarmRevision,
    @Nullable Boolean totalsRequired,
    @Nullable Long totalsRevision,
    int openInstructions,
    int openRecords,
    Map<String, Integer> limits,
    @Nullable Map<String, Long> used,
    @Nullable Boolean hearsActions,
    List<LinkCondition> links,
    @Nullable Cover keeper,
    @Nullable Loss loss) {
  /** The neighbours that a ledger which is not serving still waits for. */
  public List<String> unheard() {
    return links.stream()
        .filter(link -> link.gap() == null && link.excused() == null)
        .map(LinkCondition::neighbour)
        .toList();
  }

  /** From a loss until its operator has cleared its alarms, and confirmed any cards. */
  public boolean mendsLoss() {
    return alarms.containsKey("restored") || alarms.containsKey("rebuilt") || cardsHeld != null;
  }

  /** Whether the ledger may have gone back in time. */
  public enum Stage {
    SERVING,
    /**
     * Restored, and waiting for every neighbour to confirm their link; or restarted whole, and
     * waiting for a parent.
     */
    UNCONFIRMED,
    /** It has lost messages that a neighbour has, and serves nothing until it is rebuilt. */
    BEHIND,
    /** Its keeper or its referee shows that work may be missing, so it waits for its operator. */
    HALTED,
    /** It is gathering what it has lost from its neighbours. */
    REBUILDING
  }

  /**
   * One link. Positions count messages since it began.
   *
   * @param suspended absent unless the neighbour is a child, as are the next two
   * @param suspensionRevision rises each time that the child is suspended or resumed
   * @param gap absent until the neighbour has answered a ledger that is not serving, or a child has
   *     claimed to be ahead of one that is
   * @param excused true if a restored ledger does not wait for this child, or it is still suspended
   *     for that, and otherwise absent
   * @param unwitnessed true if a restored ledger has had an answer that proves nothing, since the
   *     neighbour is restored or frozen too, and otherwise absent
   * @param keepsTooLittle true at the leader of a rebuild, if this neighbour's postings do not go
   *     back to its books
   * @param silent true at the leader, if this neighbour has said nothing since it began to lead
   * @param closed true if this child was suspended by closing it, and otherwise absent
   */
  public record LinkCondition(
      String neighbour,
      long sent,
      long acknowledged,
      long received,
      @Nullable Boolean suspended,
      @Nullable Long suspensionRevision,
      @Nullable Integer openRecords,
      @Nullable Gap gap,
      @Nullable Boolean excused,
      @Nullable Boolean unwitnessed,
      @Nullable Boolean keepsTooLittle,
      @Nullable Boolean silent,
      @Nullable Boolean closed) {}

  /**
   * The ledgers directly below an institution.
   *
   * @param known how many the books have
   * @param counted how many an operator has said that it had, while it recovers from a loss
   */
  public record Funds(int known, @Nullable Integer counted) {}

  /** At least how many messages this ledger has forgotten that it sent, and that it received. */
  public record Gap(long sent, long received) {
    public static final Gap NONE = new Gap(0, 0);
  }
}
