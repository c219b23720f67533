package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/** A ledger's accounts, and its total in each asset, which is its omnibus at its parent. */
public final class Book {
  /** Hears of every change to a balance, just after it. */
  public interface Recorder {
    void post(Account account, Asset asset, long amount, long balance, Cause cause);
  }

  private final Accounts accounts;
  private final Totals totals;
  private final BiConsumer<Account, Asset> onChanged;
  private final Recorder recorder;
  private HoldingLookahead lookahead;
  private @Nullable AccountPath reserved;

  /** Currencies that have run out since this replica started, so that their gauges fall to zero. */
  private final Set<Asset> spentCurrencies = new TreeSet<>();

  /** {@code onChanged} hears of every rise in what an account has available, and every debit. */
  public Book(Salt salt, BiConsumer<Account, Asset> onChanged, Recorder recorder) {
    this.accounts = Accounts.none(salt);
    this.totals = new Totals(accounts, salt);
    this.lookahead = new HoldingLookahead(accounts, totals, 0);
    this.recorder = recorder;
    this.onChanged = onChanged;
  }

  public int size() {
    return accounts.names.size();
  }

  public long heapBytes() {
    return accounts.heapBytes() + (long) Holdings.ROW_BYTES * totals.assets();
  }

  /** Opens a client's leaf account, or says why not. */
  public @Nullable Refusal open(AccountPath path, int maxAccounts) {
    if (path.isOmnibus() || path.equals(reserved)) {
      return whyUnusable(path);
    }
    // Whatever is above or under it would be its neighbour in the order.
    int place = accounts.order.startOf(path);
    int before = accounts.order.accountBefore(place);
    int after = accounts.order.accountFrom(place);
    if (after != AccountNames.NONE && accounts.names.compare(after, path) == 0) {
      return accounts.names.is(after, path) ? null : Refusal.NOT_A_LEAF;
    } else if (before != AccountNames.NONE && accounts.names.isAbove(before, path)) {
      return Refusal.UNDER_A_LEAF;
    } else if (size() >= maxAccounts) {
      return Refusal.TOO_MANY_ACCOUNTS;
    }
    var _ = insert(path, place);
    return null;
  }

  public Account omnibusOf(LedgerName child) {
    return findOrAdd(AccountPath.omnibusOf(child));
  }

  public boolean has(AccountPath path) {
    return accounts.names.find(path) != AccountNames.NONE;
  }

  /** Opens the suspense account, to which no client can post. */
  public Account reserve(AccountPath path) {
    reserved = path;
    return findOrAdd(path);
  }

  private Account findOrAdd(AccountPath path) {
    int account = accounts.names.find(path);
    return account(
        account != AccountNames.NONE ? account : insert(path, accounts.order.startOf(path)));
  }

  private int insert(AccountPath path, int place) {
    int before = accounts.order.accountBefore(place);
    int after = accounts.order.accountFrom(place);
    int account = accounts.add(path);
    accounts.names.index.add(accounts.names.digestOf(path), account);
    accounts.order.insert(place, account);
    totals.opened(account, path, before, after);
    return account;
  }

  /** Why a client cannot post to this account, or null if it can. */
  public @Nullable Refusal whyUnusable(AccountPath path) {
    if (path.isOmnibus()) {
      return Refusal.OMNIBUS_ACCOUNT;
    }
    if (path.equals(reserved)) {
      return Refusal.SUSPENSE_ACCOUNT;
    }
    if (accounts.names.find(path) != AccountNames.NONE) {
      return null;
    }
    return accounts.order.hasAnyWithin(path) ? Refusal.NOT_A_LEAF : Refusal.UNKNOWN_ACCOUNT;
  }

  public Account account(int id) {
    return new Account(accounts, id);
  }

  public Account get(AccountPath path) {
    int account = accounts.names.find(path);
    Invariant.check(account != AccountNames.NONE, "no such account");
    return account(account);
  }

  public HoldingLookahead lookahead(int mostHoldings) {
    if (lookahead.most() < mostHoldings) {
      lookahead = new HoldingLookahead(accounts, totals, mostHoldings);
    }
    return lookahead;
  }

  /** The account that follows this one in order of path, or with null the first. */
  public @Nullable Account accountAfter(@Nullable AccountPath path) {
    int place = accounts.order.after(path);
    return place == accounts.order.end() ? null : account(accounts.order.accountAt(place));
  }

  /** Up to {@code limit} accounts in order: within {@code top}, and past {@code after}. */
  public List<AccountPath> paths(
      @Nullable AccountPath top, @Nullable AccountPath after, int limit) {
    PathOrder order = accounts.order;
    return order
        .accounts(Math.max(order.startOf(top), order.after(after)), order.endOf(top))
        .limit(limit)
        .mapToObj(accounts.names::path)
        .toList();
  }

  public ResolvedLeg resolve(Split split) {
    List<Allocation> allocations = split.allocations();
    ResolvedLeg[] others = null;
    if (allocations.size() > 1) {
      others = new ResolvedLeg[allocations.size() - 1];
      Arrays.setAll(others, share -> resolve(split.asset(), allocations.get(share + 1), null));
    }
    return resolve(split.asset(), allocations.getFirst(), others);
  }

  private ResolvedLeg resolve(Asset asset, Allocation share, ResolvedLeg @Nullable [] others) {
    return new ResolvedLeg(asset, get(share.account()), share.amount().units(), others);
  }

  public long total(Asset asset) {
    return totals.balance(asset);
  }

  /** What no lock holds of that. */
  public long unlockedTotal(Asset asset) {
    return total(asset) - accounts.figures.second(totals.whole(), Figure.HELD.of(asset));
  }

  /** Gives how much is locked of each asset that the ledger holds, or currency that it did. */
  public void forEachLockedTotal(ObjLongConsumer<Asset> action) {
    spentCurrencies.stream()
        .filter(spent -> total(spent) == 0)
        .forEach(spent -> action.accept(spent, 0));
    long[] whole = totals.sum(null);
    for (long asset : Figures.assets(whole, Figure.HELD::matches)) {
      action.accept(new Asset(asset), accounts.figures.second(whole, Figure.HELD.of(asset)));
    }
  }

  /** Whether the total can grow by this leg. No account exceeds the total, so none overflows. */
  public boolean hasRoomFor(Leg leg) {
    return total(leg.asset()) <= Long.MAX_VALUE - leg.amount().units();
  }

  public void lock(ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      var _ = change(stake.account(share), stake.asset(), 0, stake.units(share));
    }
  }

  public void release(ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      var _ = change(stake.account(share), stake.asset(), 0, -stake.units(share));
      onChanged.accept(stake.account(share), stake.asset());
    }
  }

  /** Books a leg that has settled: a debit of what it had locked, or a credit. */
  public void settle(ResolvedLeg stake, Direction direction, Cause cause) {
    for (int share = 0; share < stake.shares(); share++) {
      var _ = settle(stake.account(share), stake.asset(), stake.units(share), direction, cause);
    }
  }

  /** The same for one account. Returns its balance. */
  public long settle(Account account, Asset asset, long units, Direction direction, Cause cause) {
    long amount = direction == Direction.OUT ? -units : units;
    return post(account, asset, amount, Math.min(amount, 0), cause);
  }

  /**
   * How often any account has been looked at here. It measures work, and is no part of the state.
   */
  public long visits() {
    return accounts.visits;
  }

  public void debit(ResolvedLeg stake, Cause cause) {
    post(stake, -1, cause);
  }

  public void credit(ResolvedLeg stake, Cause cause) {
    post(stake, 1, cause);
  }

  private void post(ResolvedLeg stake, int sign, Cause cause) {
    for (int share = 0; share < stake.shares(); share++) {
      var _ = post(stake.account(share), stake.asset(), sign * stake.units(share), 0, cause);
    }
  }

  private long post(Account account, Asset asset, long amount, long lockedBy, Cause cause) {
    long balance = change(account, asset, amount, lockedBy);
    if (balance == 0 && asset.tree() == Tree.CASH && total(asset) == 0) {
      spentCurrencies.add(asset);
    }
    onChanged.accept(account, asset);
    recorder.post(account, asset, amount, balance, cause);
    return balance;
  }

  /** Returns the balance. */
  private long change(Account account, Asset asset, long balanceBy, long lockedBy) {
    int id = account.id();
    long key = Figure.HELD.of(asset);
    long balance = accounts.holdings.adjust(id, key, balanceBy, lockedBy);
    if (balance == Figures.UNUSUAL) {
      change(id, key, balanceBy, lockedBy);
      return accounts.holdings.first(id, key);
    }
    totals.changed(id, key, balanceBy, lockedBy, 0);
    return balance;
  }

  /** Counts a leg that an open instruction is to receive or pay, or with -1 stops counting it. */
  public void countDue(ResolvedLeg stake, Direction direction, int sign) {
    long key = (direction == Direction.IN ? Figure.EXPECTED : Figure.PROMISED).of(stake.asset());
    for (int share = 0; share < stake.shares(); share++) {
      long high = stake.units(share) >>> Integer.SIZE;
      long low = Integer.toUnsignedLong((int) stake.units(share));
      change(stake.account(share).id(), key, sign * high, sign * low);
    }
  }

  private void change(int account, long key, long firstBy, long secondBy) {
    int rowsBy = accounts.holdings.change(account, key, firstBy, secondBy);
    totals.changed(account, key, firstBy, secondBy, rowsBy);
    if (rowsBy != 0) {
      totals.resized(account, rowsBy);
    }
  }

  /** For reading a page at once. */
  public BalanceSheet sheet(BalanceQuery query) {
    return new BalanceSheet(accounts, totals::sum, query);
  }

  /** For reading on any thread, later. */
  public BalanceSheet frozenSheet(BalanceQuery query) {
    Accounts frozen = frozenAccounts();
    return new BalanceSheet(frozen, frozen::sum, query);
  }

  /** For use before the book next changes. */
  public FreeBalances freeBalances() {
    return new FreeBalances(accounts);
  }

  /** For use on any one thread, later. */
  public FreeBalances frozenFreeBalances() {
    return new FreeBalances(frozenAccounts());
  }

  /** The accounts as they are now, for any thread to read. It costs a few bytes for every 64. */
  public Accounts frozenAccounts() {
    return accounts.freeze();
  }

  /** The settled sums of an account or a group, or with null of all, for any thread to read. */
  public Supplier<SortedMap<Asset, Long>> frozenBalances(@Nullable AccountPath top) {
    long[] sum = totals.sum(top).clone();
    return () -> {
      SortedMap<Asset, Long> balances = new TreeMap<>();
      for (long asset : Figures.assets(sum, Figure.HELD::matches)) {
        balances.put(new Asset(asset), accounts.figures.first(sum, Figure.HELD.of(asset)));
      }
      return balances;
    };
  }

  public LaterTrails laterTrails(Salt salt) {
    return new LaterTrails(accounts, salt);
  }

  /** As they are now, for any thread to read. */
  public Trails frozenTrails() {
    return accounts.freezeTrails();
  }

  public List<Section> sections() {
    return List.of(
        new Section("book", this::freeze, this::restore),
        new Section("trails", () -> frozenTrails()::write, accounts.trails::restore));
  }

  Frozen freeze() {
    Accounts frozen = frozenAccounts();
    return out -> BookCodec.write(frozen, out);
  }

  void restore(ByteReader in) {
    accounts.order.refill(new BookLoader(in, accounts, totals));
    totals.weighAll();
  }
}
