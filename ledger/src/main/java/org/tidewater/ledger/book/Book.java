package org.tidewater.ledger.book;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A ledger's accounts, and its total in each asset, which is its omnibus at its parent. */
public final class Book {
  /** Hears of every change to a balance, just after it. */
  public interface Recorder {
    void post(Account account, Asset asset, long amount, Cause cause);
  }

  private final NavigableMap<AccountPath, Account> accounts = new TreeMap<>();

  /** The same accounts by name, since a search of the tree reads some fifty objects. */
  private final Map<String, Account> named = new LinkedHashMap<>();

  private final List<Account> byId = new ArrayList<>();
  private final Positions totals = new Positions();
  private final Groups groups = new Groups(accounts, totals);
  private final BiConsumer<Account, Asset> onFreed;
  private final Recorder recorder;

  /** {@code onFreed} hears of every rise in what an account has available. */
  public Book(BiConsumer<Account, Asset> onFreed, Recorder recorder) {
    this.recorder = recorder;
    this.onFreed = onFreed;
  }

  public int size() {
    return accounts.size();
  }

  /** Opens a client's leaf account, or says why not. */
  public @Nullable Refusal open(AccountPath path, int maxAccounts) {
    Refusal refusal = whyUnusable(path);
    if (refusal != Refusal.UNKNOWN_ACCOUNT) {
      return refusal;
    }
    AccountPath before = accounts.lowerKey(path);
    if (before != null && before.contains(path)) {
      return Refusal.UNDER_A_LEAF;
    }
    if (accounts.size() >= maxAccounts) {
      return Refusal.TOO_MANY_ACCOUNTS;
    }
    findOrAdd(path);
    return null;
  }

  public Account omnibusOf(LedgerName child) {
    return findOrAdd(AccountPath.omnibusOf(child));
  }

  private Account findOrAdd(AccountPath path) {
    Account account = named.get(path.value());
    if (account == null) {
      account = new Account(byId.size(), path);
      byId.add(account);
      accounts.put(path, account);
      named.put(path.value(), account);
      groups.attach(account);
    }
    return account;
  }

  /** Why a client cannot post to this account, or null if it can. */
  public @Nullable Refusal whyUnusable(AccountPath path) {
    if (path.isOmnibus()) {
      return Refusal.OMNIBUS_ACCOUNT;
    }
    if (named.containsKey(path.value())) {
      return null;
    }
    AccountPath next = accounts.ceilingKey(path);
    return next != null && path.contains(next) ? Refusal.NOT_A_LEAF : Refusal.UNKNOWN_ACCOUNT;
  }

  public Account account(int id) {
    return byId.get(id);
  }

  public Account get(AccountPath path) {
    return requireNonNull(named.get(path.value()), "no such account");
  }

  /** The account that follows this one in order of path, or with null the first. */
  public @Nullable Account accountAfter(@Nullable AccountPath path) {
    var next = path == null ? accounts.firstEntry() : accounts.higherEntry(path);
    return next == null ? null : next.getValue();
  }

  /** Up to {@code limit} accounts in order: within {@code top}, and past {@code after}. */
  public List<AccountPath> paths(
      @Nullable AccountPath top, @Nullable AccountPath after, int limit) {
    NavigableMap<AccountPath, Account> rest =
        after != null
            ? accounts.tailMap(after, false)
            : top != null ? accounts.tailMap(top, true) : accounts;
    List<AccountPath> paths = new ArrayList<>();
    for (AccountPath path : rest.keySet()) {
      if (paths.size() == limit || (top != null && !top.contains(path))) {
        break;
      }
      paths.add(path);
    }
    return paths;
  }

  public Stake resolve(Split split) {
    List<Stake.Share> shares = new ArrayList<>(split.allocations().size());
    for (Allocation allocation : split.allocations()) {
      shares.add(new Stake.Share(get(allocation.account()), allocation.amount().units()));
    }
    return new Stake(split.asset(), shares);
  }

  public long total(Asset asset) {
    return totals.balance(asset);
  }

  /** Gives how much of each asset is locked, in an order that differs between replicas. */
  public void forEachLockedTotal(ObjLongConsumer<Asset> action) {
    totals.forEachLocked(action);
  }

  /** Whether the total can grow by this leg. No account exceeds the total, so none overflows. */
  public boolean hasRoomFor(Leg leg) {
    return total(leg.asset()) <= Long.MAX_VALUE - leg.amount().units();
  }

  public void lock(Stake stake) {
    change(stake, 0, 1);
  }

  public void release(Stake stake) {
    change(stake, 0, -1);
  }

  public void debitLocked(Stake stake, Cause cause) {
    post(stake, -1, -1, cause);
  }

  public void debit(Stake stake, Cause cause) {
    post(stake, -1, 0, cause);
  }

  public void credit(Stake stake, Cause cause) {
    post(stake, 1, 0, cause);
  }

  private void post(Stake stake, int balanceSign, int lockedSign, Cause cause) {
    change(stake, balanceSign, lockedSign);
    for (Stake.Share share : stake.shares()) {
      recorder.post(share.account(), stake.asset(), balanceSign * share.units(), cause);
    }
  }

  private void change(Stake stake, int balanceSign, int lockedSign) {

    for (Stake.Share share : stake.shares()) {
      long units = share.units();
      share.account().positions().change(stake.asset(), balanceSign * units, lockedSign * units);
      if (balanceSign > lockedSign) {
        onFreed.accept(share.account(), stake.asset());
      }
    }
  }

  /** Counts a leg that an open instruction is to receive or pay, or with -1 stops counting it. */
  public void countDue(Stake stake, Direction direction, int sign) {
    for (Stake.Share share : stake.shares()) {
      share.account().positions().changeDue(stake.asset(), direction, share.units(), sign);
    }
  }

  Groups groups() {
    return groups;
  }

  NavigableMap<AccountPath, Account> accounts() {
    return accounts;
  }

  Positions totals() {
    return totals;
  }

  public void write(ByteWriter out) {
    out.writeInt(accounts.size());
    for (Account account : accounts.values()) {
      account.path().write(out);
      account.positions().write(out);
    }
  }

  public void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Account account = findOrAdd(AccountPath.read(in));
      for (int held = in.readCount(); held > 0; held--) {
        Asset asset = Asset.read(in);
        account.positions().change(asset, in.readLong(), in.readLong());
        account.markPosted(asset, in.readLong());
      }
    }
  }
}
