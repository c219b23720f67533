package org.tidewater.replica.write;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * How many inputs a host's leaders may together have proposed, and not yet seen confirmed. All of
 * them may commit at once, and the host sends no heartbeat while it applies them. Neighbours'
 * messages come first, since they carry the claims. Clients' batches wait in line for what is left.
 * Nothing here bears on safety. See journal/one-budget-of-work.md.
 */
public final class WorkBudget {
  /** The least budget is what the host has lately got through in this much of its own time. */
  private static final int WORK_MILLIS = 100;

  /**
   * The budget is as much work as confirming takes time, or the host would stand idle meanwhile.
   * But all of it must fit well within its followers' patience in a flood.
   */
  private static final int MOST_WORK_MILLIS = 300;

  /** Small entries make a host seem slower than it is, so an idle one may have this much. */
  private static final int MOST_STRETCHED_MILLIS = 600;

  private static final int SMOOTHING = 16;

  private static final int LEAST_INPUTS = 1_000;
  private static final int FIRST_INPUTS = 4_000;

  /** A ledger may always have so many requests under way, so no flood shuts out its operator. */
  private static final int FEW_REQUESTS = 32;

  /** A group that has confirmed nothing for this long keeps no other ledger's clients waiting. */
  private static final int STUCK_MILLIS = 1_000;

  private static final long NO_PLACE = Long.MAX_VALUE;

  private record Proposed(long index, long messages, long requests, long atMillis) {}

  private final Set<Share> busy = new LinkedHashSet<>();
  private final Queue<Share> line = new PriorityQueue<>(comparingLong(share -> share.place));
  private long inputs = FIRST_INPUTS;
  private long messages;
  private long requests;

  /** How many leaders have messages that they have no room for. */
  private int behind;

  /** The place in line of the batch that was last let in. */
  private long servedPlace;

  /** How many more requests have been let in by their place than for a long backlog. */
  private long owedToBacklogs;

  /** Times {@link #SMOOTHING}. */
  private long confirmingMillis;

  private long stretchedMillis;
  private boolean hasHeldBack;
  private long sampledMillis;
  private long sampleMillis;
  private long sampleInputs;

  /** {@code wake} brings its leader a turn. */
  public Share newShare(Runnable wake) {
    return new Share(wake);
  }

  /** Counts the host's work outside its turns. */
  public void worked(long millis) {
    sampleMillis += millis;
  }

  /**
   * Counts what a follower that has the host to itself has applied. It would otherwise take over
   * with the least budget, just when the trip to its last peer is longest.
   */
  public void followed(long appliedInputs) {
    sampleInputs += appliedInputs;
  }

  /** Lets in the batches that there is now room for. */
  public void endTurn(long workedMillis, long nowMillis) {
    sampleMillis += workedMillis;
    hasHeldBack |= behind > 0 || !line.isEmpty();
    if (sampleMillis >= WORK_MILLIS) {
      inputs = Math.max(LEAST_INPUTS, (3 * inputs + sampleInputs * WORK_MILLIS / sampleMillis) / 4);
      // Work that waits while the host is idle for a quarter of its time waits only for this
      // budget.
      boolean isTooSmall = hasHeldBack && 3 * (nowMillis - sampledMillis) > 4 * sampleMillis;
      long nextMillis = isTooSmall ? 3 * budgetMillis() / 2 : 7 * stretchedMillis / 8;
      stretchedMillis = Math.min(nextMillis, MOST_STRETCHED_MILLIS);
      hasHeldBack = false;
      sampledMillis = nowMillis;
      sampleMillis = 0;
      sampleInputs = 0;
    }
    while (!line.isEmpty() && hasRoomBesideTheStuck(nowMillis)) {
      Share next = takeNext();
      next.place = NO_PLACE;
      next.called = next.wanted;
      next.wanted = 0;
      next.add(0, next.called, nowMillis);
      next.wake.run();
    }
  }

  /**
   * Half of the room goes to the longest backlog. A ledger that is in most trades would otherwise
   * wait until all its counterparties had been served, and they would all start in vain.
   */
  private Share takeNext() {
    if (owedToBacklogs > 0) {
      Share longest = Collections.max(line, comparingInt(share -> share.backlog));
      line.remove(longest);
      owedToBacklogs -= longest.wanted;
      return longest;
    }
    Share first = line.remove();
    servedPlace = Math.max(servedPlace, first.place);
    owedToBacklogs += first.wanted;
    return first;
  }

  /** Whether work waits for room, or most of the least budget is in use. */
  public boolean isStretched() {
    return !line.isEmpty() || behind > 0 || 2 * (messages + requests) > inputs;
  }

  private boolean hasRoomBesideTheStuck(long nowMillis) {
    long moving = 0;
    for (Share share : busy) {
      if (nowMillis - share.movedMillis < STUCK_MILLIS) {
        if (share.isBehind) {
          return false;
        }
        moving += share.ownRequests;
      }
    }
    return hasRoomBeside(moving);
  }

  private boolean hasRoomBeside(long requestsUnderWay) {
    return requestsUnderWay < mostInputs() / 4;
  }

  private long mostInputs() {
    return inputs * budgetMillis() / WORK_MILLIS;
  }

  private long budgetMillis() {
    return Math.max(Math.max(WORK_MILLIS, stretchedMillis), confirmingMillis / SMOOTHING);
  }

  /** One leader's part. */
  public final class Share {
    private final Runnable wake;
    private final Queue<Proposed> unconfirmed = new ArrayDeque<>();
    private long ownMessages;
    private long ownRequests;
    private long movedMillis;
    private boolean isBehind;

    /** The size of its batch that is in line, or else of the one whose turn has come; or 0. */
    private int wanted;

    private int called;

    /**
     * Counted in requests, so that a small batch passes the large ones of other ledgers. It
     * outlasts a refusal, or a large batch would go to the back at every try.
     */
    private long place = NO_PLACE;

    private int backlog;

    private Share(Runnable wake) {
      this.wake = wake;
    }

    /** What the others leave, and at least an equal part. It may be negative. */
    public long roomForMessages() {
      long equalPart = Math.ceilDiv(mostInputs(), Math.max(1, busy.size()));
      return Math.max(mostInputs() - messages, equalPart - ownMessages);
    }

    public void noteWaiting(long messagesWaiting) {
      behind -= isBehind ? 1 : 0;
      isBehind = messagesWaiting > Math.max(0, roomForMessages());
      behind += isBehind ? 1 : 0;
    }

    void noteBacklog(int requestsWaiting) {
      backlog = requestsWaiting;
    }

    /** Whether its next batch may be proposed. If not, it is woken when that batch's turn comes. */
    boolean admits(int batch, long nowMillis) {
      if (called > 0) {
        called = 0;
        return true;
      }
      if (batch == 0
          || ownRequests + batch <= FEW_REQUESTS
          || (line.isEmpty() && behind == 0 && hasRoomBeside(requests))) {
        leaveLine();
        add(0, batch, nowMillis);
        return true;
      }
      if (wanted == 0) {
        place = Math.min(place, servedPlace + batch);
        line.add(this);
      }
      wanted = batch; // It takes the place of one that was refused.
      return false;
    }

    /** It has no batch waiting. */
    void leaveLine() {
      if (wanted > 0) {
        line.remove(this);
        wanted = 0;
      }
      if (called > 0) {
        add(0, -called, movedMillis);
        called = 0;
      }
    }

    /** Its requests were counted when they were admitted. */
    public void proposed(long index, long ofNeighbours, long ofClients, long nowMillis) {
      unconfirmed.add(new Proposed(index, ofNeighbours, ofClients, nowMillis));
      add(ofNeighbours, 0, nowMillis);
    }

    public void confirmed(long index, long nowMillis) {
      while (!unconfirmed.isEmpty() && unconfirmed.element().index() <= index) {
        Proposed entry = unconfirmed.remove();
        sampleInputs += entry.messages() + entry.requests();
        confirmingMillis +=
            Math.min(nowMillis - entry.atMillis(), MOST_WORK_MILLIS) - confirmingMillis / SMOOTHING;
        movedMillis = nowMillis;
        add(-entry.messages(), -entry.requests(), nowMillis);
      }
    }

    /** Its leader's term is over. */
    public void end() {
      leaveLine();
      noteWaiting(0);
      unconfirmed.clear();
      add(-ownMessages, -ownRequests, movedMillis);
    }

    private void add(long moreMessages, long moreRequests, long nowMillis) {
      ownMessages += moreMessages;
      messages += moreMessages;
      ownRequests += moreRequests;
      requests += moreRequests;
      if (ownMessages + ownRequests == 0) {
        busy.remove(this);
      } else if (busy.add(this)) {
        movedMillis = nowMillis;
      }
    }
  }
}
