package org.tidewater.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.audit.Export;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.BalanceSheet;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.digest.RunningDigest;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.operate.Restrictions;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.roster.Roster;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.trade.Blotter;
import org.tidewater.ledger.trade.Parties;
import org.tidewater.ledger.trade.Reception;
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
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One ledger's whole state. The same commands at the same logged times give the same state, byte
 * for byte. Only {@link #apply} changes it.
 *
 * <p>To follow a trade, read {@code trade.Party}, then {@code relay.Relay}, then the two venues in
 * {@code match}.
 */
public final class Ledger {
  /** With its header an array of a whole MiB would take two of the collector's regions. */
  private static final int CHUNK_BYTES = (1 << 20) - 1_024;

  private static final Message[] NO_MESSAGES = {};

  private final RunningDigest digest = new RunningDigest();
  private final Context context;
  private final Links links;
  private final Lag lag;
  private final Book book;
  private final Trees trees;
  private final Roster roster;
  private final Shelf shelf;
  private final Journal journal;
  private final Archive archive;
  private final Parties parties;
  private final Recovery recovery;
  private final Reception reception;

  @SuppressWarnings("UnusedVariable") // See Lookahead.sum.
  private long loaded;

  /** A ledger with no disk, whose history stays on the heap, and no secret salt. */
  public Ledger(LedgerConfig config) {
    this(config, new HeapShelf(), Salt.NONE);
  }

  public Ledger(LedgerConfig config, Shelf shelf, Salt salt) {
    this.shelf = shelf;
    context = new Context(config, salt);
    links = new Links(config.neighbours(), digest);
    lag = new Lag(context, links);
    book = new Book(salt, this::freed, this::posted);
    journal = new Journal(context, book, shelf);
    trees = new Trees(context, links, lag, book, this::owner);
    archive = new Archive(context, shelf);
    parties = new Parties(context, book, archive, trees::relay, lag::millis);
    roster =
        new Roster(config, links, (tree, child) -> trees.relay(tree).addChild(links.get(child)));
    recovery = new Recovery(context, links, trees, this::confirmed);
    Restrictions restrictions = new Restrictions(context, links, recovery, trees::withdrawExpects);
    reception = new Reception(context, restrictions, book, parties, archive, roster);
    context.memory().measureBy(this::usedBytes);
  }

  /** What counts against its memory limit. */
  public long usedBytes() {
    return book.heapBytes()
        + parties.heapBytes()
        + trees.heapBytes()
        + links.heapBytes()
        + archive.indexBytes();
  }

  private Holder.Owner owner(int slot) {
    return parties.at(slot);
  }

  private void confirmed() {
    reception.distrustPast();
  }

  private void freed(Account account, Asset asset) {
    parties.room().freed(account, asset);
  }

  private void posted(Account account, Asset asset, long amount, Cause cause) {
    journal.post(account, asset, amount, cause);
    digest.posted(account.pathHash(), asset, amount);
  }

  /** Runs the timers that are due, then the command. An exception means a broken invariant. */
  public Result apply(long timeMillis, Command command) {
    return applyAll(timeMillis, List.of(command)).getFirst();
  }

  /** The same for each in turn, and much faster than one at a time. */
  public List<Result> applyAll(long timeMillis, List<Command> commands) {
    List<Lookahead.Step> steps = new ArrayList<>(commands.size());
    for (Command command : commands) {
      steps.add(
          command instanceof Command.Deliver delivery
              ? new Lookahead.Step(
                  command,
                  links.find(delivery.from()),
                  MessageRun.of(delivery.messages()).decode(context.hasher()))
              : new Lookahead.Step(command, null, NO_MESSAGES));
    }
    Lookahead ahead =
        Lookahead.isWorthwhile(steps)
            ? new Lookahead(steps, context, book, trees, parties, archive)
            : null;
    List<Result> results = new ArrayList<>(steps.size());
    for (Lookahead.Step step : steps) {
      if (ahead != null && step.sender() == null) {
        ahead.next();
      }
      results.add(apply(timeMillis, step, ahead));
    }
    loaded += ahead == null ? 0 : ahead.sum();
    return results;
  }

  private Result apply(long timeMillis, Lookahead.Step step, @Nullable Lookahead ahead) {
    Command command = step.command();
    if (!recovery.admits(command)) {
      return new Result.Refused(Refusal.WITHHELD, Field.NONE);
    }
    if (!(command instanceof Command.Recovering)) {
      context.advanceTo(timeMillis);
      trees.runTimers();
      context.runErrands();
      parties.runTimers();
      context.runErrands();
    }
    Result result = Result.DONE;
    switch (command) {
      case Command.Request request -> result = reception.serve(request);
      case Command.Deliver delivery -> deliver(delivery, step, ahead);
      case Command.LinkState state -> changeLink(state);
      case Command.Recovering finding -> recovery.apply(finding);
      case Command.Tick _ -> {}
    }
    context.runErrands();
    if (!(command instanceof Command.Recovering)) {
      lag.pingIfDue();
    }
    journal.upkeep();
    digest.answered(result, archive.added());
    return result;
  }

  private void deliver(Command.Deliver delivery, Lookahead.Step step, @Nullable Lookahead ahead) {
    // The sender may have joined earlier in this same entry.
    Link link = step.sender() != null ? step.sender() : links.find(delivery.from());
    if (link == null) {
      return;
    }
    link.acknowledge(delivery.acknowledged());
    long position = link.received();
    @Nullable Message[] messages = step.messages();
    int fresh = link.accept(delivery.firstPosition(), messages.length);
    for (int i = messages.length - fresh; i < messages.length; i++) {
      if (ahead != null) {
        ahead.next();
      }
      context.setMessagePosition(++position);
      trees.receive(link, messages[i]);
      context.runErrands();
    }
  }

  /**
   * Whether a leader should take more of this neighbour's messages. A child that sends and never
   * acknowledges would grow its outbox without bound, so it must wait. What is logged is applied.
   */
  public boolean listensTo(Link link) {
    return link.backlog() <= 2L * context.limits().unacknowledged()
        || config().trusts(link.neighbour());
  }

  private void changeLink(Command.LinkState state) {
    Link link = links.find(state.neighbour());
    if (link != null) {
      link.setStalled(state.stalled());
      if (state.stalled()) {
        trees.withdrawExpects(state.neighbour());
      }
    }
  }

  public LedgerConfig config() {
    return context.config();
  }

  /** As they are now, which may be higher than its configuration's. */
  public Limits limits() {
    return context.limits();
  }

  /** Of all that it has given out. Replicas that have applied the same entries have the same. */
  public long digest() {
    return digest.value();
  }

  /** The log's clock, which never goes back. */
  public long nowMillis() {
    return context.nowMillis();
  }

  /**
   * The earliest time at which a {@link Command.Tick} would do something, or {@code
   * Long.MAX_VALUE}.
   */
  public long nextTimerMillis() {
    return Math.min(trees.nextTimerMillis(), parties.nextTimerMillis());
  }

  /** The children admitted since the ledger was founded. The list only grows, at its end. */
  public List<Newcomer> joined() {
    return roster.joined();
  }

  /** Whether it takes no new work until an operator has acted. */
  public boolean isFrozen() {
    return context.isFrozen() || !recovery.isServing();
  }

  /** Looks at every asset, so it is for metrics. */
  public Exposure exposure(long wallMillis) {
    return trees.exposure(book, wallMillis);
  }

  /** For reading, as is {@link #closures}. */
  public Recovery recovery() {
    return recovery;
  }

  public Closures closures() {
    return context.closures();
  }

  /** Rises when alarms are cleared, and when one is raised that was not. */
  public Revision alarmRevision() {
    return context.alarmRevision();
  }

  /** A child's open EXPECTs and locks, in both trees. */
  public int recordsOf(LedgerName child) {
    return trees.recordsOf(child);
  }

  /** For reading outboxes and positions. */
  public Links links() {
    return links;
  }

  /**
   * Whom a fresh read must ask first; null if the books here are fresh.
   *
   * @param asker the neighbour whose SYNC this is, or null for a read here
   */
  public @Nullable LedgerName syncTarget(Tree tree, @Nullable LedgerName asker) {
    return trees.syncTarget(tree, asker);
  }

  public Balances balances(BalanceQuery query) {
    if (context.isFrozen()) {
      return new Balances.Refused(Refusal.FROZEN);
    }
    return book.sheet(query)
        .page(
            new BalanceSheet.Positions(trees.parentPositions(), child -> links.get(child).sent()));
  }

  /** Every row that a query with no limit gives, as of now. Any thread may take the answer. */
  public Supplier<Balances> allBalances(BalanceQuery query) {
    if (context.isFrozen()) {
      return () -> new Balances.Refused(Refusal.FROZEN);
    }
    Map<LedgerName, Long> sent = new LinkedHashMap<>();
    links.all().forEach(link -> sent.put(link.neighbour(), link.sent()));
    var positions =
        new BalanceSheet.Positions(trees.parentPositions(), child -> sent.getOrDefault(child, 0L));
    BalanceSheet sheet = book.frozenSheet(query);
    return () -> sheet.all(positions);
  }

  /** The locks on accounts in those of the given trees that this ledger is in. */
  public Scan<Locks> locks(Locks.Query query, Set<Tree> inTrees) {
    return new Blotter(parties)
        .locks(query, inTrees.stream().filter(config().role()::isIn).toList());
  }

  /** Looks at every open instruction. {@code wallMillis} judges what is overdue. */
  public Scan<OpenInstructions> openInstructions(OpenInstructions.Query query, long wallMillis) {
    return new Blotter(parties).open(query, wallMillis);
  }

  /** All that the query matches, as of now. Any thread may take the answer, once. */
  public Supplier<OpenInstructions> allOpenInstructions(
      OpenInstructions.Query query, long wallMillis) {
    return new Blotter(parties).allOpen(query, wallMillis);
  }

  /** For reading only. */
  public Credentials credentials() {
    return reception.credentials();
  }

  public @Nullable Instruction lookUp(ClientId client, Reference reference) {
    return reception.lookUp(client, reference);
  }

  /**
   * What each instruction would be told if it alone were logged now, and there were room for it.
   * One that would be new gets {@link Result#DONE}. Nothing changes.
   */
  public List<Result> rehearse(List<? extends Command.Request> instructions, long wallMillis) {
    long nowMillis = Math.max(wallMillis, nowMillis());
    return instructions.stream().map(request -> reception.rehearse(request, nowMillis)).toList();
  }

  /** Up to {@code limit} accounts in order: within {@code top}, and past {@code after}. */
  public List<AccountPath> accounts(
      @Nullable AccountPath top, @Nullable AccountPath after, int limit) {
    return book.paths(top, after, limit);
  }

  /**
   * The places of the requests that would be refused as overloaded, if they were logged now. A
   * paced sale that has credit must also satisfy {@code mayPass}, which is given the pace a second.
   */
  public BitSet wouldPutOff(
      List<? extends Command.Request> requests, long wallMillis, LongPredicate mayPass) {
    return reception.wouldPutOff(requests, Math.max(wallMillis, nowMillis()), mayPass);
  }

  /** The places of all the requests that overload may put off. */
  public BitSet newSales(List<? extends Command.Request> requests) {
    return reception.newSales(requests);
  }

  /** Up to {@code limit} of a client's outcomes that follow the event numbered {@code after}. */
  public Events events(ClientId client, long after, int limit) {
    return archive.events(client, after, limit);
  }

  /** The first of those events, in a few milliseconds. */
  public Events someEvents(ClientId client, long after, int limit) {
    return archive.someEvents(client, after, limit);
  }

  /** The same, for an event stream. */
  public Notices notices(ClientId client, long after, int limit) {
    return archive.notices(client, after, limit);
  }

  /** The journal as it is now, for another thread to read. */
  public Postings postings() {
    return journal.freeze();
  }

  /** The journal with the balances at its end. It returns at once. */
  public Export export() {
    return new Export(
        config().name(), nowMillis(), trees.parents(), book.frozenAccounts(), postings());
  }

  /** Grows with every outcome of any client: a cheap way to see that there are new events. */
  public long outcomeCount() {
    return archive.added();
  }

  /** For status calls. {@code wallMillis} judges what is overdue. */
  public Health health(long wallMillis) {
    List<Relay.Tally> tallies = trees.tallies(wallMillis);
    Map<Alarm, Long> alarms = context.alarms();
    alarms.putAll(recovery.standingAlarms());
    return new Health(
        book.size(),
        parties.size(),
        tallies.stream().mapToInt(Relay.Tally::expects).sum(),
        tallies.stream().mapToInt(Relay.Tally::locks).sum(),
        tallies.stream().mapToInt(Relay.Tally::overdue).sum(),
        trees.matching(),
        links.all().stream().mapToLong(Link::backlog).sum(),
        links.all().stream().filter(Link::isStalled).map(Link::neighbour).toList(),
        alarms,
        tallies.stream().mapToLong(Relay.Tally::settled).sum(),
        tallies.stream().mapToLong(Relay.Tally::refunded).sum(),
        trees.attempts());
  }

  /** Where its sealed pages of history are. */
  public Shelf shelf() {
    return shelf;
  }

  /** The pages on its shelf that it keeps. */
  public List<Extent> extents() {
    return Stream.concat(archive.extents().stream(), Stream.of(journal.extent())).toList();
  }

  /** Encodes the whole state before it returns, so it is not for a ledger that is serving. */
  public List<byte[]> snapshot() {
    return freeze().chunks();
  }

  /** This moment's state. It returns at once, and another thread does the work. */
  public Snapshot freeze() {
    Parties.Snapshot open = parties.freeze();
    Frozen state =
        Frozen.inOrder(
            Frozen.copyOf(context::write),
            Frozen.copyOf(recovery::write),
            Frozen.copyOf(roster::write),
            links.freeze(),
            Frozen.copyOf(lag::write),
            book.freeze(),
            open.state(),
            Frozen.copyOf(credentials()::write),
            trees.freeze(open.numbers()),
            Frozen.copyOf(archive::write),
            Frozen.copyOf(journal::write));
    SnapshotHeader header = new SnapshotHeader(extents(), digest());
    return new Snapshot(
        header.extents(),
        chunks -> {
          chunks.accept(header.toBytes());
          ByteWriter out = ByteWriter.inChunks(CHUNK_BYTES, chunks);
          state.writeTo(out);
          chunks.accept(out.toArray());
        });
  }

  /** Rebuilds a ledger from a {@link #snapshot}, and a shelf that holds the pages that it names. */
  public static Ledger restore(LedgerConfig config, List<byte[]> chunks, Shelf shelf, Salt salt) {
    SnapshotHeader header = SnapshotHeader.read(chunks.getFirst());
    ByteReader in =
        ByteReader.ofChunks(chunks.subList(1, chunks.size())).ofVersion(header.version());
    Ledger ledger = new Ledger(config, shelf, salt);
    ledger.context.restore(in);
    ledger.recovery.restore(in);
    ledger.roster.restore(in);
    ledger.links.restore(in);
    ledger.lag.restore(in);
    ledger.book.restore(in);
    ledger.parties.restore(in);
    ledger.credentials().restore(in);
    ledger.trees.restore(in, ledger.parties::get);
    ledger.archive.restore(in);
    ledger.journal.restore(in);
    ledger.digest.resumeAt(header.digest());
    in.expectEnd();
    return ledger;
  }
}
