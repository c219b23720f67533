package org.tidewater.ledger.posting;

import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Tape;

/** A journal with a sound chain and whatever lines a test gives it. */
public final class WrittenJournal {
  private final Tape tape = new Tape(Series.POSTINGS, new HeapShelf(), 512);
  private final Book book = new Book(Salt.NONE, (_, _) -> {}, (_, _, _, _, _) -> {});
  private final LineWriter writer = new LineWriter(book, tape, true);

  public void add(JournalLine... lines) {
    for (JournalLine line : lines) {
      switch (line) {
        case JournalLine.Posting p ->
            writer.post(
                p.timeMillis(),
                account(p.account()),
                p.asset(),
                p.amount(),
                p.balance(),
                p.cause());
        case JournalLine.CheckpointBegun _ -> writer.beginCheckpoint();
        case JournalLine.Carried c -> writer.carry(account(c.account()), c.asset(), c.balance());
        case JournalLine.Acted acted -> writer.record(acted.timeMillis(), acted.action());
        case JournalLine.CarriedThrough through -> writer.carriedThrough(through.account());
        case JournalLine.CheckpointEnded _ -> writer.endCheckpoint();
      }
    }
  }

  private Account account(AccountPath path) {
    book.open(path, Integer.MAX_VALUE);
    return book.get(path);
  }

  public FrozenTape freeze() {
    return tape.freeze();
  }
}
