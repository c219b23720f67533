package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Exposure;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;

/**
 * One ledger's hop in one tree. Below it are children and own instructions. Above it is the parent,
 * or this ledger's own venue where it decides.
 *
 * <p>A relay stays net zero: it passes a LOCK up only after locking the payer, and a LOCKED down
 * only after receiving it. It never ends a record on its own clock.
 */
public final class Relay {
  private final Context context;
  private final Tree tree;
  private final Book book;
  private final int depth;
  private final @Nullable Link parent;
  private final Links links;
  private final Children children = new Children();
  private final Holders holders;
  private final Gate gate;
  private final Records records;
  private final Allowances allowances;
  private final Bookkeeper bookkeeper;
  private final OwedRefusals owed;
  private final Ascent ascent;
  private final Descent descent;

  public Relay(
      Context context,
      Tree tree,
      Branch branch,
      Links links,
      Book book,
      IntFunction<Holder.Owner> owners,
      BiConsumer<MessageView, OpenRecord> venue) {
    this.links = links;
    this.holders = new Holders(context, children, owners);
    this.context = context;
    this.tree = tree;
    this.book = book;
    this.depth = branch.depth();
    this.parent = branch.parent() == null ? null : links.get(branch.parent());
    this.gate = new Gate(context, parent, depth);
    this.records = new Records(context.salt(), gate, children);
    this.bookkeeper = new Bookkeeper(context, book, gate);
    this.allowances = new Allowances(context, tree, depth, children.all(), records);
    this.owed = new OwedRefusals(context, links);
    this.ascent = new Ascent(context, tree, book, gate, records, holders, allowances, owed, venue);
    this.descent =
        new Descent(context, tree, book, gate, records, holders, allowances, bookkeeper, ascent);
    branch.children().forEach(child -> addChild(links.get(child)));
  }

  public void addChild(Link link) {
    children.add(new Child(link, book.omnibusOf(link.neighbour())));
  }

  public void fromNeighbour(Link sender, MessageView message) {
    if (message.type().goesUp()) {
      ascent.fromChild(sender, message);
    } else {
      descent.fromParent(sender, message);
    }
  }

  public void fromBelow(Holder.Owner owner, Message.Up message) {
    ascent.fromBelow(owner, message);
  }

  /** For this ledger's own venue. */
  public Descent descent() {
    return descent;
  }

  public Via viaOf(OpenRecord record) {
    return ascent.viaOf(record);
  }

  public void fromParent(Link sender, Message.Allowance allowance) {
    if (!sender.equals(parent)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else {
      allowances.heard(allowance);
    }
  }

  /** For books that have gone back in time. Nobody is told, and the venue must be made anew. */
  public void forgetRecords() {
    for (OpenRecord frozen : records.freeze().oldestFirst(_ -> true)) {
      OpenRecord record = frozen.isLoose() ? frozen : records.at(frozen.slot());
      if (record.isPayment()) {
        book.release(holders.of(record).stake(record.leg()));
      }
      records.remove(record);
    }
  }

  /** Both ends of a link that has lost messages start again from no allowance. */
  public void forgetAllowance(Link link) {
    Child child = children.on(link);
    if (child != null) {
      allowances.forget(child);
    } else if (link.equals(parent)) {
      allowances.heard(new Message.Allowance(tree, Message.Allowance.UNLIMITED));
    }
  }

  /** Stops attempts into a child's branch. It sends its EXPECTs again when it can take them. */
  public void withdrawAll(LedgerName neighbour) {
    Child child = childCalled(neighbour);
    if (child != null) {
      ascent.withdrawAll(child);
    }
  }

  public void runTimers() {
    owed.runTimers();
    ascent.runTimers();
  }

  public long nextTimerMillis() {
    return Math.min(owed.nextTimerMillis(), ascent.nextTimerMillis());
  }

  /** Whether this ledger's own EXPECTs are too many to withdraw all at once. */
  public boolean hasCrowd() {
    return records.ownExpects() > TidyingPace.STEPS_AT_ONCE;
  }

  /** Whether the parent has room for an EXPECT of one of this ledger's own instructions. */
  public boolean hasRoomToExpect() {
    return allowances.hasRoomForOwn();
  }

  public void adviseChildren() {
    allowances.adviseAll();
  }

  /** A child's open EXPECTs and locks. */
  public int recordsOf(LedgerName neighbour) {
    Child child = childCalled(neighbour);
    return child == null ? 0 : child.expects + child.locks;
  }

  private @Nullable Child childCalled(@Nullable LedgerName name) {
    return name == null ? null : children.on(links.find(name));
  }

  /** The child that holds this record, or this ledger if the record is its own. */
  public LedgerName senderOf(OpenRecord record) {
    return record.isOwn()
        ? context.config().name()
        : children.at(record.holderSlot()).link.neighbour();
  }

  /** What a record that is not this ledger's own locks in its child's omnibus. */
  public ResolvedLeg stakeOfChild(OpenRecord record) {
    return children.at(record.holderSlot()).stake(record.leg());
  }

  public RecordLookahead lookahead(HoldingLookahead holdings, int mostKeys) {
    return new RecordLookahead(records, children, holdings, mostKeys);
  }

  /** Of the neighbour on the link with this number, if that is a child. */
  public void noteOmnibus(int link, Asset asset, HoldingLookahead holdings) {
    Child child = children.find(link);
    if (child != null) {
      holdings.note(child.account, asset, false);
    }
  }

  /** For this ledger's own venue, and for listing. */
  public Records records() {
    return records;
  }

  /** In the order of their joining. */
  public List<Link> childLinks() {
    return children.all().stream().map(child -> child.link).toList();
  }

  public @Nullable Link parent() {
    return parent;
  }

  /** Whether new work for the parent would only be refused here. */
  public boolean isParentCongested() {
    return gate.isParentCongested();
  }

  /**
   * Rule 11: with nothing open at the parent, no settlement can be on its way here. For a child's
   * SYNC only that child's records count, so an internal trade causes no SYNC outside.
   */
  public boolean hasRecordsWithParent(@Nullable LedgerName asker) {
    Child child = childCalled(asker);
    return (child == null ? records.withParent() : child.withParent) > 0;
  }

  public long heapBytes() {
    return (long) Memory.RECORD_BYTES * (records.expectCount() + records.lockCount())
        + owed.heapBytes();
  }

  public int lockCount() {
    return records.lockCount();
  }

  public long rungMillis(Cutoff cutoff) {
    return context.ladder().rungMillis(cutoff, depth);
  }

  /** Counts of this relay's records, for {@link Health}. */
  public record Tally(int expects, int locks, int overdue, long settled, long refunded) {}

  public Tally tally(long wallMillis) {
    int overdue = records.cutoffs().locksBefore(wallMillis - rungMillis(new Cutoff(0)));
    return new Tally(
        records.expectCount(),
        records.lockCount(),
        overdue,
        bookkeeper.settled(),
        bookkeeper.refunded());
  }

  /** See {@link Exposure}, as for the next. */
  public long claimTimeLeftMillis(long wallMillis) {
    return Math.min(
        context.ladder().longestAttemptMillis(),
        records.cutoffs().earliestAnsweredMillis() - wallMillis);
  }

  public long claimMarginMillis(long wallMillis) {
    return ascent.claimMarginMillis(wallMillis);
  }

  /** {@code numbers} gives the number of the instruction in a slot, as it was at the freeze. */
  public Frozen freeze(IntToLongFunction numbers) {
    return Frozen.inOrder(
        Frozen.copyOf(bookkeeper::write),
        records.stored(records.freeze(), numbers),
        Frozen.copyOf(allowances::write),
        Frozen.copyOf(ascent.withdrawing::write));
  }

  /** It is restored after the relay itself, and before the venue. */
  public Section marks(String tag) {
    return new Section(tag, records::storedMarks, records::restoreMarks);
  }

  public Section owedRefusals(String tag) {
    return Section.flat(tag, owed::write, owed::restore);
  }

  public void restore(ByteReader in, LongFunction<Holder> owners) {
    bookkeeper.restore(in);
    records.restore(in, name -> requireNonNull(childCalled(name), "not a child"), owners);
    allowances.restore(in);
    ascent.withdrawing.restore(in);
  }
}
