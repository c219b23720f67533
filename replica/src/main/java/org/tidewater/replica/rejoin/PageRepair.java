package org.tidewater.replica.rejoin;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.Salvage;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.wire.PeerSender;

/**
 * Checks stretches of a replica's own history, a few pages a turn, and replaces damaged pages from
 * its peers, or else its keeper. It looks at the newest postings and any short file after a start,
 * and wherever a page has been missed.
 */
final class PageRepair {
  private static final int STRETCH_PAGES = 1_024;
  private static final int MOST_STRETCHES = 1_024;
  private static final int PAGES_PER_TURN = 16;

  /** After so many requests for one page, the others go first. */
  private static final int TRIES = 4;

  /** A page that only an absent peer may have must not keep a replica from serving for ever. */
  private static final int PATIENCE_MILLIS = 5_000;

  /** Peers that lack the same page would otherwise set each other off for ever. */
  private static final int QUIET_MILLIS = 60_000;

  private final PeerSender peers;
  private final RaftContext context;
  private final DiskShelf shelf;
  private final Function<Series, Extent> kept;
  private final Observer observer;

  /** Null if there is no keeper. */
  private final @Nullable Salvage salvage;

  /** What is left of each stretch. */
  private final Deque<Extent> stretches = new ArrayDeque<>();

  /** The peers that lack the first page of the first stretch too. */
  private final Set<Integer> lacking = new TreeSet<>();

  /** Postings that a copy went without, from the first to the last. */
  private @Nullable Extent skipped;

  /** The older postings, which a copy that is not installed yet has left for later. */
  private @Nullable Extent deferred;

  /** The same, once it is. That they are missing is no damage. */
  private @Nullable Extent expected;

  /** Whether it has missed a page since it was last idle. */
  private boolean hasMissed;

  private final FetchWindow window = new FetchWindow();

  /** Whether all that it is checking is what a start looks at. */
  private boolean starting;

  private boolean answered;
  private int tries;
  private long askMillis;
  private long idleMillis;
  private int asked = 1;
  private long mended;
  private long abandoned;
  private long quietUntilMillis;

  PageRepair(
      PeerSender peers,
      RaftContext context,
      Function<Series, Extent> kept,
      @Nullable Salvage salvage,
      Observer observer) {
    this.salvage = salvage;
    this.peers = peers;
    this.context = context;
    this.shelf = context.store().shelf();
    this.kept = kept;
    this.observer = observer;
  }

  /** Damage tends to run on, so the pages after this one are checked too. */
  void suspect(Series series, long page) {
    if (stretches.size() < MOST_STRETCHES
        && stretches.stream()
            .noneMatch(known -> known.series() == series && known.contains(page))) {
      stretches.add(new Extent(series, page, page + STRETCH_PAGES));
    }
  }

  /** The same for a page that a peer has asked for, unless the group has just given one up. */
  void suspectAsked(Series series, long page) {
    if (context.clock().monotonicMillis() >= quietUntilMillis) {
      suspect(series, page);
    }
  }

  /** Notes a page of postings that a copy is going without. They come in order. */
  void suspectOnceKept(long page) {
    long first = skipped == null ? page : Math.min(page, skipped.first());
    skipped = new Extent(Series.POSTINGS, first, page + 1);
  }

  /** It begins with the peer that gave the copy, which is known to be there. */
  void fetchOnceKept(Extent older, int peer, boolean gently) {
    window.setGentle(gently);
    asked = Math.floorMod(peer - context.self(), context.size());
    deferred = older;
  }

  /** The newest are wanted soonest. Each file fills from its start, so its length shows a gap. */
  private void addNewestFirst(Extent all) {
    hasMissed = true;
    for (long end = all.end(); end > all.first(); ) {
      long reach = Math.max(all.first(), end - (all.end() - end));
      long first = shelf.olderFiles(new Extent(all.series(), all.first(), reach)).end();
      stretches.add(new Extent(all.series(), first, end));
      end = first;
    }
  }

  boolean lacksPages() {
    return (hasMissed && !isIdle()) || isDeferredDue() || (salvage != null && !salvage.isIdle());
  }

  private boolean isDeferredDue() {
    return deferred != null && deferred.end() <= kept.apply(Series.POSTINGS).end();
  }

  void checkAfterStart(List<Extent> tapes) {
    starting = true;
    idleMillis = context.clock().monotonicMillis();
    suspect(Series.POSTINGS, Math.max(0, kept.apply(Series.POSTINGS).end() - STRETCH_PAGES));
    shelf.lacking(tapes).forEach(this::addNewestFirst);
  }

  void step(long nowMillis) {
    if (salvage != null) {
      salvage.step(nowMillis);
    }
    if (isIdle()) {
      idleMillis = nowMillis;
      starting = false;
      hasMissed = false;
      expected = null;
    }
    if (deferred != null && isDeferredDue()) {
      addNewestFirst(deferred);
      expected = deferred;
      deferred = null;
    }
    if (answered) {
      answered = false;
      window.end(nowMillis);
      askMillis = Math.max(askMillis, nowMillis + window.restMillis());
    }
    if (skipped != null && skipped.end() <= kept.apply(Series.POSTINGS).end()) {
      stretches.add(skipped);
      skipped = null;
    }
    Extent lost = shelf.takeLost();
    if (lost != null) {
      suspect(lost.series(), lost.first());
    }
    if (nowMillis >= askMillis) {
      if (tries >= TRIES * (context.size() - 1)) {
        putOffFirst();
      }
      Extent damaged = findDamage();
      if (damaged != null) {
        ask(damaged, nowMillis);
      }
    }
  }

  /** It stays with one peer for as long as that has the pages. */
  private void ask(Extent damaged, long nowMillis) {
    hasMissed = true;
    if (starting) {
      starting = false;
      context.store().doubt();
    }
    if (tries++ > 0) {
      asked = asked % (context.size() - 1) + 1;
      window.timedOut();
    }
    window.begin(nowMillis);
    askMillis = nowMillis + window.waitMillis();
    peers.send(
        (context.self() + asked) % context.size(), window.request(damaged, shelf.pageBytes()));
  }

  /** Only an absent peer may have this page. */
  private void putOffFirst() {
    Extent stretch = stretches.getFirst();
    boolean room = stretches.size() < MOST_STRETCHES;
    long end = room ? stretch.first() + 1 : stretch.end();
    // A peer that is waiting for a copy says nothing, and may be waiting for this very page.
    if (salvage != null && (stretch.series() != Series.POSTINGS || !lacking.isEmpty())) {
      salvage.want(stretch);
    }
    advanceTo(end);
    stretches.add(new Extent(stretch.series(), stretch.first(), end));
  }

  /**
   * Whether pages may still be missing here that a peer has, which would leave them a copy short.
   */
  boolean isUnderWay(long nowMillis) {
    return !isIdle() && nowMillis < idleMillis + PATIENCE_MILLIS;
  }

  /** When the next step is due. */
  long dueMillis() {
    return Math.min(
        stretches.isEmpty() ? Long.MAX_VALUE : askMillis,
        salvage == null ? Long.MAX_VALUE : salvage.dueMillis());
  }

  private boolean isIdle() {
    return stretches.isEmpty() && skipped == null && !isDeferredDue();
  }

  private @Nullable Extent findDamage() {
    for (int left = PAGES_PER_TURN; left > 0 && !stretches.isEmpty(); left--) {
      Extent stretch = stretches.getFirst();
      Extent own = kept.apply(stretch.series());
      if (stretch.first() >= own.end()) {
        advanceTo(stretch.end());
      } else if (stretch.first() < own.first()) {
        advanceTo(own.first());
      } else if (shelf.find(stretch.series(), stretch.first()) != null) {
        advanceTo(stretch.first() + 1);
      } else {
        return stretch;
      }
    }
    return null;
  }

  /**
   * Takes a peer's word on one of this replica's own pages: the page, or null if it lacks it.
   * Returns whether it wrote the page.
   */
  boolean offer(int peer, Series series, long number, byte @Nullable [] page) {
    Extent stretch = stretches.peekFirst();
    if (stretch == null || stretch.series() != series || stretch.first() != number) {
      return false;
    }
    answered |= tries > 0;
    if (!kept.apply(series).contains(number) || shelf.find(series, number) != null) {
      advanceTo(number + 1);
    } else if (page != null) {
      shelf.write(series, number, page);
      if (expected == null
          || expected.series() != series
          || !expected.contains(number)
          || !lacking.isEmpty()) {
        warn(++mended, "were damaged, and have been replaced from a peer");
      }
      advanceTo(number + 1);
      return true;
    } else if (lacking.add(peer) && lacking.size() == context.size() - 1) {
      if (salvage == null) {
        abandon();
      } else {
        salvage.want(new Extent(series, number, number + 1));
      }
      quietUntilMillis = context.clock().monotonicMillis() + QUIET_MILLIS;
      advanceTo(number + 1);
    }
    return false;
  }

  void abandon() {
    warn(++abandoned, "are damaged on every replica, so statements that need them will fail");
  }

  /** Ever less often, since one lost file is a thousand pages. */
  private void warn(long pages, String what) {
    if (Long.bitCount(pages) == 1) {
      observer.warn(context.ledger() + ": pages of history " + what + " (" + pages + " so far)");
    }
  }

  private void advanceTo(long page) {
    Extent stretch = stretches.removeFirst();
    if (page < stretch.end()) {
      stretches.addFirst(new Extent(stretch.series(), page, stretch.end()));
    }
    lacking.clear();
    tries = 0;
    askMillis = 0;
  }
}
