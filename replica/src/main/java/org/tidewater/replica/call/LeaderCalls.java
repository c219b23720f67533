package org.tidewater.replica.call;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/** Open calls of one kind, oldest first. Each goes to every new leader, and again after a wait. */
public final class LeaderCalls<T, C extends LeaderCall<T>> {
  private static final int RESEND_MILLIS = 500;

  /** A call that has waited this long is a reason to ask whether the leader is there. */
  private static final int PROMPT_MILLIS = 50;

  private final SequencedMap<Long, C> open = new LinkedHashMap<>();
  private final List<C> fresh = new ArrayList<>();
  private long nextId;
  private int reviewedTerm;
  private long nextReviewMillis;
  private boolean repeatWanted;

  /** {@code firstId} is random, so that ids differ from other replicas' and from earlier lives'. */
  public LeaderCalls(long firstId) {
    this.nextId = firstId;
  }

  public long nextId() {
    return nextId++;
  }

  public void add(C call) {
    if (!open.isEmpty()) {
      call.before = open.lastEntry().getValue();
      call.before.next = call;
    }
    open.put(call.id, call);
    fresh.add(call);
  }

  public @Nullable C find(long id) {
    return open.get(id);
  }

  /** Has the next step send every open call again. */
  public void repeatAll() {
    repeatWanted = true;
  }

  public List<C> all() {
    return List.copyOf(open.values());
  }

  public int size() {
    return open.size();
  }

  public void finish(C call, Answer<T> answer) {
    open.remove(call.id);
    unlink(call);
    call.release();
    call.done.accept(answer);
  }

  private void giveUp(C call) {
    finish(call, new Answer.Failed<>(call.wasSent() ? call.silence() : Failure.UNAVAILABLE));
  }

  private void unlink(C call) {
    if (call.before != null) {
      call.before.next = call.next;
    }
    if (call.next != null) {
      call.next.before = call.before;
    }
    call.before = null;
    call.next = null;
  }

  /** Expires and sends what is due, and returns when more will be. */
  public long step(GroupMember member, PeerSender peers, long nowMillis) {
    while (!open.isEmpty() && oldest().deadlineMillis <= nowMillis) {
      giveUp(oldest());
    }
    int leader = member.readyLeader();
    int term = member.raft().term();
    if (open.isEmpty() || leader == Vote.NOBODY) {
      fresh.clear();
      nextReviewMillis = nowMillis;
      return open.isEmpty() ? Long.MAX_VALUE : oldest().deadlineMillis;
    }
    boolean repeat = repeatWanted;
    repeatWanted = false;
    boolean review = repeat || term != reviewedTerm || nowMillis >= nextReviewMillis;
    for (C call : review ? all() : fresh) {
      if ((repeat || call.term != term || nowMillis - call.sentMillis >= RESEND_MILLIS)
          && open.containsKey(call.id)) {
        if (!call.isAwaited()) {
          giveUp(call);
          continue;
        }
        PeerMessage message = call.message(term, member.appliedIndex());
        call.term = term;
        call.sentMillis = nowMillis;
        peers.send(leader, message);
      }
    }
    fresh.clear();
    if (review) {
      reviewedTerm = term;
      nextReviewMillis = nowMillis + RESEND_MILLIS / 2;
    }
    if (open.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long due = Math.min(oldest().deadlineMillis, nextReviewMillis);
    long lateMillis = oldest().sentMillis + PROMPT_MILLIS;
    if (nowMillis >= lateMillis) {
      member.raft().wantLeader();
    } else if (leader != member.self()) {
      due = Math.min(due, lateMillis);
    }
    return due;
  }

  public C oldest() {
    return open.firstEntry().getValue();
  }
}
