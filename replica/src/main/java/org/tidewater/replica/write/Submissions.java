package org.tidewater.replica.write;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.call.LeaderCall;
import org.tidewater.replica.call.LeaderCalls;
import org.tidewater.replica.log.Requests;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * The batches that clients submitted at this replica. Each is sent to the leader of one term, and
 * answered when it is applied here. Once an entry of a later term is applied without it, it can
 * never commit, so it goes to the new leader: a failover neither loses it nor repeats it.
 */
public final class Submissions implements GroupMember.Listener {
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private final LeaderCalls<List<Result>, Submission> calls;
  private final RequestBacklog backlog;
  private int round;

  public Submissions(long firstId, int maxRequests) {
    this.calls = new LeaderCalls<>(firstId);
    this.backlog = new RequestBacklog(maxRequests);
  }

  public void add(
      Requests requests,
      long nowMillis,
      long timeoutMillis,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    if (requests.bytes() > MAX_BATCH_BYTES) {
      done.accept(new Answer.Failed<>(Failure.TOO_LARGE));
    } else if (backlog.tryAdd(requests)) {
      calls.add(new Submission(requests, nowMillis, timeoutMillis, awaited, done));
    } else {
      done.accept(new Answer.Failed<>(Failure.OVERLOADED));
    }
  }

  /** Sends and expires what is due, and returns when more will be. */
  public long step(GroupMember member, PeerSender peers, long nowMillis) {
    return calls.step(member, peers, nowMillis);
  }

  @Override
  public void applied(long id, List<Result> results) {
    Submission submission = calls.find(id);
    if (submission == null) {
      return;
    }
    // An older one was too old, or refused unheard. It must not go to a new leader, and commit out
    // of order.
    while (calls.oldest().id() != id) {
      calls.finish(calls.oldest(), new Answer.Failed<>(Failure.UNKNOWN_OUTCOME));
    }
    calls.finish(submission, new Answer.Ok<>(results));
  }

  public void receive(PeerMessage.Overloaded refusal) {
    Submission submission = calls.find(refusal.id());
    if (submission != null && submission.term() == refusal.term()) {
      calls.finish(submission, new Answer.Failed<>(Failure.OVERLOADED));
    }
  }

  /** Every batch behind a lost one brings such a report, and only the first is acted on. */
  public void receive(PeerMessage.Gap gap) {
    if (gap.round() == round) {
      round++;
      calls.repeatAll();
    }
  }

  @Override
  public void skipped() {
    for (Submission submission : calls.all()) {
      if (submission.wasSent()) {
        calls.finish(submission, new Answer.Failed<>(Failure.UNKNOWN_OUTCOME));
      }
    }
  }

  /** How long the oldest batch has waited, or 0 if too few wait to be the cause of that. */
  public long queuedMillis(long nowMillis) {
    return backlog.isLong() ? nowMillis - calls.oldest().addedMillis : 0;
  }

  public int backlog() {
    return backlog.count();
  }

  private final class Submission extends LeaderCall<List<Result>> {
    private final Requests requests;
    private final BooleanSupplier awaited;
    private final long addedMillis;
    private long since;

    Submission(
        Requests requests,
        long nowMillis,
        long timeoutMillis,
        BooleanSupplier awaited,
        Consumer<Answer<List<Result>>> done) {
      super(calls.nextId(), nowMillis + timeoutMillis, done);
      this.addedMillis = nowMillis;
      this.requests = requests;
      this.awaited = awaited;
    }

    @Override
    protected boolean isAwaited() {
      return awaited.getAsBoolean();
    }

    @Override
    protected PeerMessage message(int leaderTerm, long appliedIndex) {
      if (leaderTerm != term()) {
        since = appliedIndex;
      }
      return new PeerMessage.Forward(leaderTerm, round, id(), idBefore(), since, requests);
    }

    @Override
    protected Failure silence() {
      return Failure.UNKNOWN_OUTCOME;
    }

    @Override
    protected void release() {
      backlog.remove(requests);
    }
  }
}
