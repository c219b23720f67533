package org.tidewater.ledger.corporate;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Finds the short instructions that a payout has funded. The pass reaches an account later in a
 * larger ledger, so their pauses must count from when the cash came, and not from their credit.
 */
final class LatePauses {
  private final Context context;
  private final Book book;
  private final Register register;
  private final Payout payout;
  private final Till till;

  /** The actions whose cash has come within {@link RecordDates#PASS_MILLIS}. */
  private final NavigableSet<ActionId> lately = new TreeSet<>();

  LatePauses(Context context, Book book, Register register, Payout payout, Till till) {
    this.context = context;
    this.book = book;
    this.register = register;
    this.payout = payout;
    this.till = till;
  }

  void follow(List<Distribution> funded) {
    funded.forEach(one -> lately.add(one.id()));
  }

  boolean hasAny() {
    return !lately.isEmpty();
  }

  /** See {@link RecordDates#payoutThatFunded}. */
  long payoutThatFunded(AccountPath account, Asset asset, long sinceMillis, long spareUnits) {
    long paid = 0;
    long fundedMillis = 0;
    for (ActionId id : lately) {
      Distribution one = register.find(id);
      if (one != null
          && one.positions != null
          && (!one.hasEnded() || sinceMillis <= one.endedMillis)
          && till.paidIn(one).equals(asset)
          && payout.hasPassed(one, account)) {
        long share = one.terms().proceedsOf(one.positions().of(book.get(account)));
        paid = Collector.sum(paid, share);
        fundedMillis = share > 0 ? Math.max(fundedMillis, one.fundedMillis) : fundedMillis;
      }
    }
    return paid > spareUnits ? fundedMillis : 0;
  }

  /** Forgets those that are past. Returns when the next will be. */
  long tidy() {
    lately.removeIf(id -> endOf(id) <= context.nowMillis());
    return lately.stream().mapToLong(this::endOf).min().orElse(Timers.NEVER);
  }

  private long endOf(ActionId id) {
    Distribution one = register.find(id);
    return one == null ? 0 : one.fundedMillis + RecordDates.PASS_MILLIS;
  }

  void write(ByteWriter out) {
    out.writeList(lately, ActionId::write);
  }

  void restore(ByteReader in) {
    lately.addAll(in.readList(ActionId::read));
  }
}
