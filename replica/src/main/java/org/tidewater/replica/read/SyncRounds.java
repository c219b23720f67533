package org.tidewater.replica.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/**
 * The SYNCs sent up one tree with one scope. Waiters share the next one to be sent and never join
 * one that has left, whose answer might predate them. An answer also serves every earlier round.
 */
final class SyncRounds {
  private static final int RETRY_MILLIS = 300;
  static final int GIVE_UP_MILLIS = 2_000;
  private static final long UNANSWERED = Long.MAX_VALUE;

  private static final class Round {
    final long nonce;
    final long sentMillis;
    final List<FreshnessWaiter> waiters;
    long position = UNANSWERED;

    Round(long nonce, long sentMillis, List<FreshnessWaiter> waiters) {
      this.nonce = nonce;
      this.sentMillis = sentMillis;
      this.waiters = waiters;
    }
  }

  private final Tree tree;
  private final Scope scope;
  private final boolean toTheRoot;
  private final LinkEnd end;
  private final RandomGenerator nonces;
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final List<FreshnessWaiter> unsent = new ArrayList<>();
  private int waiting;
  private long soughtMillis;

  SyncRounds(Tree tree, Scope scope, boolean toTheRoot, LinkEnd end, RandomGenerator nonces) {
    this.tree = tree;
    this.scope = scope;
    this.toTheRoot = toTheRoot;
    this.end = end;
    this.nonces = nonces;
  }

  void add(FreshnessWaiter waiter) {
    waiter.addStep();
    unsent.add(waiter);
  }

  void receive(LinkEnd from, LinkFrame.Synced answer) {
    if (!from.equals(end) || rounds.stream().noneMatch(round -> round.nonce == answer.nonce())) {
      return;
    }
    for (Round round : rounds) {
      round.position = Math.min(round.position, answer.position());
      if (round.nonce == answer.nonce()) {
        return;
      }
    }
  }

  /** Finishes and sends what is due, and returns when more will be. */
  long step(long nowMillis) {
    while (!rounds.isEmpty()) {
      Round oldest = rounds.getFirst();
      boolean applied = oldest.position <= end.link().received();
      if (!applied && waiting > 0 && nowMillis < oldest.sentMillis + GIVE_UP_MILLIS) {
        break;
      }
      waiting -= rounds.removeFirst().waiters.size();
      oldest.waiters.forEach(
          applied ? FreshnessWaiter::completeStep : FreshnessWaiter::abandonStep);
    }
    if (!unsent.isEmpty() || (!rounds.isEmpty() && nowMillis >= retryMillis())) {
      send(nowMillis);
    }
    if (rounds.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long due = retryMillis();
    if (nowMillis >= nextSeekMillis()) {
      soughtMillis = nowMillis;
      due = Math.min(due, end.seekLeader(nowMillis));
    }
    return Math.min(due, nextSeekMillis());
  }

  private long retryMillis() {
    return rounds.getLast().sentMillis + RETRY_MILLIS;
  }

  /** A round that stays open may have gone to a replica that no longer leads. */
  private long nextSeekMillis() {
    return Math.max(
        soughtMillis + RETRY_MILLIS, rounds.getFirst().sentMillis + end.patienceMillis());
  }

  private void send(long nowMillis) {
    Round round = new Round(nonces.nextLong(), nowMillis, List.copyOf(unsent));
    waiting += unsent.size();
    unsent.clear();
    rounds.add(round);
    end.sendToLeader(new LinkFrame.Sync(tree, round.nonce, scope, toTheRoot));
  }
}
