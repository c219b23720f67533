package org.tidewater.server.http.side;

import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.tape.FrozenTape;

/** A download that searches a whole journal may find nothing to send, and must still rest. */
public final class Searches {
  private Searches() {}

  /** The same journal, for a download's own thread. */
  public static Postings withRests(Postings journal) {
    FrozenTape tape = journal.tape();
    return new Postings(
        new FrozenTape(
            page -> {
              SideWork.rest();
              return tape.pages().apply(page);
            },
            tape.pageBytes(),
            tape.end()),
        journal.checkpoints());
  }
}
