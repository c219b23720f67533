package org.tidewater.ledger.rebuild;

import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;

/** Finds the settlements on one link after a position. A block's allocations become one posting. */
final class JournalSearch {
  /** How much older than its books a settlement that the asker lacks is taken to be, at most. */
  static final long SLACK_MILLIS = 60_000;

  private final Postings postings;
  private final ToLongFunction<JournalLine.Posting> position;
  private final Testimony.Request request;

  /** The checkpoint that it reads from, and whether that is known to be early enough. */
  private int checkpoint;

  private boolean anchored;
  private JournalLines lines;
  private JournalLine.@Nullable Posting joined;
  private boolean done;
  private boolean incomplete;

  JournalSearch(
      Postings postings, ToLongFunction<JournalLine.Posting> position, Testimony.Request request) {
    this.postings = postings;
    this.position = position;
    this.request = request;
    this.checkpoint = postings.checkpoints().size() - 1;
    this.lines = new JournalLines(postings.tape(), postings.checkpoints().get(checkpoint));
  }

  boolean isDone() {
    return done;
  }

  /** Whether some of them are no longer kept, or were booked by a release that kept too little. */
  boolean isIncomplete() {
    return incomplete;
  }

  /** Reads one line. */
  void step(Consumer<JournalLine.Posting> found) {
    if (!lines.hasNext()) {
      done = anchored;
      if (anchored) {
        pass(null, found);
      } else {
        goBack();
      }
    } else if (lines.next() instanceof JournalLine.Posting posting) {
      long at = position.applyAsLong(posting);
      Receipt receipt = posting.cause().receipt();
      if (anchored && at > request.since()) {
        incomplete |= receipt == null;
        pass(posting, found);
      } else if (!anchored && at != 0 && (receipt == null || !receipt.rebuilt())) {
        anchored = at <= request.since();
        if (!anchored) {
          goBack();
        }
      }
    }
    done |= incomplete;
  }

  /** Twice as far each time, so that no line is read more than a few times. */
  private void goBack() {
    if (checkpoint == 0) {
      anchored = true;
      incomplete = postings.keptFromMillis() > Math.max(0, request.booksMillis() - SLACK_MILLIS);
    }
    checkpoint = Math.max(0, 2 * checkpoint - postings.checkpoints().size());
    lines = new JournalLines(postings.tape(), postings.checkpoints().get(checkpoint));
  }

  private void pass(JournalLine.@Nullable Posting next, Consumer<JournalLine.Posting> found) {
    JournalLine.Posting last = joined;
    joined = next;
    if (last != null
        && next != null
        && last.cause().equals(next.cause())
        && last.asset().equals(next.asset())
        && (last.amount() < 0) == (next.amount() < 0)) {
      joined =
          new JournalLine.Posting(
              0, 0, last.account(), last.asset(), last.amount() + next.amount(), 0, last.cause());
    } else if (last != null) {
      found.accept(last);
    }
  }
}
