package org.tidewater.replica.member;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Copy;
import org.tidewater.replica.rejoin.CopyFetch;
import org.tidewater.replica.rejoin.CopySource;
import org.tidewater.replica.rejoin.PageExchange;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PeerMessage;

/** A replica's trade in copies and pages of history: those that it gives, and those it fetches. */
final class Copies {
  private static final int REST_MILLIS = 2_000;

  private final RaftContext context;
  private final Sessions sessions;
  private final AppliedLog log;
  private final CrossCheck crossCheck;
  private final Confirmation confirmation;
  private final Observer observer;
  private final Consumer<Copy> fetched;
  private final CopySource source;
  private final PageExchange pages;
  private @Nullable CopyFetch fetch;
  private long restUntilMillis;

  /** The last books that it would not give for want of any witness, and those vouched for. */
  private @Nullable Position withheld;

  private @Nullable Position vouchedFor;

  Copies(
      RaftContext context,
      Sessions sessions,
      AppliedLog log,
      CrossCheck crossCheck,
      Confirmation confirmation,
      @Nullable KeeperLine keeper,
      Observer observer,
      Consumer<Copy> fetched) {
    this.context = context;
    this.sessions = sessions;
    this.log = log;
    this.observer = observer;
    this.fetched = fetched;
    this.crossCheck = crossCheck;
    this.confirmation = confirmation;
    source = new CopySource(sessions, context.random(), context.store(), new Books());
    pages = new PageExchange(sessions, context, log::ledger, log::hasApplied, keeper, observer);
  }

  void receive(KeeperFrame.Reply reply) {
    pages.receive(reply);
  }

  void receive(int peer, PeerMessage.CopyRequest request) {
    source.receive(peer, request, now());
  }

  void receive(PeerMessage.CopyPart part) {
    finishIfWhole(fetch == null ? null : fetch.receive(part, now()));
  }

  void receive(int peer, PeerMessage.Pages message) {
    if (pages.receive(peer, message) && fetch != null) {
      finishIfWhole(fetch.progressed(now()));
    }
  }

  private void finishIfWhole(@Nullable Copy copy) {
    if (copy != null) {
      CopyFetch done = requireNonNull(fetch);
      pages.fetchTheRestOf(copy.image().state().extents(), done.peer(), done.isGentle());
      fetch = null;
      fetched.accept(copy);
    }
  }

  /** Returns whether it began: it does not while another is on its way, or from nobody. */
  boolean startFetch(int peer, boolean gently) {
    if (fetch != null || peer == Vote.NOBODY || now() < restUntilMillis) {
      return false;
    }
    fetch = new CopyFetch(sessions, pages, peer, context.random().nextLong(), log.applied(), now());
    if (gently) {
      fetch.beGentle();
    }
    observer.notice(context.ledger() + ": copying from replica " + peer);
    return true;
  }

  /** An operator's word stands in for the witnesses of books that have been withheld. */
  void vouch() {
    vouchedFor = withheld;
  }

  boolean lacksHistory() {
    return pages.lacksHistory();
  }

  boolean isFetching() {
    return fetch != null;
  }

  /** The last copy was of no use, and another would be the same. */
  void rest() {
    restUntilMillis = now() + REST_MILLIS;
  }

  void dropFetch() {
    fetch = null;
  }

  /** Whether this replica is waiting for a copy or for pages. */
  boolean isAwaited(long nowMillis) {
    return fetch != null || pages.isRepairing(nowMillis);
  }

  void beginTurn(long nowMillis) {
    source.expire(nowMillis);
    pages.repair(nowMillis);
    if (fetch != null && fetch.hasFailed(nowMillis)) {
      observer.notice(context.ledger() + ": gave up a copy, since its source fell silent");
      fetch = null;
    }
  }

  /** Returns when more is due. */
  long endTurn(long nowMillis) {
    long due = Math.max(nowMillis + 1, pages.nextRepairMillis());
    return fetch == null ? due : Math.min(due, fetch.step(nowMillis));
  }

  private long now() {
    return context.clock().monotonicMillis();
  }

  /** A taker will vote for the books that it gets, so it gets none that may be the wrong ones. */
  private final class Books implements CopySource.Books {
    @Override
    public @Nullable Copy freeze(int peer, Position itsApplied) {
      return crossCheck.isDisputed() && !log.reaches(itsApplied)
          ? null
          : log.copyAfter(peer, itsApplied);
    }

    @Override
    public void clear(Consumer<Boolean> done) {
      long deadlineMillis = now() + Confirmation.GONE_MILLIS;
      confirmation.await(
          deadlineMillis,
          confirmed -> {
            if (!confirmed
                && now() >= deadlineMillis
                && !crossCheck.isDisputed()
                && log.isUntouched()) {
              confirmByDisk(done);
            } else {
              done.accept(confirmed);
            }
          });
    }

    /** Two sound replicas of three must not wait for the third, so the disk stands in for it. */
    private void confirmByDisk(Consumer<Boolean> done) {
      Position applied = log.applied();
      long digest = log.ledger().digest();
      context
          .store()
          .replayTo(
              applied,
              replayed -> {
                if (replayed.isEmpty()) {
                  done.accept(mayGiveUnwitnessed(applied) && !crossCheck.isDisputed());
                } else if (replayed.getAsLong() != digest) {
                  crossCheck.contradictedByDisk(applied);
                  done.accept(false);
                } else {
                  warn(
                      "gives a copy whose newest entries no peer is there to confirm, though its own disk does");
                  done.accept(!crossCheck.isDisputed());
                }
              });
    }

    private boolean mayGiveUnwitnessed(Position applied) {
      if (applied.equals(vouchedFor)) {
        warn("gives a copy of books that nothing confirms, on an operator's word");
        return true;
      } else if (!applied.equals(withheld)) {
        withheld = applied;
        warn(
            "gives no copy, since neither a peer nor its own disk confirms its books; see docs/operate/diverged.md");
      }
      return false;
    }

    private void warn(String text) {
      observer.warn(context.ledger() + ": " + text);
    }
  }
}
