package org.tidewater.ledger.posting;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RetentionClock;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.ledger.view.OldPostings;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Records every posting, and who did what. Now and then it carries all balances forward, a few with
 * each command, so that a statement need not read from the beginning and old pages can go.
 */
public final class Journal {
  private static final int USUAL_LINE_BYTES = 80;
  private static final int CARRIED_PER_COMMAND = 16;
  private static final int IDLE_CARRY_MILLIS = 1_000;

  /**
   * A busy ledger has at most this many checkpoints in its keeping time, and a quiet one fewest.
   */
  private static final int MOST_CHECKPOINTS = 4_096;

  private static final int FEWEST_CHECKPOINTS = 16;

  /** On a busy ledger, postings take at least this many times the space of checkpoints. */
  private static final int SPACING = 16;

  /** The alarm stands for this part of the keeping time: two of the clock's longest steps. */
  private static final int WARNING_SHARE = 12;

  private static final long NONE = -1;

  private final Context context;
  private final Book book;
  private final Tape tape;
  private final Shelf shelf;
  private final Shipments shipments = new Shipments();
  private final LineWriter lines;

  /** Null if every posting is written at once. Call {@link #catchUp} before any other line. */
  private final @Nullable PostingQueue queue;

  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>(List.of(Checkpoint.BEGINNING));
  private final RetentionClock clock;

  /** For each checkpoint but the oldest, the clock's reading at its end. */
  private final Deque<Long> readings = new ArrayDeque<>();

  /** The time of the first posting since the last checkpoint began. */
  private long changedMillis = NONE;

  /** The address from which there is enough that is new for another checkpoint. */
  private long worthwhileAt;

  /** The keeping time under which postings were last dropped, or 0. */
  private long droppedUnderMillis;

  private LostSpans lost = LostSpans.NONE;

  public Journal(Context context, Book book, Shelf shelf) {
    this.context = context;
    this.book = book;
    this.shelf = shelf;
    this.clock = new RetentionClock(keepMillis());
    this.tape = new Tape(Series.POSTINGS, shelf, context.limits().pageBytes());
    Role role = context.config().role();
    boolean booksBothLegs = role.isIn(Tree.SECURITIES) && role.isIn(Tree.CASH);
    this.lines = new LineWriter(book, tape, booksBothLegs);
    Behind behind = shelf.behind();
    this.queue =
        behind == null
            ? null
            : new PostingQueue(behind, lines, tape, book.laterTrails(context.salt()));
    this.worthwhileAt = spacing(0);
  }

  /** Records a change that the book has just made. */
  public void post(Account account, Asset asset, long amount, long balance, Cause cause) {
    long nowMillis = context.nowMillis();
    if (queue == null || !queue.offer(nowMillis, account, asset, amount, balance, cause)) {
      catchUp();
      lines.post(nowMillis, account, asset, amount, balance, cause);
    }
    noteChange();
  }

  /** Afterwards the tape, and the book's trails, have every posting. */
  public void catchUp() {
    if (queue != null) {
      queue.catchUp();
    }
  }

  public void endEntry() {
    if (queue != null) {
      queue.endEntry();
    }
  }

  /** Only starts the loads of where so many more lines will go. */
  public long touchLines(int count) {
    return isWrittenBehind() ? 0 : tape.touch(USUAL_LINE_BYTES * count);
  }

  /** The same for what a posting under this hash will read. */
  public long touch(HashLock hash) {
    return isWrittenBehind() ? 0 : lines.touch(hash);
  }

  /** The writer and the end of the tape are then another thread's. */
  private boolean isWrittenBehind() {
    return queue != null && !queue.hasCaughtUp();
  }

  public void record(Action action) {
    if (queue == null || !queue.offer(context.nowMillis(), action)) {
      catchUp();
      lines.record(context.nowMillis(), action);
    }
    noteChange();
  }

  private void noteChange() {
    if (changedMillis == NONE) {
      changedMillis = context.nowMillis();
    }
  }

  /** Takes one small step of carrying forward or forgetting. It follows every command. */
  public void upkeep() {
    clock.follow(context.nowMillis());
    if (lines.checkpoint() != LineWriter.NONE) {
      carrySome();
    } else if (isCheckpointDue()) {
      changedMillis = NONE;
      lines.beginCheckpoint();
    } else if (hasShippedPages()) {
      forgetOld();
    }
    if (!isWrittenBehind()) {
      tape.checkAll();
    }
  }

  /** A store may delete old objects by the date, so even an idle ledger must forget their pages. */
  public long nextTimerMillis() {
    if (!hasShippedPages()) {
      return Long.MAX_VALUE;
    }
    return lines.checkpoint() == LineWriter.NONE
        ? clock.nextStepMillis()
        : Math.min(clock.nextStepMillis(), context.nowMillis() + IDLE_CARRY_MILLIS);
  }

  private boolean hasShippedPages() {
    return shipments.endPage() > 0 && shipments.endPage() > tape.firstPage();
  }

  private boolean isCheckpointDue() {
    long sinceMillis = context.nowMillis() - changedMillis;
    if (changedMillis == NONE || sinceMillis <= foundingMillis() / MOST_CHECKPOINTS) {
      return false;
    }
    catchUp();
    return tape.end() >= worthwhileAt || sinceMillis > foundingMillis() / FEWEST_CHECKPOINTS;
  }

  private void carrySome() {
    catchUp();
    for (long work = 0; work < CARRIED_PER_COMMAND; ) {
      Account account = book.accountAfter(lines.carried());
      if (account == null) {
        endCheckpoint();
        return;
      }
      work += 1 + lines.carry(account);
    }
    lines.carriedThrough(requireNonNull(lines.carried()));
  }

  private void endCheckpoint() {
    long begunAt = lines.checkpoint();
    lines.endCheckpoint();
    // Postings of this same millisecond may lie before its end.
    checkpoints.add(new Checkpoint(begunAt, context.nowMillis() + 1));
    readings.add(clock.millis() + 1);
    worthwhileAt = tape.end() + spacing(tape.end() - begunAt);

    forgetOld();
  }

  private long spacing(long checkpointBytes) {
    return SPACING * Math.max(checkpointBytes, context.limits().pageBytes());
  }

  /**
   * Keeps the newest checkpoint from which the whole keeping time can be stated. After a loss it
   * keeps all, since a raise of that time may have been lost.
   */
  private void forgetOld() {
    while (!readings.isEmpty()
        && !context.closures().keepsAllPostings()
        && clock.surelyPassedMillis() - readings.getFirst() >= keepMillis()) {
      droppedUnderMillis = keepMillis();
      readings.removeFirst();
      checkpoints.removeFirst();
    }
    tape.forgetBefore(checkpoints.getFirst().address());
  }

  private long keepMillis() {
    return context.limits().postingsMillis();
  }

  /** A longer keeping time must not spread the checkpoints, between which statements read. */
  private long foundingMillis() {
    return context.config().limits().postingsMillis();
  }

  public Result note(Command.Shipped pages) {
    catchUp();
    shipments.add(pages, tape.extent());
    return Result.DONE;
  }

  /** What was posted between these times is lost. */
  public void noteLoss(long fromMillis, long untilMillis) {
    lost = lost.with(new LostSpans.Span(fromMillis, untilMillis));
  }

  /** The time of frozen books stands still, so this span ends when it next moves. */
  public void noteLoss(long fromMillis) {
    noteLoss(fromMillis, LostSpans.OPEN);
  }

  public LostSpans lostSpans() {
    return lost;
  }

  public void followClock() {
    lost = lost.closedAt(context.nowMillis());
  }

  public OldPostings oldest() {
    boolean expiring =
        droppedUnderMillis != keepMillis()
            && !readings.isEmpty()
            && clock.millis() - readings.getFirst()
                >= keepMillis() - foundingMillis() / WARNING_SHARE;
    Extent shipped = new Extent(Series.POSTINGS, tape.firstPage(), firstOwnPage());
    return new OldPostings(shipped, shipments::tagOf, expiring);
  }

  /** All that is kept now, for any thread to read. */
  public Postings freeze() {
    catchUp();
    return new Postings(shipments.complete(tape.freeze(), shelf), List.copyOf(checkpoints));
  }

  /** The same, ready for statements of one account or group, or with null of the whole ledger. */
  public AccountHistory freeze(@Nullable AccountPath top) {
    return new AccountHistory(
        freeze(), lost, top, lines.firstStretch(), book.frozenTrails(), book.frozenBalances(top));
  }

  /** The pages that a replica's own disk must hold. */
  public Extent extent() {
    catchUp();
    return new Extent(Series.POSTINGS, firstOwnPage(), tape.extent().end());
  }

  private long firstOwnPage() {
    return Math.max(tape.firstPage(), shipments.endPage());
  }

  public List<Section> sections() {
    return List.of(
        Section.flat("journal", this::write, this::restore),
        lines.stretches(),
        shipments.section(),
        Section.ofRecord("lost-postings", LostSpans.class, () -> lost, stored -> lost = stored),
        Section.flat(
            "dropped-postings",
            out -> out.writeLong(droppedUnderMillis),
            in -> droppedUnderMillis = in.readLong()));
  }

  private void write(ByteWriter out) {
    tape.write(out);
    lines.write(out);
    lines.writeCheckpoint(out.writeList(checkpoints, Checkpoint::write));
    out.writeLong(changedMillis).writeLong(worthwhileAt);
    clock.write(out.writeList(readings, (reading, _) -> out.writeLong(reading)));
  }

  private void restore(ByteReader in) {
    tape.restore(in);
    lines.restore(in);
    checkpoints.clear();
    checkpoints.addAll(in.readList(Checkpoint::read));
    lines.restoreCheckpoint(in);
    changedMillis = in.readLong();
    worthwhileAt = in.readLong();
    readings.addAll(in.readList(ByteReader::readLong));
    clock.restore(in);
  }
}
