package org.tidewater.ledger.oversight;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;

/** The {@link Command.InOrder} list that is being served. None runs on into the next entry. */
public final class MoveList {
  private int left;
  private boolean inList;
  private boolean outOfTurn;
  private @Nullable String queue;

  void begin(int items, boolean lacksAnswerAhead, @Nullable String queueAhead) {
    left = items;
    outOfTurn = lacksAnswerAhead;
    queue = queueAhead;
  }

  /** Moves on to the next request, and says whether that is an item. */
  public boolean next() {
    inList = left > 0;
    if (inList) {
      left--;
    } else {
      end();
    }
    return inList;
  }

  public void end() {
    begin(0, false, null);
  }

  /** Whether an item ahead has been put off, so that this one must be too. */
  public boolean isOutOfTurn() {
    return outOfTurn;
  }

  public void putOff() {
    outOfTurn = true;
  }

  /** The {@link Proposal.Place#queue} in which an item ahead waits for approval, if one does. */
  public @Nullable String queue() {
    return queue;
  }

  void waitIn(@Nullable String ahead) {
    if (inList && queue == null) {
      queue = ahead;
    }
  }
}
