package org.tidewater.replica.cover;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's bookmarks at its parents. A client hears only of work that one of them reaches, so
 * books that have lost such work are found out, even if the keeper has lost it too.
 */
public final class OwnBookmarks {
  /** A busy hub sends messages more often than bookmarks are worth. */
  private static final int LEAST_RIDING_GAP_MILLIS = 35;

  /** A busy leaf's next entry, and so its next messages, come within this time. */
  private static final int MOST_RIDING_GAP_MILLIS = 100;

  private record Deferred(LedgerName parent, Class<?> kind) {}

  private final GroupMember member;
  private final Recovery recovery;
  private final Proposer proposer;
  private final Runnable halt;
  private final boolean mayBeOld;

  /** The referee comes last, since it holds the tags. */
  private final List<BookmarkLine> lines;

  private final Map<Deferred, Runnable> deferred = new LinkedHashMap<>();

  /** It is placed only once it is cleared, or books from a whole run could lack it. */
  private @Nullable Reached uncleared;

  private @Nullable Reached cleared;
  private long beatMillis;
  private long rodeMillis = -LEAST_RIDING_GAP_MILLIS;
  private long loggedIndex;

  /** Whether an operator's word stands in for the parents, until one of them answers. */
  private boolean vouched;

  /** Work up to here may have been confirmed with no bookmark. */
  private long unbookmarkedIndex;

  OwnBookmarks(
      GroupMember member,
      List<BookmarkLine> lines,
      Proposer proposer,
      Runnable halt,
      boolean mayBeOld) {
    this.member = member;
    this.recovery = member.ledger().recovery();
    this.lines = lines;
    this.proposer = proposer;
    this.halt = halt;
    this.mayBeOld = mayBeOld;
    this.unbookmarkedIndex = member.appliedIndex();
  }

  /**
   * A parent's word lets books serve, so it waits until that parent's bookmark has been answered
   * for. Returns whether it does. {@code again} is then run later.
   */
  public boolean defers(LedgerName neighbour, LinkFrame frame, Runnable again) {
    boolean waits =
        (frame instanceof LinkFrame.Positions
                || frame instanceof LinkFrame.Swapped
                || frame instanceof LinkFrame.Testified)
            && !isSettled(neighbour);
    if (waits) {
      deferred.put(new Deferred(neighbour, frame.getClass()), again);
    }
    return waits;
  }

  private boolean isSettled(LedgerName neighbour) {
    BookmarkLine line = lineTo(neighbour);
    return line == null || (line.isRead() && lostAt(line) == null);
  }

  private @Nullable BookmarkLine lineTo(LedgerName neighbour) {
    return lines.stream().filter(line -> line.parent().equals(neighbour)).findAny().orElse(null);
  }

  private @Nullable Reached lostAt(BookmarkLine line) {
    Reached reached = line.reached();
    return reached != null && reached.isLostTo(member) && !reached.equals(cleared) ? reached : null;
  }

  /** Returns whether the frame was about a bookmark. */
  public boolean receive(LedgerName neighbour, int replica, LinkFrame frame, long nowMillis) {
    boolean isOfEarlierRelease =
        frame instanceof LinkFrame.Swapped answer && answer.nonce() == LinkFrame.Place.CALL.nonce();
    BookmarkLine line =
        isOfEarlierRelease || frame instanceof LinkFrame.Placed ? lineTo(neighbour) : null;
    if (line == null) {
      return false;
    }
    vouched = false;
    if (!(frame instanceof LinkFrame.Placed answer)) {
      line.hearOfEarlierRelease(nowMillis);
    } else if (line.receive(replica, answer, nowMillis)
        && cleared != null
        && lostAt(line) == null) {
      line.ask(cleared, nowMillis);
    }
    return true;
  }

  /**
   * Only books that are {@code current} place any. Returns when more is due.
   *
   * @param mayRide whether they may leave with messages, and not only on the beat
   * @param beatAfter must not depend on the ledger's local work, which the parent would then see
   */
  public long step(boolean current, boolean mayRide, LongUnaryOperator beatAfter, long nowMillis) {
    if (lines.isEmpty()) {
      return Long.MAX_VALUE;
    }
    boolean sound = true;
    for (BookmarkLine line : lines) {
      Reached lost = lostAt(line);
      if (lost != null) {
        answerFor(lost);
      } else if (!line.isRead()) {
        line.ask(null, nowMillis);
      }
      sound &= lost == null && (line.isRead() || !mayBeOld || line.isSilent(nowMillis));
    }
    long due = resumeDeferred() ? nowMillis : Long.MAX_VALUE;
    if (current && sound) {
      follow();
      long rideMillis = mayRide ? rideMillis() : Long.MAX_VALUE;
      if (nowMillis >= rideMillis) {
        rodeMillis = nowMillis;
        beatMillis = nowMillis + MOST_RIDING_GAP_MILLIS + member.raft().lullMillis();
        place(nowMillis);
      } else if (nowMillis >= beatMillis) {
        beatMillis = beatAfter.applyAsLong(nowMillis);
        place(nowMillis);
      } else {
        due = Math.min(due, rideMillis);
      }
      openGate(nowMillis);
      due = Math.min(due, beatMillis);
    } else {
      cleared = null;
    }
    for (BookmarkLine line : lines) {
      due = Math.min(due, line.step(nowMillis));
    }
    return due;
  }

  /**
   * Messages leave just when an entry has been cleared, so a bookmark that goes with them covers it
   * at once, and costs no packet or waking. The parent sees that moment in any case.
   */
  private long rideMillis() {
    BookmarkLine line = lines.getFirst();
    if (line.isAsking() || line.sentMillis() <= rodeMillis) {
      return Long.MAX_VALUE;
    }
    boolean isTooSoon = line.sentMillis() < rodeMillis + LEAST_RIDING_GAP_MILLIS;
    return isTooSoon ? rodeMillis + MOST_RIDING_GAP_MILLIS / 2 : 0;
  }

  void asked(Consumer<LedgerName> parents) {
    for (BookmarkLine line : lines) {
      if (line.isAsking()) {
        parents.accept(line.parent());
      }
    }
  }

  /** Returns whether there were any. */
  private boolean resumeDeferred() {
    int before = deferred.size();
    for (Deferred frame : List.copyOf(deferred.keySet())) {
      if (isSettled(frame.parent())) {
        requireNonNull(deferred.remove(frame)).run();
      }
    }
    return deferred.size() < before;
  }

  private void answerFor(Reached lost) {
    if (member.appliedIndex() < loggedIndex) {
      return;
    }
    switch (recovery.stage()) {
      case FROM_BACKUP, HALTED -> {}
      case SERVING -> {
        if (lost.wasGivenUpBy(member.ledger())) {
          proposer.propose(new Protecting.Closed()); // That release closed nothing after a loss.
          beginEraAfter(lost);
        } else {
          halt.run();
        }
      }
      case CONFIRMING, BEHIND, REBUILDING -> beginEraAfter(lost);
    }
    loggedIndex = member.raft().last().index();
  }

  private void beginEraAfter(Reached lost) {
    proposer.propose(new Protecting.NewEra(lost.era() + 1));
  }

  private void follow() {
    long index = member.gate().clearedIndex();
    if (uncleared != null && uncleared.position().index() <= index) {
      cleared = uncleared;
      uncleared = null;
    }
    if (cleared == null || !cleared.position().equals(member.applied())) {
      if (index >= member.appliedIndex()) {
        cleared = Reached.by(member);
      } else if (uncleared == null) {
        uncleared = Reached.by(member);
      }
    }
  }

  /** When the next is placed, if that is still to come. */
  public long dueMillis() {
    return beatMillis;
  }

  private void place(long nowMillis) {
    for (BookmarkLine line : lines) {
      line.ask(cleared, nowMillis);
      if (!line.isOverdue(nowMillis)) {
        break;
      }
    }
  }

  /** Whether no parent answers. */
  boolean isSilent(long nowMillis) {
    for (BookmarkLine line : lines) {
      if (!line.isSilent(nowMillis)) {
        return false;
      }
    }
    return !lines.isEmpty();
  }

  void vouch(long nowMillis) {
    vouched = isSilent(nowMillis);
  }

  private void openGate(long nowMillis) {
    for (BookmarkLine line : lines) {
      member.gate().bookmark(indexAt(line));
      member.gate().witness(indexAt(line));
    }
    boolean isSilent = isSilent(nowMillis);
    if (isSilent && (vouched || recovery.protection().isWaived() || noParentHoldsAny())) {
      member.gate().witness(member.gate().clearedIndex());
    }
    boolean doesWithout = isSilent && recovery.protection().interim() == Protection.Interim.NOBODY;
    if (doesWithout) {
      member.gate().bookmark(member.gate().clearedIndex());
      unbookmarkedIndex = member.appliedIndex();
    }
    noteSpell(doesWithout);
  }

  /** Parents of a release without bookmarks can witness nothing, however long a decision waits. */
  private boolean noParentHoldsAny() {
    return !lines.isEmpty() && lines.stream().allMatch(BookmarkLine::holdsNone);
  }

  /** Books from such a spell cannot be proved by a parent, so a start from them must know of it. */
  private void noteSpell(boolean doesWithout) {
    Protection protection = recovery.protection();
    boolean changes =
        protection.isUnbookmarked()
            ? !doesWithout && lines.stream().anyMatch(line -> indexAt(line) >= unbookmarkedIndex)
            : doesWithout && protection.isCovered();
    if (changes && member.appliedIndex() >= loggedIndex && !member.departure().isUnderWay()) {
      loggedIndex = proposer.propose(new Protecting.Unbookmarked(doesWithout));
    }
  }

  private long indexAt(BookmarkLine line) {
    Reached reached = line.reached();
    return reached == null || reached.era() != recovery.protection().era()
        ? 0
        : reached.position().index();
  }
}
