package org.tidewater.ledger.suspense;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Allocations.Allocated;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The settlements whose instructions a rebuilt ledger has lost. A credit waits in an account of its
 * own. No account goes below zero, so a debit waits off the books, and meanwhile the ledger's own
 * accounts can neither be read nor locked in that asset.
 */
public final class Suspense {

  private final Context context;
  private final Book book;
  private final NavigableMap<HashLock, List<SuspenseEntry>> entries = new TreeMap<>();

  private final Set<HashLock> toPark = new TreeSet<>();

  /** The debits that wait for a credit to each account. */
  private final Map<Pocket, NavigableSet<HashLock>> waiting = new TreeMap<>();

  private final Allocations allocated = new Allocations();
  private final MarkIndex marks;

  /** How many debits each child has been handed and has yet to echo. */
  private final Map<Pocket, Integer> unechoed = new TreeMap<>();

  private final Lookalikes unclaimed = new Lookalikes();

  /** How many credits of each asset there are. */
  private final Map<Asset, Integer> credits = new TreeMap<>();

  private @Nullable AccountPath account;
  private final CheckedNumber size = new CheckedNumber();
  private Consumer<Settlement> onRemoval = _ -> {};
  private Consumer<HashLock> onArrival = _ -> {};

  public Suspense(Context context, Book book) {
    this.context = context;
    this.book = book;
    this.marks = new MarkIndex(context);
  }

  /** It hears of each entry that goes, or is about to be replaced. */
  public void whenOneGoes(Consumer<Settlement> listener) {
    onRemoval = listener;
  }

  /** It hears the hash of each entry that has just been added. */
  public void whenOneComes(Consumer<HashLock> listener) {
    onArrival = listener;
  }

  public int size() {
    return size.asInt();
  }

  public boolean wasEverUsed() {
    return size.asInt() > 0 || !allocated.isEmpty();
  }

  public boolean holds(HashLock hash) {
    return entries.containsKey(hash);
  }

  /** In order of hash. */
  public Stream<SuspenseEntry> after(@Nullable HashLock hash) {
    return byHashAfter(hash).flatMap(List::stream);
  }

  public Stream<List<SuspenseEntry>> byHashAfter(@Nullable HashLock hash) {
    return (hash == null ? entries : entries.tailMap(hash, false))
        .values().stream().map(List::copyOf);
  }

  /** The postings that the journal will have once every debit is booked. */
  public Stream<JournalLine.Posting> unposted() {
    return after(null).filter(entry -> !entry.parked()).map(SuspenseEntry::asPosting);
  }

  /** A credit is in no account until {@link #park}. */
  public void add(SuspenseEntry entry) {
    entries.computeIfAbsent(entry.hash(), _ -> new ArrayList<>(2)).add(entry);
    count(entry, 1);
    marks.add(entry.settlement(), entry.payer());
    onArrival.accept(entry.hash());
    pocketsOf(entry)
        .forEach(pocket -> waiting.computeIfAbsent(pocket, _ -> new TreeSet<>()).add(entry.hash()));
  }

  private void remove(SuspenseEntry entry) {
    List<SuspenseEntry> same = requireNonNull(entries.get(entry.hash()));
    same.remove(entry);
    if (same.isEmpty()) {
      entries.remove(entry.hash());
    }
    count(entry, -1);
    onRemoval.accept(entry.settlement());
    if (entry.settlement().isDebit() && mayBeUnfunded(entry.settlement())) {
      context.later(() -> retry(entry.hash()));
    }
    marks.remove(entry.settlement(), entry.payer());
    legsUnder(entry.hash()).forEach(leg -> marks.add(leg, payerOf(leg)));
    for (Pocket pocket : pocketsOf(entry)) {
      NavigableSet<HashLock> hashes = waiting.get(pocket);
      boolean isShared = same.stream().anyMatch(other -> pocketsOf(other).contains(pocket));
      if (hashes != null && !isShared && hashes.remove(entry.hash()) && hashes.isEmpty()) {
        waiting.remove(pocket);
      }
    }
  }

  private boolean isToBeParked(SuspenseEntry entry) {
    return !entry.settlement().isDebit() && !entry.parked() && withheldFrom(entry) == null;
  }

  /** A rebuilt depository believes a payment in vouchers before it has credited the payer again. */
  public boolean mayBeUnfunded(Settlement leg) {
    return context.config().role().isRoot() && Vouchers.isOne(leg.leg().asset());
  }

  /** So no child gets such a credit ahead of its debit, or two could make vouchers from nothing. */
  public boolean awaitsItsDebit(Settlement credit) {
    return !credit.isDebit()
        && mayBeUnfunded(credit)
        && under(credit.attempt().hash()).stream()
            .anyMatch(one -> one.settlement().equals(credit.opposite()));
  }

  private boolean isHeldBack(SuspenseEntry entry) {
    return withheldFrom(entry) != null && awaitsItsDebit(entry.settlement());
  }

  /** The child whose credit this is, if it is one of those. */
  private @Nullable LedgerName withheldFrom(SuspenseEntry entry) {
    SuspenseEntry.Owner owner = entry.owner();
    if (owner == null || entry.settlement().isDebit() || !mayBeUnfunded(entry.settlement())) {
      return null;
    }
    AccountPath account = owner.split().allocations().getFirst().account();
    return account.isOmnibus() ? account.child() : null;
  }

  private void count(SuspenseEntry entry, int sign) {
    if (under(entry.hash()).stream().anyMatch(this::isToBeParked)) {
      toPark.add(entry.hash());
    } else {
      toPark.remove(entry.hash());
    }
    size.add(sign);
    if (!isClaimed(entry)) {
      unclaimed.count(entry.settlement(), sign);
    }

    Leg leg = entry.settlement().leg();
    LedgerName child = withheldFrom(entry);
    if (child != null) {
      context.aftermath().addWithheld(child, leg.asset(), sign * leg.amount().units());
    }
    if (entry.settlement().isDebit()) {
      boolean isChilds = pocketsOf(entry).stream().anyMatch(one -> one.account().isOmnibus());
      context.aftermath().addUnbooked(leg.asset(), sign * leg.amount().units(), isChilds);
    } else if (credits.merge(leg.asset(), sign, Integer::sum) == 0) {
      credits.remove(leg.asset());
    }
  }

  public boolean hasCredit(Predicate<Asset> wanted) {
    return credits.keySet().stream().anyMatch(wanted);
  }

  public boolean isItsAccount(AccountPath path) {
    return path.equals(account);
  }

  private static List<Pocket> pocketsOf(SuspenseEntry entry) {
    SuspenseEntry.Owner owner = entry.owner();
    return owner == null
        ? List.of()
        : owner.split().allocations().stream()
            .map(share -> new Pocket(share.account(), owner.split().asset()))
            .toList();
  }

  private List<SuspenseEntry> under(HashLock hash) {
    return List.copyOf(entries.getOrDefault(hash, List.of()));
  }

  /** Posts each credit that nobody has claimed to the suspense account. */
  public void park() {
    List.copyOf(toPark).forEach(this::park);
  }

  public void park(HashLock hash) {
    for (SuspenseEntry entry : under(hash)) {
      Settlement credit = entry.settlement();
      if (isToBeParked(entry) && book.hasRoomFor(credit.leg())) {
        remove(entry);
        book.credit(inSuspense(credit), entry.posting().causeOf(credit, null));
        add(
            new SuspenseEntry(
                credit,
                SuspenseEntry.Placing.inside(credit, entry.posting().receipt().scope()),
                true,
                null,
                entry.isOffset()));
      }
    }
  }

  /** Cancels a parked leg against the offset that was made for want of it. */
  public void net(Settlement leg) {
    SuspenseEntry own = find(leg.attempt().hash(), leg.direction(), leg.leg());
    SuspenseEntry offset = find(leg.attempt().hash(), leg.opposite().direction(), leg.leg());
    if (own != null && offset != null && offset.isOffset() && (own.parked() || offset.parked())) {
      SuspenseEntry debit = leg.isDebit() ? own : offset;
      remove(own);
      remove(offset);
      book.debit(inSuspense(leg), debit.posting().causeOf(debit.settlement(), null));
    }
  }

  private ResolvedLeg inSuspense(Settlement credit) {
    for (int tries = 1; account == null; tries++) {
      AccountPath name = new AccountPath(tries == 1 ? "suspense" : "suspense-" + tries);
      account = book.whyUnusable(name) == Refusal.UNKNOWN_ACCOUNT ? name : null;
    }
    return ResolvedLeg.of(book.reserve(account), credit.leg());
  }

  /** The leg that has settled under this hash, and has no instruction. */
  public @Nullable SuspenseEntry find(HashLock hash, Direction direction, Leg leg) {
    for (SuspenseEntry entry : under(hash)) {
      if (entry.settlement().direction() == direction
          && entry.settlement().leg().equals(leg)
          && !isClaimed(entry)) {
        return entry;
      }
    }
    return null;
  }

  private static boolean isClaimed(SuspenseEntry entry) {
    return entry.posting().childPosition() != 0
        || (entry.owner() != null && entry.owner().origin() != null);
  }

  /**
   * Whether an operator has booked a settlement with this hash, so that no instruction may repeat
   * it.
   */
  public boolean wasAllocated(HashLock hash) {
    return !allocated.under(hash).isEmpty();
  }

  /** The account to which an operator has booked this leg, or null. */
  public @Nullable AccountPath allocatedTo(Settlement leg) {
    Allocated said = allocated.of(leg);
    return said == null ? null : said.account();
  }

  /**
   * The {@link HolderCode} of the instruction that locked this leg, or {@link HolderCode#OWN} if no
   * neighbour has kept it.
   */
  public int payerOf(Settlement leg) {
    SuspenseEntry entry = find(leg.attempt().hash(), leg.direction(), leg.leg());
    Allocated said = allocated.of(leg);
    return entry != null ? entry.payer() : said != null ? said.payer() : HolderCode.OWN;
  }

  /** Whether some trade that nobody has claimed or allocated moved these securities, or a part. */
  public boolean hasUnclaimedTrade(Direction direction, Leg securities) {
    return unclaimed.has(direction, securities);
  }

  /** Those under this hash that no instruction has booked, whether or not an operator has. */
  public List<Settlement> legsUnder(HashLock hash) {
    return Stream.concat(
            under(hash).stream().filter(entry -> !isClaimed(entry)).map(SuspenseEntry::settlement),
            allocated.under(hash).stream()
                .filter(said -> !said.account().isOmnibus())
                .map(Allocated::leg))
        .toList();
  }

  public MarkIndex marks() {
    return marks;
  }

  /** Books it, now or when those accounts can pay. */
  public void give(SuspenseEntry entry, SuspenseEntry.Owner owner) {
    remove(entry);
    SuspenseEntry owned = entry.ownedBy(owner);
    if (isHeldBack(owned)) {
      unpark(entry);
      add(new SuspenseEntry(entry.settlement(), entry.posting(), false, owner, entry.isOffset()));
    } else if (!tryToBook(entry, owner)) {
      add(owned);
    }
  }

  private boolean tryToBook(SuspenseEntry entry, SuspenseEntry.Owner owner) {
    Settlement settlement = entry.settlement();
    ResolvedLeg stake = book.resolve(owner.split());
    unpark(entry);
    return tryToPost(book, settlement, stake, entry.posting().causeOf(settlement, owner.origin()));
  }

  private void unpark(SuspenseEntry entry) {
    Settlement credit = entry.settlement();
    if (entry.parked()) {
      book.debit(inSuspense(credit), SuspenseEntry.Placing.inside(credit).causeOf(credit, null));
    }
  }

  /** False if the accounts cannot pay it, or the total has no room for it. */
  public static boolean canPost(Book book, Settlement settlement, ResolvedLeg stake) {
    return settlement.isDebit() ? stake.isFunded() : book.hasRoomFor(settlement.leg());
  }

  public static boolean tryToPost(
      Book book, Settlement settlement, ResolvedLeg stake, Cause cause) {
    if (!canPost(book, settlement, stake)) {
      return false;
    }
    if (settlement.isDebit()) {
      book.debit(stake, cause);
    } else {
      book.credit(stake, cause);
    }
    return true;
  }

  /** An account may have more to pay with. */
  public void changed(Account changed, Asset asset) {
    if (waiting.isEmpty()) {
      return;
    }
    Pocket pocket = new Pocket(changed.path(), asset);
    if (waiting.containsKey(pocket)) {
      context.later(() -> retry(pocket));
    }
  }

  private void retry(Pocket pocket) {
    List.copyOf(waiting.getOrDefault(pocket, Collections.emptyNavigableSet())).forEach(this::retry);
  }

  private void retry(HashLock hash) {
    for (SuspenseEntry entry : under(hash)) {
      if (entry.owner() != null && !isHeldBack(entry) && tryToBook(entry, entry.owner())) {
        remove(entry);
      }
    }
  }

  /**
   * A child that answered late has shown that a leg which came here is its own.
   *
   * @return whether nothing had been posted for it
   */
  public boolean takeBack(Settlement settlement, @Nullable Scope scope) {
    SuspenseEntry entry =
        find(settlement.attempt().hash(), settlement.direction(), settlement.leg());
    SuspenseEntry.Placing inside = SuspenseEntry.Placing.inside(settlement, scope);
    if (entry == null) {
      add(new SuspenseEntry(settlement.opposite(), inside, false, null, true));
      return false;
    }
    remove(entry);
    if (entry.parked()) {
      book.debit(inSuspense(settlement), inside.causeOf(settlement, null));
    }
    return !entry.parked();
  }

  /** {@code child} is the link to the ledger whose omnibus the account is, if it is one. */
  public Result allocate(Clearing.Allocate request, @Nullable Link child) {
    Refusal unusable = child == null ? book.whyUnusable(request.account()) : null;
    if (unusable != null) {
      return new Result.Refused(unusable, Field.ACCOUNT);
    }
    List<SuspenseEntry> named =
        under(request.hash()).stream()
            .filter(entry -> request.names(entry.settlement()))
            .filter(
                entry -> child == null ? entry.posting().childPosition() == 0 : !isClaimed(entry))
            .toList();
    List<Settlement> legs = named.stream().map(SuspenseEntry::settlement).toList();
    if (legs.stream().map(Settlement::opposite).anyMatch(legs::contains)) {
      return new Result.Refused(Refusal.BOTH_SIDES, Field.SIDE);
    }
    if (legs.stream().anyMatch(leg -> leg.isDebit() && !canPay(request.account(), leg.leg()))) {
      return new Result.Refused(Refusal.INSUFFICIENT_BALANCE, Field.ACCOUNT);
    }
    for (SuspenseEntry entry : named) {
      Leg leg = entry.settlement().leg();
      Split split = Split.of(leg.asset(), leg.amount(), request.account());
      give(
          child == null ? entry : handDown(entry, child),
          new SuspenseEntry.Owner(split, entry.hiddenOrigin()));
      remember(
          new Allocated(entry.settlement(), request.account(), context.nowMillis(), entry.payer()));
    }
    boolean done =
        allocated.under(request.hash()).stream()
            .anyMatch(
                said -> request.names(said.leg()) && said.account().equals(request.account()));
    return done ? Result.DONE : new Result.Refused(Refusal.NOT_IN_SUSPENSE, Field.HASH);
  }

  private boolean canPay(AccountPath payer, Leg leg) {
    return book.resolve(Split.of(leg.asset(), leg.amount(), payer)).isFunded();
  }

  private void remember(Allocated word) {
    allocated.add(word);
    marks.add(word.leg(), word.payer());
  }

  /** Books a leg to the omnibus of a child that has sought it, and tells that child. */
  public void handTo(Link child, SuspenseEntry entry) {
    Leg leg = entry.settlement().leg();
    Split omnibus = Split.of(leg.asset(), leg.amount(), AccountPath.omnibusOf(child.neighbour()));
    give(handDown(entry, child), new SuspenseEntry.Owner(omnibus, null));
  }

  /** Whether a lock that comes from this child now may have been made before it knew of a debit. */
  public boolean awaitsEcho(LedgerName child, Asset asset) {
    return !unechoed.isEmpty() && unechoed.containsKey(omnibus(child, asset));
  }

  /** False unless it was awaited. */
  public boolean takeEcho(LedgerName child, Asset asset) {
    boolean awaited = awaitsEcho(child, asset);
    if (awaited) {
      unechoed.computeIfPresent(omnibus(child, asset), (_, count) -> count == 1 ? null : count - 1);
    }
    return awaited;
  }

  /** A cut has dropped them. */
  public void forgetEchoes(LedgerName child) {
    unechoed.keySet().removeIf(pocket -> pocket.account().child().equals(child));
  }

  private static Pocket omnibus(LedgerName child, Asset asset) {
    return new Pocket(AccountPath.omnibusOf(child), asset);
  }

  private SuspenseEntry handDown(SuspenseEntry entry, Link child) {
    Settlement one = entry.settlement();
    if (one.isDebit()) {
      unechoed.merge(omnibus(child.neighbour(), one.leg().asset()), 1, Integer::sum);
    }
    child.send(
        one.restated(
            entry.posting().receipt().scope(),
            sealOf(entry, child),
            context.levels().with(child.neighbour())));
    book.omnibusOf(child.neighbour()).markPosted(one.leg().asset(), child.sent());
    var placing =
        new SuspenseEntry.Placing(
            entry.posting().parentPosition(), child.sent(), entry.posting().receipt());
    SuspenseEntry told = new SuspenseEntry(one, placing, entry.parked(), null);
    remove(entry);
    add(told);
    return told;
  }

  /** By it these books believe that child, should they go back to before now. */
  private Seal sealOf(SuspenseEntry entry, Link child) {
    Role role = context.config().role();
    Scope scope = entry.posting().receipt().scope();
    // An institution that has forgotten who decided it has nothing to swear to.
    if (role.isHub() || (!role.isRoot() && scope == null)) {
      return Seal.NONE;
    }
    Settlement one = entry.settlement();
    var subject =
        new Seals.Subject(
            HolderCode.of(child.neighbour()),
            child.sent() + 1,
            one.attempt(),
            one.kind(),
            one.direction(),
            one.leg());
    boolean isFromAbove = scope != null && scope.stepsUp() != 0;
    return context.seals().seal(subject, isFromAbove ? HolderCode.ABOVE : HolderCode.UNKNOWN);
  }

  public Section section() {
    return new Section("suspense", this::freeze, this::restore);
  }

  private Frozen freeze() {
    List<SuspenseEntry> all = after(null).toList();
    return Frozen.inOrder(
        Frozen.copyOf(this::writeAllocated),
        out -> out.writeList(all, SuspenseEntry::write),
        Frozen.copyOf(allocated::writePayers));
  }

  private void writeAllocated(ByteWriter out) {
    out.writeInt(unechoed.size());
    unechoed.forEach((pocket, count) -> {
      pocket.write(out);
      out.writeInt(count);
    });
    out.writeNullable(account, AccountPath::write);
    allocated.write(out);
  }

  private void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      unechoed.put(Pocket.read(in), in.readInt());
    }
    account = in.readNullable(AccountPath::read);
    if (account != null) {
      var _ = book.reserve(account);
    }
    List<Allocated> said = Allocations.read(in);
    in.readList(SuspenseEntry::read).forEach(this::add);
    said.forEach(one -> remember(Allocations.withPayer(one, in)));
  }
}
