package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Ties each outcome to the last one of each of its accounts. Its record ends with how many pages
 * back those are.
 */
final class OutcomeTrails {
  private static final long NEVER = Long.MAX_VALUE;

  private final Book book;
  private final Tape tape;
  private final List<Account> accounts = new ArrayList<>();
  private final ByteWriter links = new ByteWriter();

  /** Outcomes before this address are an earlier release's, and have no trails. */
  private long begunAt = NEVER;

  OutcomeTrails(Book book, Tape tape) {
    this.book = book;
    this.tape = tape;
  }

  /** Places go round, after far more pages than are ever kept. */
  static int placeOf(long page) {
    return 1 + (int) (page % Trails.LAST_PLACE);
  }

  static int pagesBack(long page, int place) {
    return place == 0 ? 0 : Math.floorMod(placeOf(page) - place, Trails.LAST_PLACE);
  }

  /** These accounts are among the next outcome's. */
  void include(@Nullable ResolvedLeg leg) {
    for (int share = 0; leg != null && share < leg.shares(); share++) {
      accounts.add(leg.account(share));
    }
  }

  void include(Order order) {
    FinishedListing.accountsOf(order).forEach(path -> accounts.add(book.get(path)));
  }

  /** Appends an outcome's record, and returns the page on which it starts. */
  long append(ByteWriter record) {
    begunAt = Math.min(begunAt, tape.end());
    long page = tape.pageFor(0);
    links.clear();
    writeLinks(page, links);
    if (tape.pageFor(record.size() + links.size()) != page) {
      // No link is shorter from there, so the record still does not fit the page before.
      page++;
    }
    writeLinks(page, record);
    for (Account account : accounts) {
      var _ = account.extendTrail(Trails.Kind.OUTCOMES, placeOf(page));
    }
    accounts.clear();
    return tape.append(record);
  }

  private void writeLinks(long page, ByteWriter out) {
    int written = 0;
    for (Account account : accounts) {
      int back = pagesBack(page, account.trailEnd(Trails.Kind.OUTCOMES));
      if (back != 0 && back != written) {
        Compact.writeNumber(back, out);
        written = back;
      }
    }
  }

  FinishedListing list(FinishedListing.Query query, List<ClientId> clients) {
    return new FinishedListing(
        query,
        tape.freeze(),
        tape.start(),
        Math.min(begunAt, tape.end()),
        book.frozenTrails(),
        clients);
  }

  Section section() {
    return Section.flat(
        "outcome-trails", out -> out.writeLong(begunAt), in -> begunAt = in.readLong());
  }
}
