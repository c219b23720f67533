package org.tidewater.ledger.liquidity;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Every line, and who is where. A change only marks its line. Once a step's errands have all run,
 * one review funds across the marked lines by priority, and only then wakes anybody.
 */
final class Lines {
  record Place(WaitingLine line, Waiter waiter) {}

  private final Surroundings room;
  private final TidyingPace fundingPace = TidyingPace.forStarts();
  private final PausedBlocks blocks = new PausedBlocks();
  private final TidyingPace checkingPace = new TidyingPace();

  /** By account and asset. */
  private final PairMap<WaitingLine> lines;

  /** By the instruction's number. */
  private final PairMap<Place> places;

  private final Agenda<WaitingLine> timers = new Agenda<>();

  /** One credit may fund 200,000 waiters, and to reach them all at once would hold the loop. */
  private final NavigableMap<Backlog, WaitingLine> backlogs = new TreeMap<>();

  private long tickets;

  // Within one step.
  private final SequencedSet<WaitingLine> marked = new LinkedHashSet<>();
  private boolean isReviewDue;

  Lines(Surroundings room) {
    this.room = room;
    this.lines = new PairMap<>(room.context().salt());
    this.places = new PairMap<>(room.context().salt());
  }

  @Nullable WaitingLine find(Account account, Asset asset) {
    return lines.get(account.id(), asset.packed());
  }

  long touch(int account, long packedAsset) {
    return lines.touch(account, packedAsset);
  }

  @Nullable Place placeOf(long number) {
    return places.get(number, 0);
  }

  /** Moves an instruction to the line of the first share that it must wait for, if any. */
  boolean joinIfBlocked(
      long number, int priority, ResolvedLeg stake, BiPredicate<WaitingLine, Waiter> lets) {
    Asset asset = stake.asset();
    for (int share = 0; share < stake.shares(); share++) {
      Account account = stake.account(share);
      WaitingLine line = find(account, asset);
      Waiter waiter = new Waiter(priority, stake.units(share), number);
      if (line == null
          ? account.available(asset) - room.keptFrom(waiter, account, asset) < waiter.need()
          : !lets.test(line, waiter)) {
        move(waiter, account, asset);
        return true;
      }
    }
    return false;
  }

  /** Moves it to the line of a share that would be short even if every lock came back. */
  boolean joinIfUncovered(long number, int priority, ResolvedLeg stake) {
    Asset asset = stake.asset();
    for (int share = 0; share < stake.shares(); share++) {
      Account account = stake.account(share);
      Waiter waiter = new Waiter(priority, stake.units(share), number);
      if (account.balance(asset) - room.keptFrom(waiter, account, asset) < waiter.need()) {
        move(waiter, account, asset);
        return true;
      }
    }
    return false;
  }

  private void move(Waiter waiter, Account account, Asset asset) {
    WaitingLine line = find(account, asset);
    leave(waiter.number());
    join(line != null ? line : open(account, asset), waiter);
  }

  private WaitingLine open(Account account, Asset asset) {
    WaitingLine line = new WaitingLine(account, asset, room);
    lines.add(account.id(), asset.packed(), line);
    return line;
  }

  void join(WaitingLine line, Waiter waiter) {
    line.join(waiter);
    places.add(waiter.number(), 0, new Place(line, waiter));
    mark(line);
  }

  /** Gives up an instruction's place, earmark or turn, and its lien. */
  void leave(long number) {
    dropLien(number);
    leaveLine(number);
  }

  void leaveLine(long number) {
    Place place = places.remove(number, 0);
    if (place != null) {
      blocks.remove(place.line().asset, number);
      place.line().leave(place.waiter());
      mark(place.line());
    }
  }

  private void dropLien(long number) {
    ResolvedLeg freed = room.liens().drop(number);
    if (freed != null) {
      forEachOf(freed, (_, _) -> {});
    }
  }

  /** Changes and marks each line that a stake has a share in. */
  void forEachOf(ResolvedLeg stake, ObjLongConsumer<WaitingLine> change) {
    for (int share = 0; share < stake.shares(); share++) {
      WaitingLine line = find(stake.account(share), stake.asset());
      if (line != null) {
        change.accept(line, stake.units(share));
        mark(line);
      }
    }
  }

  /** An account has more available, or a smaller balance. */
  void changed(Account account, Asset asset) {
    WaitingLine line = find(account, asset);
    if (line != null) {
      mark(line);
    } else if (room.liens().uncovered(account, asset) != null) {
      room.context().later(() -> dropUncovered(account, asset));
    }
  }

  /** Any that the pace leaves hold nobody up until the account has a line, which drops them. */
  private void dropUncovered(Account account, Asset asset) {
    for (Waiter holder = room.liens().uncovered(account, asset);
        holder != null && step(holder);
        holder = room.liens().uncovered(account, asset)) {
      unfund(holder.number());
    }
  }

  private boolean step(Waiter waiter) {
    return fundingPace.step(room.nowMillis(), room.instructions().weight(waiter.number()));
  }

  /** It is short again. It will draw a new pause, since the old end would point to the credit. */
  private void unfund(long number) {
    Place place = placeOf(number);
    if (place == null || !place.line().isPaused(place.waiter())) {
      leave(number);
      wake(number);
    } else {
      int priority = room.instructions().priority(number);
      joinIfBlocked(number, priority, room.instructions().stake(number), WaitingLine::letsLock);
    }
  }

  private void mark(WaitingLine line) {
    marked.add(line);
    reviewLater();
  }

  private void reviewLater() {
    if (!isReviewDue) {
      isReviewDue = true;
      room.context().later(this::review);
    }
  }

  private void review() {
    // The owner of a refund hears of it in an errand, and must first take its lien.
    if (room.context().hasErrands()) {
      room.context().later(this::review);
      return;
    }
    checkBlocks();
    SequencedSet<WaitingLine> reviewed = new LinkedHashSet<>();
    do {
      while (!marked.isEmpty()) {
        WaitingLine line = marked.removeFirst();
        reviewed.add(line);
        queue(line, nextIn(line));
      }
    } while (serveFirst());
    isReviewDue = false;
    reviewed.forEach(this::finish);
  }

  private static @Nullable Waiter nextIn(WaitingLine line) {
    return line.isEmpty() ? null : WaitingLine.higher(line.uncovered(), line.fundable());
  }

  private void queue(WaitingLine line, @Nullable Waiter next) {
    if (line.backlog != null && (next == null || next.priority() != line.backlog.priority())) {
      backlogs.remove(line.backlog);
      line.backlog = null;
    }
    if (line.backlog == null && next != null) {
      line.backlog = new Backlog(next.priority(), ++tickets);
      backlogs.put(line.backlog, line);
    }
  }

  private boolean serveFirst() {
    if (backlogs.isEmpty() || !fundingPace.allowsStep(room.nowMillis())) {
      return false;
    }
    var first = backlogs.pollFirstEntry();
    WaitingLine line = first.getValue();
    line.backlog = null;
    marked.add(line);
    // A lien that was taken from another line may have left this one less to give.
    Waiter next = nextIn(line);
    if (next != null && next.priority() >= first.getKey().priority() && step(next)) {
      if (next.need() > line.account.balance(line.asset)) {
        unfund(next.number());
      } else {
        line.fund(next);
        secure(next);
      }
    }
    return true;
  }

  /**
   * A block looks at its other accounts before its pause, lest it hold this one in vain. It ignores
   * earmarks there, or blocks could chase each other round.
   */
  private void secure(Waiter waiter) {
    ResolvedLeg stake = room.instructions().stake(waiter.number());
    if (joinIfBlocked(waiter.number(), waiter.priority(), stake, WaitingLine::letsLock)) {
      return;
    }
    room.instructions().funded(waiter.number());
    if (waiter.priority() > 0) {
      room.liens().take(waiter.number(), waiter.priority(), stake, Strength.FIRM);
    } else {
      watchIfBlock(waiter);
    }
  }

  private void watchIfBlock(Waiter paused) {
    ResolvedLeg stake = room.instructions().stake(paused.number());
    if (paused.priority() == 0 && stake.shares() > 1) {
      blocks.add(stake.asset(), paused.number());
    }
  }

  void debited(Asset asset) {
    blocks.debited(asset);
    if (blocks.hasSuspect()) {
      reviewLater();
    }
  }

  private void checkBlocks() {
    while (blocks.hasSuspect() && checkingPace.allowsStep(room.nowMillis())) {
      long number = blocks.takeSuspect();
      checkingPace.step(room.nowMillis(), room.instructions().weight(number));
      if (!room.instructions().stake(number).isCovered()) {
        unfund(number);
      }
    }
  }

  private void finish(WaitingLine line) {
    Waiter urgent = line.hurryForRivals();
    if (urgent != null) {
      line.fund(urgent);
      secure(urgent);
      mark(line);
    }
    Waiter overdue = line.nextToPass();
    if (overdue != null) {
      long endMillis = line.fund(overdue);
      if (room.instructions().heeds(overdue.number()) != Strength.FIRM) {
        room.instructions()
            .givePass(overdue.number(), endMillis + room.context().ladder().allowanceMillis());
      }
      secure(overdue);
      mark(line);
    }
    hurryHolders(line);
    endPauses(line);
    file(line);
  }

  /** A block pauses in the line of one account, and its lien holds back those of the others. */
  private void hurryHolders(WaitingLine line) {
    List<Waiter> holders = room.liens().firstFirm(line.account, line.asset);
    long mostMillis = holders.isEmpty() ? Agenda.NEVER : line.passes.patienceBehindLiensMillis();
    for (Waiter holder : mostMillis == Agenda.NEVER ? List.<Waiter>of() : holders) {
      Place place = placeOf(holder.number());
      if (place != null && place.line().hurry(place.waiter(), mostMillis)) {
        mark(place.line());
      }
    }
  }

  private void file(WaitingLine line) {
    timers.set(line.timer, line.nextTimerMillis());
    line.record();
    if (line.isEmpty() && line.equals(find(line.account, line.asset))) {
      lines.remove(line.account.id(), line.asset.packed());
    }
  }

  private void endPauses(WaitingLine line) {
    for (Waiter waiter : line.endPauses()) {
      blocks.remove(line.asset, waiter.number());
      wake(waiter.number());
    }
  }

  private void wake(long number) {
    room.context().later(() -> room.instructions().wake(number));
  }

  void runTimers() {
    long nowMillis = room.nowMillis();
    Liens liens = room.liens();
    while (liens.nextLapseMillis() <= nowMillis && room.pace().allowsStep(nowMillis)) {
      long number = liens.nextToLapse();
      long renewalMillis = room.instructions().renewLien(number);
      if (renewalMillis > 0) {
        Instructions instructions = room.instructions();
        room.pace()
            .step(
                nowMillis,
                liens.strengthOf(number) == Strength.FIRM ? 1 : instructions.weight(number));
        liens.take(
            number, instructions.priority(number), instructions.stake(number), Strength.FIRM);
        liens.limit(number, nowMillis + renewalMillis);
      } else {
        room.pace().step(nowMillis, room.instructions().weight(number));
        dropLien(number);
      }
    }
    timers.fire(nowMillis, () -> room.pace().allowsStep(nowMillis), this::runTimers);
    if ((!backlogs.isEmpty() && fundingPace.allowsStep(nowMillis))
        || (blocks.hasSuspect() && checkingPace.allowsStep(nowMillis))) {
      reviewLater();
    }
  }

  private void runTimers(WaitingLine line) {
    timers.set(line.timer, Agenda.NEVER);
    line.runTimers().forEach(lapsed -> leaveLine(lapsed.number()));
    endPauses(line);
    mark(line);
  }

  long nextTimerMillis() {
    long nowMillis = room.nowMillis();
    long dueMillis = Math.min(timers.nextMillis(), room.liens().nextLapseMillis());
    long checkMillis = blocks.hasSuspect() ? nowMillis : Agenda.NEVER;
    return Math.min(
        Math.min(
            room.pace().nextMillis(dueMillis, nowMillis),
            checkingPace.nextMillis(checkMillis, nowMillis)),
        backlogs.isEmpty() ? Agenda.NEVER : fundingPace.nextMillis(nowMillis, nowMillis));
  }

  /** What a snapshot has besides the {@link WaitingFacts}, and after them. */
  void write(ByteWriter out) {
    fundingPace.write(out.writeLong(tickets));
    checkingPace.write(out);
    blocks.write(out);
  }

  void restore(ByteReader in, Book book) {
    for (int left = in.readCount(); left > 0; left--) {
      WaitingLine line = open(book.get(AccountPath.read(in)), Asset.read(in));
      line.restore(in);
      line.members().forEach(waiter -> places.add(waiter.number(), 0, new Place(line, waiter)));
      line.members().filter(line::isPaused).forEach(this::watchIfBlock);
      if (line.backlog != null) {
        backlogs.put(line.backlog, line);
      }
      file(line);
    }
    Instructions instructions = room.instructions();
    for (int left = in.readCount(); left > 0; left--) {
      long number = in.readLong();
      room.liens()
          .take(
              number,
              instructions.priority(number),
              instructions.stake(number),
              in.readEnum(Strength.values()));
      room.liens().limit(number, in.readLong());
    }
    tickets = in.readLong();
    fundingPace.restore(in);
    checkingPace.restore(in);
    blocks.restore(in);
  }
}
