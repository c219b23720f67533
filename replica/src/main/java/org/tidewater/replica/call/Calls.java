package org.tidewater.replica.call;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.Member;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Peers;

/** Open calls of one kind, oldest first. Each goes to every new leader, and again after a wait. */
public final class Calls<T, C extends Call<T>> {
  private static final int RESEND_MILLIS = 500;

  private final SequencedMap<Long, C> open = new LinkedHashMap<>();
  private final List<C> fresh = new ArrayList<>();
  private long nextId;
  private int reviewedTerm;
  private long nextReviewMillis;

  /** {@code firstId} is random, so that ids differ from other replicas' and from earlier lives'. */
  public Calls(long firstId) {
    this.nextId = firstId;
  }

  public long nextId() {
    return nextId++;
  }

  public void add(C call) {
    open.put(call.id, call);
    fresh.add(call);
  }

  public @Nullable C find(long id) {
    return open.get(id);
  }

  /** The id of the open call before this one, or its own if it is the oldest. */
  public long idBefore(C call) {
    long id = call.id;
    if (id != oldest().id) {
      do {
        id--;
      } while (!open.containsKey(id));
    }
    return id;
  }

  public List<C> all() {
    return List.copyOf(open.values());
  }

  public int size() {
    return open.size();
  }

  public void finish(C call, Answer<T> answer) {
    open.remove(call.id);
    call.release();
    call.done.accept(answer);
  }

  /** Expires and sends what is due, and returns when more will be. */
  public long step(Member member, Peers peers, long nowMillis) {
    while (!open.isEmpty() && oldest().deadlineMillis <= nowMillis) {
      C late = oldest();
      finish(late, new Answer.Failed<>(late.wasSent() ? late.silence() : Failure.UNAVAILABLE));
    }
    int leader = member.readyLeader();
    int term = member.raft().term();
    if (open.isEmpty() || leader == Vote.NOBODY) {
      fresh.clear();
      nextReviewMillis = nowMillis;
      return open.isEmpty() ? Long.MAX_VALUE : oldest().deadlineMillis;
    }
    boolean review = term != reviewedTerm || nowMillis >= nextReviewMillis;
    // All that follow a call go again with it, since a leader ignores a batch that comes too soon.
    boolean due = false;
    for (C call : review ? all() : fresh) {
      due |= call.term != term || nowMillis - call.sentMillis >= RESEND_MILLIS;
      if (due && open.containsKey(call.id)) {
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
    return open.isEmpty() ? Long.MAX_VALUE : Math.min(oldest().deadlineMillis, nextReviewMillis);
  }

  public C oldest() {
    return open.firstEntry().getValue();
  }
}
