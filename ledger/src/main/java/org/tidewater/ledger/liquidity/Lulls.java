package org.tidewater.ledger.liquidity;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Bids and transfers lock with no sign of their counterparties, and enough of them keep a part of
 * an account locked for ever. So one that is covered and overdue calls a lull, in which no such
 * lock starts in its way. A lull gives it no funds: {@link Liens} still say whose they are.
 */
final class Lulls {
  /** Payers have as long again to themselves, unless the next caller outranks the last. */
  private static final long MARGINS_APART = 2 * BlindLocks.MARGINS_OF_A_LULL;

  /** A buyer can ask first, so bids stay off until every payer has had a retry. */
  private static final long MARGINS_WITHOUT_BIDS = 20;

  private record Lull(Account account, Asset asset, Waiter caller, long sinceMillis) {
    boolean isInTheWay(Waiter other) {
      return other.number() != caller.number()
          && other.need() > account.available(asset) - caller.need();
    }

    void write(ByteWriter out) {
      account.path().write(out);
      asset.write(out);
      caller.write(out);
      out.writeLong(sinceMillis);
    }
  }

  private final Context context;
  private final Instructions instructions;

  /** The last on each account and asset. */
  private final PairMap<Lull> byAccount;

  private final SequencedSet<Lull> oldestFirst = new LinkedHashSet<>();

  Lulls(Context context, Instructions instructions) {
    this.context = context;
    this.instructions = instructions;
    this.byAccount = new PairMap<>(context.salt());
  }

  /** Does nothing if it is too soon after the last. */
  void call(Waiter caller, Account account, Asset asset) {
    Lull last = find(account, asset);
    if (last == null
        || !isWithin(last, MARGINS_APART)
        || (!isOn(last) && caller.priority() > last.caller().priority())) {
      if (last != null) {
        forget(last);
      }
      add(new Lull(account, asset, caller, context.nowMillis()));
    }
  }

  boolean isFor(Waiter waiter, Account account, Asset asset) {
    Lull lull = find(account, asset);
    return lull != null && lull.caller().number() == waiter.number() && isOn(lull);
  }

  boolean stopsBid(Waiter buyer, Account account, Asset asset) {
    Lull lull = find(account, asset);
    return lull != null && isWithin(lull, MARGINS_WITHOUT_BIDS) && lull.isInTheWay(buyer);
  }

  /** The caller for whom a payer would have to wait, if any. */
  @Nullable Waiter aheadOf(Waiter payer, Account account, Asset asset) {
    Lull lull = find(account, asset);
    return lull != null && isOn(lull) && lull.isInTheWay(payer) ? lull.caller() : null;
  }

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  /** One that is over binds nobody, so it needs no timer of its own. */
  void forgetOld() {
    while (!isEmpty() && !isWithin(oldestFirst.getFirst(), MARGINS_WITHOUT_BIDS)) {
      forget(oldestFirst.getFirst());
    }
  }

  private boolean isOn(Lull lull) {
    return isWithin(lull, BlindLocks.MARGINS_OF_A_LULL)
        && instructions.hasYetToLock(lull.caller().number(), lull.sinceMillis());
  }

  private boolean isWithin(Lull lull, long margins) {
    return context.nowMillis() < lull.sinceMillis() + margins * context.ladder().hopMillis();
  }

  private @Nullable Lull find(Account account, Asset asset) {
    return byAccount.get(account.id(), asset.packed());
  }

  private void add(Lull lull) {
    byAccount.add(lull.account().id(), lull.asset().packed(), lull);
    oldestFirst.add(lull);
  }

  private void forget(Lull lull) {
    byAccount.remove(lull.account().id(), lull.asset().packed());
    oldestFirst.remove(lull);
  }

  void write(ByteWriter out) {
    out.writeList(oldestFirst, Lull::write);
  }

  void restore(ByteReader in, Book book) {
    for (int left = in.readCount(); left > 0; left--) {
      add(new Lull(book.get(AccountPath.read(in)), Asset.read(in), Waiter.read(in), in.readLong()));
    }
  }
}
