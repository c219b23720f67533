package org.tidewater.replica.member;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Copy;
import org.tidewater.replica.rejoin.CopyFetch;
import org.tidewater.replica.rejoin.CopySource;
import org.tidewater.replica.rejoin.PageExchange;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.wire.PeerMessage;

/** A replica's trade in copies and pages of history: those that it gives, and those it fetches. */
final class Copies {
  private final RaftContext context;
  private final Sessions sessions;
  private final AppliedLog log;
  private final Observer observer;
  private final Consumer<Copy> fetched;
  private final CopySource source;
  private final PageExchange pages;
  private @Nullable CopyFetch fetch;

  Copies(
      RaftContext context,
      Sessions sessions,
      AppliedLog log,
      Observer observer,
      Consumer<Copy> fetched) {
    this.context = context;
    this.sessions = sessions;
    this.log = log;
    this.observer = observer;
    this.fetched = fetched;
    source = new CopySource(sessions, context.random(), context.store(), log::copyAfter);
    pages = new PageExchange(sessions, context, log::ledger, observer);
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
      fetch = null;
      fetched.accept(copy);
    }
  }

  /** Returns whether it began: it does not while another is on its way, or from nobody. */
  boolean startFetch(int peer) {
    if (fetch != null || peer == Vote.NOBODY) {
      return false;
    }
    fetch = new CopyFetch(sessions, pages, peer, context.random().nextLong(), log.applied(), now());
    observer.notice(context.ledger() + ": copying from replica " + peer);
    return true;
  }

  boolean isFetching() {
    return fetch != null;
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
}
