package org.tidewater.replica.write;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryWeight;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/**
 * The batches that one term's leader has yet to propose. It takes each at most once, and each
 * replica's in the order of their submission.
 */
public final class Intake {
  private static final int REMEMBERED = 65_536;
  private static final int REMEMBERED_MILLIS = 5_000;

  /** Half of a write's time, so that its client hears a refusal and is not left in doubt. */
  private static final int LONGEST_WAIT_MILLIS = 2_000;

  private record Waiting(int peer, PeerMessage.Forward batch, long untilMillis) {}

  /** {@code horizon} is where the horizon must be once this batch is forgotten. */
  private record Seen(long horizon, long atMillis) {}

  private final int term;
  private final RequestBacklog backlog;
  private final WorkBudget.Share share;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final ArrayDeque<PeerMessage.Forward> admitted = new ArrayDeque<>();
  private final SequencedMap<Long, Seen> seen = new LinkedHashMap<>();

  /** A batch first sent at or before this index may have been seen and forgotten. */
  private long horizon = -1;

  public Intake(int term, int maxRequests, WorkBudget.Share share) {
    this.share = share;
    this.term = term;
    this.backlog = new RequestBacklog(maxRequests);
  }

  /** Gives the objection to send back, if there is one. A repeat is ignored. */
  public @Nullable PeerMessage offer(
      int peer, PeerMessage.Forward batch, long appliedIndex, long nowMillis) {
    if (batch.term() != term || seen.containsKey(batch.id())) {
      return null;
    }
    boolean tooOld = batch.since() <= horizon;
    if (!tooOld && batch.after() != batch.id() && !seen.containsKey(batch.after())) {
      return new PeerMessage.Gap(batch.round());
    }
    while (!seen.isEmpty()
        && isForgettable(seen.firstEntry().getValue(), appliedIndex, nowMillis)) {
      horizon = Math.max(horizon, seen.pollFirstEntry().getValue().horizon());
    }
    // Neither a batch that is too old nor any before it will be taken, so the next need not wait.
    // It makes no entry, so a horizon at the applied index would make every later batch too old.
    // Its sender may have applied more than this leader has.
    long forgottenAt = tooOld ? horizon : Math.max(appliedIndex, batch.since());
    seen.put(batch.id(), new Seen(forgottenAt, nowMillis));
    if (tooOld) {
      return null;
    }
    if (!backlog.tryAdd(batch.requests())) {
      return new PeerMessage.Overloaded(term, batch.id());
    }
    waiting.add(new Waiting(peer, batch, nowMillis + LONGEST_WAIT_MILLIS));
    return null;
  }

  /** While the log stands still, forgetting a batch would make every new one too old. */
  private boolean isForgettable(Seen oldest, long appliedIndex, long nowMillis) {
    return seen.size() >= REMEMBERED
        || (nowMillis - oldest.atMillis() > REMEMBERED_MILLIS && oldest.horizon() < appliedIndex);
  }

  public boolean isEmpty() {
    return waiting.isEmpty() && admitted.isEmpty();
  }

  /**
   * Admits the batches that the host has room for, and refuses those that have waited too long for
   * it. Returns when the next would be refused.
   */
  public long admit(PeerSender peers, long nowMillis) {
    share.noteBacklog(backlog.count());
    while (!waiting.isEmpty()) {
      Waiting first = waiting.element();
      if (share.admits(first.batch().requests().count(), nowMillis)) {
        admitted.add(waiting.remove().batch());
      } else if (nowMillis < first.untilMillis()) {
        return first.untilMillis();
      } else {
        backlog.remove(waiting.remove().batch().requests());
        peers.send(first.peer(), new PeerMessage.Overloaded(term, first.batch().id()));
      }
    }
    share.leaveLine();
    return Long.MAX_VALUE;
  }

  public boolean hasAdmitted() {
    return !admitted.isEmpty();
  }

  /** Returns how many requests it has added. */
  public long contribute(EntryBody body, EntryWeight weight) {
    long requests = 0;
    while (!admitted.isEmpty() && !body.isFull() && !weight.isFull()) {
      PeerMessage.Forward batch = admitted.remove();
      requests += batch.requests().count();
      backlog.remove(batch.requests());
      if (batch.requests().count() == 0) {
        body.add(new Command.Tick()); // An empty batch asks only that time pass.
      }
      weight.add(batch.requests());
      body.add(batch.id(), batch.requests());
    }
    return requests;
  }
}
