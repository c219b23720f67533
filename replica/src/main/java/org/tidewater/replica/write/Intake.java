package org.tidewater.replica.write;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryWeight;
import org.tidewater.replica.wire.PeerMessage;

/**
 * The batches that one term's leader has yet to propose. It takes each at most once, and each
 * replica's in the order of their submission.
 */
public final class Intake {
  private static final int REMEMBERED = 65_536;
  private static final int REMEMBERED_MILLIS = 5_000;

  /** {@code horizon} is where the horizon must be once this batch is forgotten. */
  private record Seen(long horizon, long atMillis) {}

  private final int term;
  private final RequestBacklog backlog;
  private final ArrayDeque<PeerMessage.Forward> waiting = new ArrayDeque<>();
  private final SequencedMap<Long, Seen> seen = new LinkedHashMap<>();

  /** A batch first sent at or before this index may have been seen and forgotten. */
  private long horizon = -1;

  public Intake(int term, int maxRequests) {
    this.term = term;
    this.backlog = new RequestBacklog(maxRequests);
  }

  /** Gives the objection to send back, if there is one. A repeat is ignored. */
  public @Nullable PeerMessage offer(PeerMessage.Forward batch, long appliedIndex, long nowMillis) {
    if (batch.term() != term || seen.containsKey(batch.id())) {
      return null;
    }
    boolean tooOld = batch.since() <= horizon;
    if (!tooOld && batch.after() != batch.id() && !seen.containsKey(batch.after())) {
      return new PeerMessage.Gap(batch.round());
    }
    while (!seen.isEmpty() && isForgettable(seen.firstEntry().getValue(), nowMillis)) {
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
    waiting.add(batch);
    return null;
  }

  private boolean isForgettable(Seen oldest, long nowMillis) {
    return seen.size() >= REMEMBERED || nowMillis - oldest.atMillis() > REMEMBERED_MILLIS;
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  public void contribute(EntryBody body, EntryWeight weight) {
    while (!waiting.isEmpty() && !body.isFull() && !weight.isFull()) {
      PeerMessage.Forward batch = waiting.remove();
      backlog.remove(batch.requests());
      if (batch.requests().count() == 0) {
        body.add(new Command.Tick()); // An empty batch asks only that time pass.
      }
      weight.add(batch.requests());
      body.add(batch.id(), batch.requests());
    }
  }
}
