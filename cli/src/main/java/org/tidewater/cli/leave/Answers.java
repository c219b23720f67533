package org.tidewater.cli.leave;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;

/** Sums up what a ledger has said to many requests. */
final class Answers {
  private final LedgerAccess books;
  private long unapproved;
  private @Nullable String failure;

  Answers(LedgerAccess books) {
    this.books = books;
  }

  /** Asking again would give the second person everything twice. */
  static void requireNoneUnapproved(LedgerAccess books) throws IOException {
    Answers answers = new Answers(books);
    answers.unapproved =
        books.unapproved().stream().filter(one -> one.startsWith(Transit.MARK)).count();
    answers.requireDone();
  }

  void note(String request, @Nullable ApiError error) {
    if (error != null && error.code() == ErrorCode.AWAITING_APPROVAL) {
      unapproved++;
    } else if (error != null && failure == null) {
      failure = books.ledger() + " answered the request " + request + " with: " + error;
    }
  }

  void requireDone() throws IOException {
    if (unapproved > 0) {
      throw new IOException(
          "a second person at %s has %d to approve, which 'tidewater approvals' lists; then run this again"
              .formatted(books.ledger(), unapproved));
    } else if (failure != null) {
      throw new IOException(failure);
    }
  }
}
