package org.tidewater.ledger.oversight;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;

/** The {@link Command.InOrder} list that is being served. None runs on into the next entry. */
public final class MoveList {
  private int left;
  private boolean inList;
  private boolean outOfTurn;
  private @Nullable Proposal ahead;

  void begin(int items, boolean lacksAnswerAhead, @Nullable Proposal queued) {
    left = items;
    outOfTurn = lacksAnswerAhead;
    ahead = queued;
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

  /** The nearest item ahead that is in a queue in which something waits for approval. */
  @Nullable Proposal ahead() {
    return ahead;
  }

  void waitBehind(@Nullable Proposal item) {
    if (inList
        && item != null
        && (ahead == null || ahead.place().queue().equals(item.place().queue()))) {
      ahead = item;
    }
  }
}
