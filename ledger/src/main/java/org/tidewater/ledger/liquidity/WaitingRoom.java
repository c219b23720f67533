package org.tidewater.ledger.liquidity;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.liquidity.Lines.Place;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Every line of short instructions, and every lien. It knows instructions by their numbers. An
 * account with neither costs nothing here, so instructions that are all funded behave the same
 * under any internal split.
 */
public final class WaitingRoom implements WaitReasons {
  private final Surroundings room;
  private final Lines lines;
  private final BlindLocks blindLocks;

  public WaitingRoom(Context context, Instructions instructions, BooleanSupplier hasDesks) {
    WaitingFacts register = new WaitingFacts();
    this.room =
        new Surroundings(
            context,
            instructions,
            new SettlingTime(context),
            new PauseDraw(context, instructions, hasDesks),
            TidyingPace.forStarts(),
            register,
            new Liens(register, context.salt()),
            new Lulls(context, instructions));
    this.lines = new Lines(room);
    this.blindLocks = new BlindLocks(room, lines);
  }

  public BlindLocks blindLocks() {
    return blindLocks;
  }

  /** The heap that a lien on so many accounts takes. */
  public static int lienBytes(int accounts) {
    return 300 + 150 * accounts;
  }

  /** Takes random bits that no outsider will ever see, from which pauses are drawn. */
  public void stir(long entropy) {
    room.pauseDraw().stir(entropy);
  }

  /** False until it has been stirred. */
  public boolean hasKey() {
    return room.pauseDraw().hasKey();
  }

  /**
   * Puts an instruction in line unless it may lock its stake now: it is funded, and it is nobody
   * else's turn. It joins at once, or a parent could time the attempt's end to skip the pause.
   */
  public boolean waitIfCannotLock(long number, int priority, ResolvedLeg stake) {
    return isWaiting(number) || lines.joinIfBlocked(number, priority, stake, WaitingLine::letsLock);
  }

  /** Puts an instruction in line for the first share that it must wait for, if there is one. */
  public boolean waitIfShort(long number, int priority, ResolvedLeg stake, boolean hasFailed) {
    if (lines.placeOf(number) == null) {
      return lines.joinIfBlocked(
          number, priority, stake, hasFailed ? WaitingLine::letsRetry : WaitingLine::letsStart);
    }
    return isShort(number)
        || lines.joinIfBlocked(number, priority, stake, WaitingLine::letsLock)
        || isPaused(number);
  }

  /** Whether any account of this stake has a line or a lien. */
  public boolean isContested(ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      if (lines.find(stake.account(share), stake.asset()) != null
          || room.liens().areOn(stake.account(share), stake.asset())) {
        return true;
      }
    }
    return false;
  }

  /**
   * A payer with a priority that has been refused joins no line for what others have locked or
   * earmarked. Many such would keep the account for ever, each in its pause.
   */
  public boolean waitIfUncovered(long number, int priority, ResolvedLeg stake) {
    return isWaiting(number) || lines.joinIfUncovered(number, priority, stake);
  }

  /** Keeps a stake from lower priorities, until its instruction leaves or the lien lapses. */
  public void takeLien(long number, int priority, ResolvedLeg stake, Strength strength) {
    Strength before = room.liens().strengthOf(number);
    room.liens().take(number, priority, stake, strength);
    if (before != null && strength.compareTo(before) < 0) {
      lines.forEachOf(stake, (_, _) -> {});
    }
  }

  public @Nullable Strength strengthOfLien(long number) {
    return room.liens().strengthOf(number);
  }

  /** Gives the counterparty this long, or an earmark's time, before any lien lapses. */
  public void limitLien(long number, long millis) {
    lapseLien(number, Math.max(millis, room.settlingTime().earmarkMillis()));
  }

  public void lapseLien(long number, long afterMillis) {
    room.liens().limit(number, room.nowMillis() + afterMillis);
  }

  /** One that still waits takes its new place in the same line, and so still owes a pause. */
  public void prioritise(long number, int priority) {
    Place place = isWaiting(number) ? lines.placeOf(number) : null;
    leave(number);
    if (place != null) {
      lines.join(place.line(), new Waiter(priority, place.waiter().need(), number));
    }
  }

  /** An instruction has locked its stake, which needs no place and no lien. */
  public void locked(long number) {
    Place place = lines.placeOf(number);
    if (place != null) {
      place.line().locked(place.waiter());
    }
    leave(number);
  }

  /** A lock has been to a root and back in this time. Internal ones say nothing of that. */
  public void settledIn(long millis) {
    room.settlingTime().observe(millis);
  }

  public void paid(ResolvedLeg stake) {
    lines.forEachOf(stake, WaitingLine::paid);
  }

  public void refunded(ResolvedLeg stake) {
    lines.forEachOf(stake, WaitingLine::refunded);
  }

  /** Gives up an instruction's place, earmark or turn, and its lien. */
  public void leave(long number) {
    lines.leave(number);
  }

  /** The same, but it keeps any lien. */
  public void leaveLine(long number) {
    lines.leaveLine(number);
  }

  @Override
  public boolean isShort(long number) {
    return isWaiting(number) && !isPaused(number);
  }

  @Override
  public long pauseEndMillis(long number) {
    Place place = lines.placeOf(number);
    return place == null ? 0 : place.line().pauseEndMillis(place.waiter());
  }

  private boolean isPaused(long number) {
    Place place = lines.placeOf(number);
    return place != null && place.line().isPaused(place.waiter());
  }

  private boolean isWaiting(long number) {
    Place place = lines.placeOf(number);
    return place != null && !place.line().isWoken(place.waiter());
  }

  /** An account has more of an asset available, or a smaller balance. */
  public void changed(Account account, Asset asset) {
    lines.changed(account, asset);
  }

  /** Some account has less of this asset than it had. */
  public void debited(Asset asset) {
    lines.debited(asset);
  }

  /** Only starts the load that asking for this account's line will need. */
  public long touchLine(int account, long packedAsset) {
    return lines.touch(account, packedAsset);
  }

  public void runTimers() {
    room.lulls().forgetOld();
    lines.runTimers();
  }

  public long nextTimerMillis() {
    return lines.nextTimerMillis();
  }

  public List<Section> sections(Book book) {
    return List.of(
        new Section("waiting-lines", () -> freezeLines(book), in -> restoreLines(in, book)),
        Section.flat("pause-key", room.pauseDraw()::write, room.pauseDraw()::restore),
        Section.flat("waking-pace", room.pace()::write, room.pace()::restore),
        Section.flat("lulls", room.lulls()::write, in -> room.lulls().restore(in, book)));
  }

  /** Every change to a line ends in a review, so between commands the register is up to date. */
  private Frozen freezeLines(Book book) {
    return Frozen.inOrder(
        Frozen.copyOf(room.settlingTime()::write),
        room.register().freeze(book.frozenAccounts()),
        Frozen.copyOf(lines::write));
  }

  /** Who waits now. It returns at once, and any one thread may take the answer. */
  public Supplier<WaitReasons> freezeWaiting() {
    return room.register().freezeWaiting();
  }

  private void restoreLines(ByteReader in, Book book) {
    room.settlingTime().restore(in);
    lines.restore(in, book);
  }
}
