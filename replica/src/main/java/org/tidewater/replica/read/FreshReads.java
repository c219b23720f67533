package org.tidewater.replica.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.call.LeaderCall;
import org.tidewater.replica.call.LeaderCalls;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * The fresh reads begun at this replica. Each may run once the leader's barrier is applied here.
 */
public final class FreshReads {
  private static final int MAX_OPEN = 10_000;

  private final LeaderCalls<Long, Read> calls;
  private final List<Read> behindBarriers = new ArrayList<>();
  private long agreedMillis;

  public FreshReads(long firstId) {
    this.calls = new LeaderCalls<>(firstId);
  }

  /** {@code done} is given the barrier's index, once that is applied. */
  public void add(
      Set<Tree> trees,
      Scope scope,
      boolean toTheRoot,
      long deadlineMillis,
      Consumer<Answer<Long>> done) {
    if (calls.size() < MAX_OPEN) {
      calls.add(new Read(calls.nextId(), trees, scope, toTheRoot, deadlineMillis, done));
    } else {
      done.accept(new Answer.Failed<>(Failure.OVERLOADED));
    }
  }

  /** Asks and expires what is due, and returns when more will be. */
  public long step(GroupMember member, PeerSender peers, long nowMillis) {
    return calls.step(member, peers, nowMillis);
  }

  /** Every request for it was sent after the read began, so any leader's answer will do. */
  public void receive(PeerMessage.Barrier barrier) {
    Read read = calls.find(barrier.id());
    if (read != null && read.barrier < 0) {
      read.barrier = barrier.index();
      read.timeMillis = barrier.timeMillis();
      behindBarriers.add(read);
    }
  }

  /** The ledger's time by the barriers that were last reached, or 0 before the first. */
  public long agreedMillis() {
    return agreedMillis;
  }

  public void finishThrough(long appliedIndex) {
    long latestMillis = 0;
    for (Read read : behindBarriers) {
      if (!read.over && read.barrier <= appliedIndex) {
        latestMillis = Math.max(latestMillis, read.timeMillis);
        agreedMillis = latestMillis;
        calls.finish(read, new Answer.Ok<>(read.barrier));
      }
    }
    behindBarriers.removeIf(read -> read.over);
  }

  private static final class Read extends LeaderCall<Long> {
    private final Set<Tree> trees;
    private final Scope scope;
    private final boolean toTheRoot;
    private long barrier = -1;
    private long timeMillis;
    private boolean over;

    Read(
        long id,
        Set<Tree> trees,
        Scope scope,
        boolean toTheRoot,
        long deadlineMillis,
        Consumer<Answer<Long>> done) {
      super(id, deadlineMillis, done);
      this.trees = Set.copyOf(trees);
      this.scope = scope;
      this.toTheRoot = toTheRoot;
    }

    @Override
    protected PeerMessage message(int leaderTerm, long appliedIndex) {
      return new PeerMessage.BarrierRequest(id(), trees, scope, toTheRoot);
    }

    @Override
    protected Failure silence() {
      return Failure.NOT_FRESH;
    }

    @Override
    protected void release() {
      over = true;
    }
  }
}
