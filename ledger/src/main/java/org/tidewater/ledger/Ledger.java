package org.tidewater.ledger;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.audit.Export;
import org.tidewater.ledger.book.BalanceSheet;
import org.tidewater.ledger.book.Shortfalls;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.context.TotalsRule;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.liquidity.PausePolicies;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.trade.LockLister;
import org.tidewater.ledger.trade.OpenWorkLister;
import org.tidewater.ledger.trade.Pacer;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Events;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.Notices;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * One ledger's whole state. The same commands at the same logged times give the same state, byte
 * for byte. Only {@link #apply} changes it.
 *
 * <p>To follow a trade, read {@link Applier}, {@code trade.Party}, then {@code relay.Relay}, then
 * the two venues in {@code match}.
 */
public final class Ledger {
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

  /** What counts against its memory limit. */
  public long usedBytes() {
    return parts.usedBytes();
  }

  /** How often this replica has looked at an account. */
  public long work() {
    return parts.book.visits();
  }

  /** The most of that which one entry has caused, with its timers. */
  public long mostWorkOfAnEntry() {
    return applier.mostVisits();
  }

  public Scales scales() {
    return new Scales(parts);
  }

  /** Runs the timers that are due, then the command. An exception means a broken invariant. */
  public Result apply(long timeMillis, Command command) {
    return applyAll(timeMillis, List.of(command)).getFirst();
  }

  /** The same for each in turn, and much faster than one at a time. */
  public List<Result> applyAll(long timeMillis, List<Command> commands) {
    return applier.applyAll(timeMillis, commands);
  }

  /**
   * Whether a leader should take more of this neighbour's messages. A child that sends and never
   * acknowledges would grow its outbox without bound, so it must wait. What is logged is applied.
   */
  public boolean listensTo(Link link) {
    return link.backlog() <= 2L * parts.context.limits().unacknowledged()
        || config().trusts(link.neighbour());
  }

  public LedgerConfig config() {
    return parts.context.config();
  }

  /** As they are now, which may be higher than its configuration's. */
  public Limits limits() {
    return parts.context.limits();
  }

  /**
   * Of all that it has given out, and of its settings as they stand. Replicas that have applied the
   * same entries have the same, so a peer confirms the settings that a read went by.
   */
  public long digest() {
    return parts.digest.value() ^ parts.context.settingsDigest();
  }

  /** The log's clock, which never goes back. */
  public long nowMillis() {
    return parts.context.nowMillis();
  }

  /**
   * The earliest time at which a {@link Command.Tick} would do something, or {@code
   * Long.MAX_VALUE}.
   */
  public long nextTimerMillis() {
    return Math.min(parts.nextWorkMillis(), parts.archive.nextTimerMillis());
  }

  /** The children admitted since the ledger was founded. The list only grows, at its end. */
  public List<Newcomer> joined() {
    return parts.roster.joined();
  }

  /** Whether it takes no new work until an operator has acted. */
  public boolean isFrozen() {
    return parts.context.isFrozen() || !parts.recovery.isServing();
  }

  /** Why it would refuse every new instruction, or null if it would not. */
  public @Nullable Refusal whyClosed() {
    return parts.reception.whyClosed();
  }

  /** The number of a client's latest refusal that a new try can follow, or 0. */
  public long lastRefusal(ClientId client) {
    return parts.archive.lastRefusal(client);
  }

  /** Looks at every asset, so it is for metrics. */
  public Exposure exposure(long wallMillis) {
    return parts.trees.exposure(parts.book, wallMillis);
  }

  /** How much longer than the ladder's descent its own parties allow for an outcome. */
  public long wideningMillis() {
    return parts.context.headroom().extraMillis();
  }

  /** For reading, as is {@link #closures}. */
  public Recovery recovery() {
    return parts.recovery;
  }

  public Closures closures() {
    return parts.context.closures();
  }

  /** Rises when alarms are cleared, and when one is raised that was not. */
  public TotalsRule totalsRule() {
    return parts.context.totalsRule();
  }

  public Revision alarmRevision() {
    return parts.context.alarmRevision();
  }

  /** The time of the last entry that an earlier release applied, or 0. */
  public long upgradedMillis() {
    return parts.context.upgradedMillis();
  }

  /** A child's open EXPECTs and locks, in both trees. */
  public int recordsOf(LedgerName child) {
    return parts.trees.recordsOf(child);
  }

  /** For reading outboxes and positions. */
  public Links links() {
    return parts.links;
  }

  /**
   * Whom a fresh read must ask first; null if the books here are fresh.
   *
   * @param asker the neighbour whose SYNC this is, or null for a read here
   */
  public @Nullable LedgerName syncTarget(Tree tree, @Nullable LedgerName asker) {
    return parts.trees.syncTarget(tree, asker);
  }

  public Balances balances(BalanceQuery query) {
    if (parts.context.isFrozen()) {
      return new Balances.Refused(Refusal.FROZEN);
    }
    parts.parties.countDues();
    return parts.book.sheet(query).page(positions(child -> parts.links.get(child).sent()));
  }

  /** Every row that a query with no limit gives, as of now. Any thread may take the answer. */
  public Supplier<Balances> allBalances(BalanceQuery query) {
    if (parts.context.isFrozen()) {
      return () -> new Balances.Refused(Refusal.FROZEN);
    }
    Map<LedgerName, Long> sent = new LinkedHashMap<>();
    parts.links.all().forEach(link -> sent.put(link.neighbour(), link.sent()));
    BalanceSheet.Positions positions = positions(child -> sent.getOrDefault(child, 0L));
    parts.parties.countDues();
    BalanceSheet sheet = parts.book.frozenSheet(query);
    return () -> sheet.all(positions);
  }

  private BalanceSheet.Positions positions(ToLongFunction<LedgerName> sentToChild) {
    return new BalanceSheet.Positions(parts.trees.parentPositions(), sentToChild);
  }

  /** The locks on accounts in those of the given trees that this ledger is in. */
  public Scan<Locks> locks(Locks.Query query, Set<Tree> inTrees) {
    return lockLister(query, inTrees).page();
  }

  /** The same with no pages. Any thread may take the answer, once. */
  public Scan<Supplier<Locks>> allLocks(Locks.Query query, Set<Tree> inTrees) {
    return lockLister(query, inTrees).all();
  }

  private LockLister lockLister(Locks.Query query, Set<Tree> inTrees) {
    return new LockLister(
        parts.parties, query, inTrees.stream().filter(config().role()::isIn).toList());
  }

  /** Looks at every open instruction. {@code wallMillis} judges what is overdue. */
  public Scan<OpenInstructions> openInstructions(OpenInstructions.Query query, long wallMillis) {
    return new OpenWorkLister(parts.parties)
        .open(query, wallMillis)
        .map(page -> shortfalls().explain(page));
  }

  /** All that the query matches, as of now. Any thread may take the answer, once. */
  public Supplier<OpenInstructions> allOpenInstructions(
      OpenInstructions.Query query, long wallMillis) {
    Supplier<OpenInstructions> all = new OpenWorkLister(parts.parties).allOpen(query, wallMillis);
    Shortfalls frozen = new Shortfalls(parts.book.frozenFreeBalances());
    return () -> frozen.explainEachInTurn(all.get());
  }

  /** For reading only. */
  public PausePolicies pausePolicies() {
    return parts.parties.allocator().pauses().policies();
  }

  public Credentials credentials() {
    return parts.reception.credentials();
  }

  public @Nullable Instruction lookUp(ClientId client, Reference reference) {
    Instruction found = parts.reception.lookUp(client, reference, Abridgement.NONE);
    return found == null ? null : shortfalls().explain(found);
  }

  /** The same, with a block's order {@link Abridgement#BRIEF}, and no shortfall. */
  public @Nullable Instruction lookUpBriefly(ClientId client, Reference reference) {
    return parts.reception.lookUp(client, reference, Abridgement.BRIEF);
  }

  /**
   * A brief view with its whole order and any shortfall, or null if the ledger has forgotten it
   * since.
   */
  public @Nullable Instruction inFull(ClientId client, Instruction brief) {
    if (brief.order().weight() == 1) {
      return shortfalls().explain(brief);
    }
    Instruction whole = parts.reception.lookUp(client, brief.reference(), Abridgement.NONE);
    return whole != null && Objects.equals(whole.hash(), brief.hash())
        ? shortfalls().explain(brief.withOrder(whole.order()))
        : null;
  }

  private Shortfalls shortfalls() {
    return new Shortfalls(parts.book.freeBalances());
  }

  /**
   * What each instruction would be told if it alone were logged now, and there were room for it.
   * One that would be new gets {@link Result#DONE}. Nothing changes.
   */
  public List<Result> rehearse(List<? extends Command.Request> instructions, long wallMillis) {
    long nowMillis = Math.max(wallMillis, nowMillis());
    return instructions.stream()
        .map(request -> parts.reception.rehearse(request, nowMillis))
        .toList();
  }

  /** Up to {@code limit} accounts in order: within {@code top}, and past {@code after}. */
  public List<AccountPath> accounts(
      @Nullable AccountPath top, @Nullable AccountPath after, int limit) {
    return parts.book.paths(top, after, limit);
  }

  /** The places of the requests that would be refused as overloaded, if they were sent on now. */
  public BitSet wouldPutOff(
      List<? extends Command.Request> requests, long wallMillis, Pacer.Ahead ahead) {
    return parts.reception.wouldPutOff(requests, Math.max(wallMillis, nowMillis()), ahead);
  }

  /** Up to {@code limit} of a client's outcomes that follow the event numbered {@code after}. */
  public Events events(ClientId client, long after, int limit) {
    return parts.archive.events(client, after, limit);
  }

  /** The first of those events, in a few milliseconds. */
  public Events someEvents(ClientId client, long after, int limit) {
    return parts.archive.someEvents(client, after, limit);
  }

  /** The same, for an event stream. */
  public Notices notices(ClientId client, long after, int limit) {
    return parts.archive.notices(client, after, limit);
  }

  /** The journal as it is now, for another thread to read. */
  public Postings postings() {
    return parts.journal.freeze();
  }

  /** The journal with the balances at its end. It returns at once. */
  public Export export() {
    return new Export(
        config().name(),
        nowMillis(),
        parts.trees.parents(),
        parts.book.frozenAccounts(),
        postings());
  }

  /** Grows with every outcome of any client: a cheap way to see that there are new events. */
  public long outcomeCount() {
    return parts.archive.added();
  }

  /** For status calls. {@code wallMillis} judges what is overdue. */
  public Health health(long wallMillis) {
    List<Relay.Tally> tallies = parts.trees.tallies(wallMillis);
    Map<Alarm, Long> alarms = parts.context.alarms();
    alarms.putAll(parts.recovery.standingAlarms());
    return new Health(
        parts.book.size(),
        parts.parties.size(),
        tallies.stream().mapToInt(Relay.Tally::expects).sum(),
        tallies.stream().mapToInt(Relay.Tally::locks).sum(),
        tallies.stream().mapToInt(Relay.Tally::overdue).sum(),
        parts.trees.matching(),
        parts.links.all().stream().mapToLong(Link::backlog).sum(),
        parts.links.all().stream().filter(Link::isStalled).map(Link::neighbour).toList(),
        alarms,
        tallies.stream().mapToLong(Relay.Tally::settled).sum(),
        tallies.stream().mapToLong(Relay.Tally::refunded).sum(),
        parts.trees.attempts());
  }

  /** Where its sealed pages of history are. */
  public Shelf shelf() {
    return parts.shelf;
  }

  /** The pages on its shelf that it keeps. */
  public List<Extent> extents() {
    return parts.extents();
  }

  /** Encodes the whole state before it returns, so it is not for a ledger that is serving. */
  public List<byte[]> snapshot() {
    return freeze().chunks();
  }

  /** This moment's state. It returns at once, and another thread does the work. */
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

  /** Rebuilds a ledger from a {@link #snapshot}, and a shelf that holds the pages that it names. */
  public static Ledger restore(LedgerConfig config, List<byte[]> chunks, Shelf shelf, Salt salt) {
    Ledger ledger = new Ledger(config, shelf, salt);
    SnapshotCodec.restore(chunks, ledger.parts);
    return ledger;
  }
}
