package org.tidewater.replica.kept;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.KeeperFrame;

/** Gets pages of history from the keeper, when no peer gives them. */
public final class Salvage {
  private static final int RETRY_MILLIS = 500;
  private static final int PAGES_PER_TURN = 16;
  private static final int MOST_STRETCHES = 1_024;

  /** A new base or run spoils an attempt that is under way, so one failure proves nothing. */
  private static final int ATTEMPTS = 3;

  /**
   * The replica that lacks them.
   *
   * @param applied whether an entry is among those that it has applied
   * @param abandon hears that the keeper cannot give a page either
   */
  public record Owner(Supplier<List<Extent>> kept, Predicate<Position> applied, Runnable abandon) {
    Extent kept(Series series) {
      return Extent.of(series, kept.get());
    }
  }

  private final KeeperLine line;
  private final ReplicaStore store;
  private final Owner owner;
  private final Deque<Extent> wanted = new ArrayDeque<>();
  private @Nullable SalvageAttempt attempt;
  private int failures;
  private long nonce;
  private boolean asking;
  private long dueMillis;

  public Salvage(KeeperLine line, ReplicaStore store, Owner owner) {
    this.line = line;
    this.store = store;
    this.owner = owner;
  }

  /** It will fetch those of these pages that the disk lacks. */
  public void want(Extent pages) {
    Extent last = wanted.peekLast();
    if (last != null && last.series() == pages.series() && last.end() == pages.first()) {
      wanted.add(new Extent(pages.series(), wanted.removeLast().first(), pages.end()));
    } else if (wanted.size() < MOST_STRETCHES && wanted.stream().noneMatch(pages::overlaps)) {
      wanted.add(pages);
    }
  }

  public boolean isIdle() {
    return wanted.isEmpty();
  }

  public long dueMillis() {
    return isIdle() ? Long.MAX_VALUE : dueMillis;
  }

  public void step(long nowMillis) {
    if (nowMillis < dueMillis()) {
      return;
    }
    if (attempt != null && attempt.isOver()) {
      Extent page = attempt.close();
      attempt = null;
      asking = false;
      judge(page);
    }
    if (attempt != null || findMissing() != null) {
      nonce = asking ? nonce : line.nonce();
      asking = true;
      dueMillis = nowMillis + RETRY_MILLIS;
      KeeperFrame.Request next =
          attempt == null ? new KeeperFrame.Survey(nonce) : attempt.next(nonce);
      if (next != null) {
        line.send(next);
      }
    }
  }

  private @Nullable Extent findMissing() {
    for (int left = PAGES_PER_TURN; left > 0 && !isIdle(); left--) {
      if (isMissing(firstWanted())) {
        return firstWanted();
      }
      Extent stretch = wanted.removeFirst();
      if (stretch.first() + 1 < stretch.end()) {
        wanted.addFirst(new Extent(stretch.series(), stretch.first() + 1, stretch.end()));
      }
      asking = false;
    }
    return null;
  }

  private Extent firstWanted() {
    Extent stretch = wanted.getFirst();
    return new Extent(stretch.series(), stretch.first(), stretch.first() + 1);
  }

  private boolean isMissing(Extent page) {
    return owner.kept(page.series()).contains(page.first())
        && store.shelf().find(page.series(), page.first()) == null;
  }

  private void judge(Extent page) {
    failures = isMissing(page) ? failures + 1 : 0;
    if (failures == ATTEMPTS) {
      failures = 0;
      wanted.removeFirst();
      owner.abandon().run();
    }
  }

  public void receive(KeeperFrame.Reply reply) {
    if (!asking) {
      return;
    } else if (attempt != null
        && reply instanceof KeeperFrame.Found found
        && found.nonce() == nonce) {
      attempt.receive(found);
    } else if (attempt == null
        && reply instanceof KeeperFrame.Holdings held
        && held.nonce() == nonce) {
      attempt = new SalvageAttempt(line, store, owner, held.named(), firstWanted());
    } else {
      return;
    }
    asking = false;
    dueMillis = 0;
  }
}
