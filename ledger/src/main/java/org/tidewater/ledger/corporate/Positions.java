package org.tidewater.ledger.corporate;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Accounts;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * What each account held of one security at one record time. Nothing is copied then: a position is
 * the account's balance, until a posting from after the record time first saves it.
 */
final class Positions {
  private static final int SAVED_BYTES = 56;
  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Field ACCOUNT = LAYOUT.word();
  private static final RowLayout.Field UNITS = LAYOUT.word();

  private static final class Saved extends Row {
    Saved(Rows<Void> rows, int slot) {
      super(rows, slot);
    }
  }

  private final Book book;
  private final Asset security;
  private final Salt salt;

  /** None is removed, so they lie in the order of the log. */
  private final Rows<Void> rows = new Rows<>(LAYOUT.words());

  private final Index index = new Index();

  /** By how much the balances exceed the positions. */
  private long excess;

  private int negatives;

  Positions(Book book, Asset security, Salt salt) {
    this.book = book;
    this.security = security;
    this.salt = salt;
  }

  long of(Account account) {
    Saved saved = find(account);
    return saved == null ? account.balance(security) : saved.get(UNITS);
  }

  long sum() {
    return book.total(security) - excess;
  }

  /** A sale from before the record time can need shares that a lost move had brought. */
  boolean hasNegative() {
    return negatives > 0;
  }

  /** Follows a posting that has just left this balance. */
  void posted(Account account, long amount, long balance, boolean isAfterRecord) {
    Saved saved = find(account);
    if (isAfterRecord) {
      excess += amount;
      if (saved == null) {
        set(add(account), balance - amount);
      }
    } else if (saved != null) {
      set(saved, saved.get(UNITS) + amount);
    }
  }

  void correct(Account account, long position) {
    excess -= position - of(account);
    Saved saved = find(account);
    set(saved != null ? saved : add(account), position);
  }

  private void set(Saved saved, long units) {
    negatives += Boolean.compare(units < 0, saved.get(UNITS) < 0);
    saved.set(UNITS, units);
  }

  private Saved add(Account account) {
    Saved saved = new Saved(rows, rows.add());
    saved.set(ACCOUNT, account.id());
    index.add(salt.of(account.id(), 0), saved.slot());
    return saved;
  }

  private @Nullable Saved find(Account account) {
    int id = account.id();
    long digest = salt.of(id, 0);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      Saved saved = new Saved(rows, index.slot(at));
      if (saved.get(ACCOUNT) == id) {
        return saved;
      }
    }
    return null;
  }

  int savedCount() {
    return rows.size();
  }

  /** The account of the position that was saved after so many others. */
  int savedAccount(int earlier) {
    return (int) new Saved(rows, earlier).get(ACCOUNT);
  }

  long heapBytes() {
    return (long) SAVED_BYTES * rows.size();
  }

  Frozen freeze(Accounts names) {
    Rows<Void> frozen = rows.freeze();
    long frozenExcess = excess;
    return out -> {
      out.writeLong(frozenExcess).writeInt(frozen.size());
      frozen
          .slots()
          .mapToObj(slot -> new Saved(frozen, slot))
          .forEach(
              saved -> names.path((int) saved.get(ACCOUNT)).write(out.writeLong(saved.get(UNITS))));
    };
  }

  void restore(ByteReader in) {
    excess = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      long units = in.readLong();
      set(add(book.get(AccountPath.read(in))), units);
    }
  }
}
