package org.tidewater.replica.call;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.wire.PeerMessage;

/** A client's call that needs the leader, and has no answer yet. */
public abstract class LeaderCall<T> {
  private static final int UNSENT = 0;

  final long id;
  final long deadlineMillis;
  final Consumer<Answer<T>> done;
  int term = UNSENT;
  long sentMillis;

  /** Its neighbours among the open calls. */
  @Nullable LeaderCall<T> before;

  @Nullable LeaderCall<T> next;

  protected LeaderCall(long id, long deadlineMillis, Consumer<Answer<T>> done) {
    this.id = id;
    this.deadlineMillis = deadlineMillis;
    this.done = done;
  }

  public final long id() {
    return id;
  }

  public final boolean wasSent() {
    return term != UNSENT;
  }

  /** The term of the leader that it was last sent to. */
  public final int term() {
    return term;
  }

  /** The id of the open call before this one, or its own if it is the oldest. */
  protected final long idBefore() {
    return before == null ? id : before.id;
  }

  /** What to send to the leader of a term, which is new to this call if it differs from its own. */
  protected abstract PeerMessage message(int leaderTerm, long appliedIndex);

  /** If not, it is given up when it would next be sent. */
  protected boolean isAwaited() {
    return true;
  }

  /** The answer if it was sent and time ran out. */
  protected abstract Failure silence();

  /** Called once, just before it is answered. */
  protected void release() {}
}
