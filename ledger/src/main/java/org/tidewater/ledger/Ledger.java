package org.tidewater.ledger;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.audit.Export;
import org.tidewater.ledger.book.BalanceSheet;
import org.tidewater.ledger.book.Shortfalls;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Premises;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.context.Levels;
import org.tidewater.ledger.context.TotalsRule;
import org.tidewater.ledger.corporate.ActionReader;
import org.tidewater.ledger.corporate.MarketClaims;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.liquidity.PausePolicies;
import org.tidewater.ledger.liquidity.Pauses;
import org.tidewater.ledger.listing.LockLister;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.oversight.Proposals;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.partial.PartialPolicies;
import org.tidewater.ledger.posting.AccountHistory;
import org.tidewater.ledger.posting.LostSpans;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Change;
import org.tidewater.ledger.view.Directory;
import org.tidewater.ledger.view.Events;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.Loss;
import org.tidewater.ledger.view.Notices;
import org.tidewater.ledger.view.OldInstructions;
import org.tidewater.ledger.view.OldPostings;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;

/**
 * One ledger's whole state. The same commands at the same logged times give the same state, byte
 * for byte. Only {@link #apply} changes it.
 *
 * <p>To follow a trade, read {@link Applier}, {@code lifecycle.Phases} and {@code
 * attempt.Attempts}, then {@code relay.Relay}, then the two venues in {@code match}.
 */
public final class Ledger implements StateMachine {
  private final Parts parts;
  private final Applier applier;

  /** A ledger with no disk, whose history stays on the heap, and no secret salt. */
  public Ledger(LedgerConfig config) {
    this(config, new HeapShelf(), Salt.NONE);
  }

  public Ledger(LedgerConfig config, Shelf shelf, Salt salt) {
    parts = new Parts(config, shelf, salt);
    applier = new Applier(parts);
  }

  @Override
  public long usedBytes() {
    return parts.usedBytes();
  }

  @Override
  public long work() {
    return parts.book.visits();
  }

  @Override
  public long inputsApplied() {
    return applier.inputsApplied();
  }

  @Override
  public long mostWorkOfAnEntry() {
    return applier.mostVisits();
  }

  @Override
  public Scales scales() {
    return new Scales(parts);
  }

  @Override
  public Preparation preparation() {
    return new Preparation(parts);
  }

  @Override
  public Result apply(long timeMillis, Command command) {
    return applyAll(timeMillis, List.of(command)).getFirst();
  }

  @Override
  public List<Result> applyAll(long timeMillis, List<Command> commands) {
    return applier.applyAll(timeMillis, commands);
  }

  @Override
  public boolean listensTo(Link link) {
    return link.backlog() <= 2L * parts.context.limits().unacknowledged()
        || config().trusts(link.neighbour());
  }

  @Override
  public LedgerConfig config() {
    return parts.context.config();
  }

  @Override
  public Limits limits() {
    return parts.context.limits();
  }

  @Override
  public long digest() {
    return parts.digest.value() ^ parts.context.settingsDigest() ^ parts.parties.feeds().digest();
  }

  @Override
  public long nowMillis() {
    return parts.context.nowMillis();
  }

  @Override
  public long nextTimerMillis() {
    return Math.min(
        Math.min(parts.nextWorkMillis(), parts.reception.pools().nextTimerMillis()),
        Math.min(parts.archive.nextTimerMillis(), parts.journal.nextTimerMillis()));
  }

  @Override
  public List<Newcomer> joined() {
    return parts.roster.joined();
  }

  @Override
  public boolean isFrozen() {
    return parts.context.isFrozen() || !parts.recovery.isServing();
  }

  @Override
  public @Nullable Refusal whyClosed() {
    return parts.reception.whyClosed();
  }

  @Override
  public long lastRefusal(ClientId client) {
    return parts.archive.lastRefusal(client);
  }

  @Override
  public int grounds() {
    return parts.reception.grounds();
  }

  @Override
  public boolean wasTurnedAway(ClientId client, String digest, long afterRefusal) {
    return parts.reception.wasTurnedAway(client, digest, afterRefusal);
  }

  @Override
  public long stampOn(ClientId client, String digest) {
    return parts.reception.stampOn(client, digest);
  }

  @Override
  public int checksumOf(Premises premises) {
    return parts.reception.checksumOf(premises);
  }

  @Override
  public Exposure exposure(long wallMillis) {
    return parts.trees.exposure(parts.book, wallMillis);
  }

  @Override
  public long syncMillis() {
    return parts.lag.syncs().millis();
  }

  @Override
  public long wideningMillis() {
    return parts.context.headroom().extraMillis();
  }

  @Override
  public Recovery recovery() {
    return parts.recovery;
  }

  @Override
  public Loss loss() {
    return parts.context.loss();
  }

  @Override
  public LostSpans lostSpans() {
    return parts.journal.lostSpans();
  }

  @Override
  public OldInstructions oldInstructions() {
    return parts.lostWork.count();
  }

  @Override
  public boolean mayHaveForgottenLostWork() {
    return loss().epoch() != 0 && parts.archive.mayHaveForgotten(loss().untilMillis());
  }

  @Override
  public Rebuild rebuild() {
    return parts.rebuild;
  }

  @Override
  public Closures closures() {
    return parts.context.closures();
  }

  @Override
  public TotalsRule totalsRule() {
    return parts.context.totalsRule();
  }

  @Override
  public Revision alarmRevision() {
    return parts.context.alarmRevision();
  }

  @Override
  public long upgradedMillis() {
    return parts.context.upgradedMillis();
  }

  @Override
  public long unrecordedAmendmentsMillis() {
    return parts.archive.unrecordedAmendmentsMillis();
  }

  @Override
  public int recordsOf(LedgerName child) {
    return parts.trees.recordsOf(child);
  }

  @Override
  public Links links() {
    return parts.links;
  }

  @Override
  public Levels levels() {
    return parts.context.levels();
  }

  @Override
  public Command.@Nullable Stop lastStop() {
    return parts.succession.last();
  }

  @Override
  public @Nullable LedgerName syncTarget(Tree tree, @Nullable LedgerName asker) {
    LedgerName target = parts.trees.syncTarget(tree, asker);
    target = target != null || asker != null ? target : parts.actions.syncTarget(tree);
    return target != null ? target : parts.rebuild.doubtedParent(tree, asker);
  }

  @Override
  public Balances balances(BalanceQuery query) {
    Refusal refusal = whyUnreadable(query);
    if (refusal != null) {
      return new Balances.Refused(refusal);
    }
    parts.parties.countDues();
    return marking(query)
        .apply(parts.book.sheet(query).page(positions(child -> parts.links.get(child).sent())));
  }

  @Override
  public Supplier<Balances> allBalances(BalanceQuery query) {
    Refusal refusal = whyUnreadable(query);
    if (refusal != null) {
      return () -> new Balances.Refused(refusal);
    }
    Map<LedgerName, Long> sent = new LinkedHashMap<>();
    parts.links.all().forEach(link -> sent.put(link.neighbour(), link.sent()));
    BalanceSheet.Positions positions = positions(child -> sent.getOrDefault(child, 0L));
    parts.parties.countDues();
    BalanceSheet sheet = parts.book.frozenSheet(query);
    Function<Balances, Balances> marking = marking(query);
    return () -> marking.apply(sheet.all(positions));
  }

  private Function<Balances, Balances> marking(BalanceQuery query) {
    boolean isInDoubt = query.evenInDoubt() && whyInDoubt(query) != null;
    return found ->
        isInDoubt && found instanceof Balances.Page page ? new Balances.InDoubt(page) : found;
  }

  @Override
  public @Nullable Refusal whyUnreadable(BalanceQuery query) {
    if (parts.context.isFrozen()) {
      return Refusal.FROZEN;
    }
    return query.evenInDoubt() ? null : whyInDoubt(query);
  }

  private @Nullable Refusal whyInDoubt(BalanceQuery query) {
    Refusal refusal = parts.rebuild.whyUnreadable(query.account(), query::covers);
    boolean isOfVouchers = query.asset() != null && Vouchers.isOne(query.asset());
    return (refusal == null || isOfVouchers)
            && parts.actions.mayLackVouchers(query.account(), query::covers)
        ? Refusal.PROCEEDS_TO_COME
        : refusal;
  }

  @Override
  public ActionReader corporateActions() {
    return parts.actions.reader();
  }

  @Override
  public MarketClaims marketClaims() {
    return parts.actions.claims();
  }

  private BalanceSheet.Positions positions(ToLongFunction<LedgerName> sentToChild) {
    return new BalanceSheet.Positions(parts.trees.parentPositions(), sentToChild);
  }

  @Override
  public Scan<Locks> locks(Locks.Query query, Set<Tree> inTrees) {
    return lockLister(query, inTrees).page();
  }

  @Override
  public Scan<Supplier<Locks>> allLocks(Locks.Query query, Set<Tree> inTrees) {
    return lockLister(query, inTrees).all();
  }

  private LockLister lockLister(Locks.Query query, Set<Tree> inTrees) {
    return parts.parties.locks(query, inTrees.stream().filter(config().role()::isIn).toList());
  }

  @Override
  public Scan<OpenInstructions> openInstructions(OpenInstructions.Query query, long wallMillis) {
    return parts.parties.openWork().open(query, wallMillis).map(page -> shortfalls().explain(page));
  }

  @Override
  public Supplier<OpenInstructions> allOpenInstructions(
      OpenInstructions.Query query, long wallMillis) {
    Supplier<OpenInstructions> all = parts.parties.openWork().allOpen(query, wallMillis);
    Shortfalls frozen = new Shortfalls(parts.book.frozenFreeBalances());
    return () -> frozen.explainEachInTurn(all.get());
  }

  @Override
  public Supplier<Map<ClientId, List<Instruction>>> waitingParts() {
    return parts.reception.pools().waitingParts();
  }

  @Override
  public List<Allegement> allegements(long after, int limit) {
    return parts.parties.naming().matching().allegements().page(after, limit);
  }

  @Override
  public Proposals proposals() {
    return parts.reception.proposals();
  }

  @Override
  public Rulebook rulebook() {
    return parts.context.rulebook();
  }

  @Override
  public PausePolicies pausePolicies() {
    return parts.parties.allocator().pauses().policies();
  }

  @Override
  public Pauses.WhenAllShort pausesWhenAllShort(@Nullable AccountPath account) {
    return parts.parties.allocator().pauses().whenAllShort(account);
  }

  @Override
  public PartialPolicies partialPolicies() {
    return parts.parties.partialPolicies();
  }

  @Override
  public Directory directory() {
    return parts.counterparties.directory();
  }

  /** For this package's tests. */
  Counterparties counterparties() {
    return parts.counterparties;
  }

  @Override
  public Credentials credentials() {
    return parts.reception.credentials();
  }

  @Override
  public @Nullable Instruction lookUp(ClientId client, Reference reference) {
    Instruction found = parts.reception.lookUp(client, reference, Abridgement.NONE);
    return found == null ? null : explain(client, found, credentials().subtreeOf(client));
  }

  @Override
  public @Nullable Instruction lookUpBriefly(ClientId client, Reference reference) {
    return parts.reception.lookUp(client, reference, Abridgement.BRIEF);
  }

  @Override
  public @Nullable Instruction inFull(ClientId client, Instruction brief, Subtree viewer) {
    // A look-up of a pool's part lists only that part, however small its block is.
    if (brief.order().weight() == 1 && !Pooling.isGathered(brief.order())) {
      return explain(client, brief, viewer);
    }
    Instruction whole = parts.reception.lookUp(client, brief.reference(), Abridgement.NONE);
    if (whole == null || !viewer.covers(whole.order())) {
      return null;
    } else if (Objects.equals(whole.hash(), brief.hash())) {
      return explain(client, brief.withOrder(whole.order()), viewer);
    }
    // One by name changes its hash as it is matched or amended.
    return brief.match() != null && !brief.status().isFinal()
        ? explain(client, whole, viewer)
        : null;
  }

  private Instruction explain(ClientId client, Instruction whole, Subtree viewer) {
    if (whole.asLost() != null && parts.lostWork.hasSettled(client, whole.reference())) {
      return whole.settledOtherwise();
    }
    return shortfalls().explain(parts.reception.withNearMiss(client, whole, viewer));
  }

  private Shortfalls shortfalls() {
    return new Shortfalls(parts.book.freeBalances());
  }

  @Override
  public List<Result> rehearse(List<? extends Command.Request> instructions, long wallMillis) {
    long nowMillis = Math.max(wallMillis, nowMillis());
    return instructions.stream()
        .map(request -> parts.reception.rehearseAsSent(request, nowMillis))
        .toList();
  }

  @Override
  public List<AccountPath> accounts(
      @Nullable AccountPath top, @Nullable AccountPath after, int limit) {
    return parts.book.paths(top, after, limit);
  }

  @Override
  public boolean paces(Command.Request request, long wallMillis) {
    return parts.reception.paces(request, Math.max(wallMillis, nowMillis()));
  }

  @Override
  public BitSet wouldPutOff(
      List<? extends Command.Request> requests, long wallMillis, Pacer.Ahead ahead) {
    return parts.reception.wouldPutOff(requests, Math.max(wallMillis, nowMillis()), ahead);
  }

  @Override
  public Events events(ClientId client, long after, int limit) {
    return parts.archive.events().after(client, after, limit);
  }

  @Override
  public Events someEvents(ClientId client, long after, int limit) {
    return parts.archive.events().someAfter(client, after, limit);
  }

  @Override
  public Notices notices(ClientId client, long after, int limit) {
    return parts.archive.events().notices(client, after, limit);
  }

  @Override
  public Postings postings() {
    return parts.journal.freeze();
  }

  @Override
  public OldPostings oldPostings() {
    return parts.journal.oldest();
  }

  @Override
  public Export export() {
    return new Export(
        config().name(),
        nowMillis(),
        parts.trees.parents(),
        parts.book.frozenAccounts(),
        postings(),
        parts.suspense.unposted());
  }

  @Override
  public long openWeight() {
    return parts.parties.weight();
  }

  @Override
  public FinishedListing finished(FinishedListing.Query query) {
    return parts.archive.finished(query);
  }

  @Override
  public AccountHistory historyOf(@Nullable AccountPath top) {
    return parts.journal.freeze(top);
  }

  @Override
  public long keptWeight() {
    return parts.archive.keptWeight();
  }

  @Override
  public Map<Series, FrozenTape> tapes() {
    Map<Series, FrozenTape> tapes = parts.archive.tapes();
    tapes.put(Series.POSTINGS, parts.journal.freeze().tape());
    return tapes;
  }

  @Override
  public Change.Page changes(ClientId client, long after, int limit) {
    return parts.parties.feeds().after(client, after, limit);
  }

  @Override
  public long newsCount() {
    return outcomeCount() + parts.parties.feeds().added();
  }

  @Override
  public long outcomeCount() {
    return parts.archive.added();
  }

  @Override
  public Health health(long wallMillis) {
    List<Relay.Tally> tallies = parts.trees.tallies(wallMillis);
    Map<Alarm, Long> alarms = parts.context.alarms();
    alarms.putAll(parts.recovery.standingAlarms());
    alarms.putAll(parts.rebuild.standingAlarms());
    alarms.putAll(parts.actions.standingAlarms());
    return new Health(
        parts.book.size(),
        parts.parties.size(),
        tallies.stream().mapToInt(Relay.Tally::expects).sum(),
        tallies.stream().mapToInt(Relay.Tally::locks).sum(),
        tallies.stream().mapToInt(Relay.Tally::overdue).sum(),
        parts.trees.matching(),
        parts.links.all().stream().mapToLong(Link::backlog).sum(),
        parts.links.all().stream()
            .filter(Link::isStalled)
            .map(Link::neighbour)
            .filter(name -> !closures().hasLeft(name))
            .toList(),
        alarms,
        tallies.stream().mapToLong(Relay.Tally::settled).sum(),
        tallies.stream().mapToLong(Relay.Tally::refunded).sum(),
        parts.trees.attempts());
  }

  @Override
  public Shelf shelf() {
    return parts.shelf;
  }

  @Override
  public List<Extent> extents() {
    return parts.extents();
  }

  @Override
  public List<byte[]> snapshot() {
    return freeze().chunks();
  }

  @Override
  public Snapshot freeze() {
    return SnapshotCodec.freeze(parts);
  }

  /**
   * For books of release 0.1.0, which had no memory limit, while they are converted. A command
   * would also run timers and end a restore's mark. The limit is what the heap holds, so books that
   * nearly fill it need it the most.
   */
  public void limitMemory(int mib) {
    parts.context.limitMemory(mib);
  }

  /** For restored books, whose peers may start under those rules and must be told to move on. */
  public void noteSwitch(Command.Stop stop) {
    parts.succession.apply(stop);
  }

  /** Rebuilds a ledger from a {@link #snapshot}, and a shelf that holds the pages that it names. */
  public static Ledger restore(LedgerConfig config, List<byte[]> chunks, Shelf shelf, Salt salt) {
    Ledger ledger = new Ledger(config, shelf, salt);
    SnapshotCodec.restore(chunks, ledger.parts);
    return ledger;
  }
}
