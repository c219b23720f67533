package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The accounts {@code income}, where proceeds wait to be paid out, and {@code fractions}. */
final class Till {
  private static final String GROUP = "corporate-actions";

  private final Context context;
  private final Book book;

  /** Null until the ledger has heard of an action. */
  private @Nullable AccountPath incomePath;

  private int incomeId = -1;

  /** Vouchers whose actions were paid by hand. They stay in {@code income}, and are never sold. */
  private final Map<Asset, Long> spent = new TreeMap<>();

  Till(Context context, Book book) {
    this.context = context;
    this.book = book;
  }

  /** Opens both, in the first group where no client has taken either name. */
  void open() {
    for (int tries = 1; incomePath == null; tries++) {
      AccountPath group = new AccountPath(tries == 1 ? GROUP : GROUP + "-" + tries);
      if (book.whyUnusable(group) == Refusal.UNKNOWN_ACCOUNT) {
        AccountPath income = new AccountPath(group + "/income");
        var _ = book.open(income, Integer.MAX_VALUE);
        use(income);
        var _ = book.open(fractionsPath(), Integer.MAX_VALUE);
      }
    }
  }

  private void use(AccountPath income) {
    incomePath = income;
    incomeId = book.get(income).id();
  }

  boolean isOpen() {
    return incomePath != null;
  }

  boolean isIncome(Account account) {
    return incomePath != null && account.id() == incomeId;
  }

  boolean isIncome(AccountPath account) {
    return incomePath != null && incomePath.equals(account);
  }

  AccountPath incomePath() {
    return requireNonNull(incomePath);
  }

  AccountPath fractionsPath() {
    return new AccountPath(incomePath().parent() + "/fractions");
  }

  Account income() {
    return book.account(incomeId);
  }

  long unsold(Asset voucher) {
    return Math.max(0, income().balance(voucher) - spent.getOrDefault(voucher, 0L));
  }

  /** From now on, it sells no more than so many of the vouchers that it has. */
  void sellAtMost(Asset voucher, long units) {
    if (unsold(voucher) > units) {
      spent.put(voucher, income().balance(voucher) - units);
    }
  }

  /** Vouchers stop at an institution, which pays in cash. */
  Asset paidIn(Distribution one) {
    return context.config().role() == Role.INSTITUTION ? one.terms().currency() : one.voucher();
  }

  /** The depository issues what it pays. */
  private boolean issues() {
    return context.config().role().isRoot();
  }

  /** What it has yet to pay of an action that is due. */
  long left(Distribution one) {
    long position = issues() ? one.positions().sum() : one.toldPosition;
    return Math.max(0, one.terms().proceedsOf(position) - one.paid);
  }

  /** The most that it could pay now. */
  long available(Asset asset) {
    return issues() ? Long.MAX_VALUE - book.total(asset) : income().available(asset);
  }

  /** Takes out of {@code income} what is about to be credited. */
  void takeOut(Distribution one, Asset asset, long units) {
    one.paid += units;
    if (units > 0 && !issues()) {
      book.debit(ResolvedLeg.of(income(), asset, units), causeOf(one, incomePath(), 0, 0));
    }
  }

  void credit(Account account, Asset asset, long units, Cause cause) {
    if (units > 0) {
      book.credit(ResolvedLeg.of(account, asset, units), cause);
    }
  }

  /** It names the action to whoever may see that account. */
  static Cause causeOf(
      Distribution one, AccountPath account, long parentPosition, long childPosition) {
    return new Cause(
        Cause.Kind.INCOME,
        new Cause.Origin(OwnInstructions.CLIENT, one.reference, account.depth()),
        null,
        parentPosition,
        childPosition);
  }

  void write(ByteWriter out) {
    out.writeNullable(incomePath, AccountPath::write);
    if (incomePath != null) {
      out.writeList(
          spent.entrySet(), (one, _) -> one.getKey().write(out.writeLong(one.getValue())));
    }
  }

  void restore(ByteReader in) {
    AccountPath stored = in.readNullable(AccountPath::read);
    if (stored != null) {
      use(stored);
      for (int left = in.readCount(); left > 0; left--) {
        long units = in.readLong();
        spent.put(Asset.read(in), units);
      }
    }
  }
}
