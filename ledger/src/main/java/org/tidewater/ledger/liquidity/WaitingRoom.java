package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Every line of short instructions, which it knows by their numbers. An account with no line costs
 * nothing here, so instructions that are all funded behave the same under any internal split.
 */
public final class WaitingRoom implements WaitReasons {
  /** To fund a waiter is a step, and so is to wake it, or to let its earmark lapse. */
  private static final long STEPS_A_MILLISECOND = 50;

  private record Place(WaitingLine line, Waiter waiter) {}

  private final Context context;
  private final SettlingTime settlingTime;
  private final PauseDraw pauseDraw;
  private final LongConsumer onWoken;
  private final WaitingFacts register = new WaitingFacts();
  private final TidyingPace pace = new TidyingPace(STEPS_A_MILLISECOND);

  /** By account and asset. */
  private final PairMap<WaitingLine> lines;

  /** By the instruction's number. */
  private final PairMap<Place> places;

  /** Where each instruction has its liens, by its number. */
  private final PairMap<List<Place>> liens;

  private final Agenda<WaitingLine> timers = new Agenda<>();

  public WaitingRoom(Context context, LongFunction<Order.Settle> orders, LongConsumer onWoken) {
    this.pauseDraw = new PauseDraw(context, orders);
    this.context = context;
    this.settlingTime = new SettlingTime(context);
    this.onWoken = onWoken;
    this.lines = new PairMap<>(context.salt());
    this.places = new PairMap<>(context.salt());
    this.liens = new PairMap<>(context.salt());
  }

  /** Takes random bits that no outsider will ever see, from which pauses are drawn. */
  public void stir(long entropy) {
    pauseDraw.stir(entropy);
  }

  /**
   * Puts an instruction in line unless it may lock its stake now: it is funded, and it is nobody
   * else's turn. It joins at once, or a parent could time the attempt's end to skip the pause.
   */
  public boolean waitIfCannotLock(long number, int priority, ResolvedLeg stake) {
    return isWaiting(number) || joinIfBlocked(number, priority, stake, WaitingLine::letsLock);
  }

  /** Puts an instruction in line for the first share that it must wait for, if there is one. */
  public boolean waitIfShort(long number, int priority, ResolvedLeg stake) {
    if (placeOf(number) == null) {
      return joinIfBlocked(number, priority, stake, WaitingLine::letsStart);
    }
    // A funded block ignores earmarks on its other accounts, or blocks could chase each other
    // round.
    return isShort(number)
        || joinIfBlocked(number, priority, stake, WaitingLine::letsLock)
        || isPaused(number);
  }

  private boolean joinIfBlocked(
      long number, int priority, ResolvedLeg stake, BiPredicate<WaitingLine, Waiter> lets) {
    int share = obstacle(number, priority, stake, lets);
    if (share == stake.shares()) {
      return false;
    }
    leave(number);
    join(lineFor(stake, share), new Waiter(priority, stake.units(share), number));
    return true;
  }

  private WaitingLine lineFor(ResolvedLeg stake, int share) {
    WaitingLine line = find(stake.account(share), stake.asset());
    return line != null ? line : open(stake.account(share), stake.asset());
  }

  /** Whether any account of this stake has a line. */
  public boolean isContested(ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      if (find(stake.account(share), stake.asset()) != null) {
        return true;
      }
    }
    return false;
  }

  /** Keeps a stake from lower priorities, until its instruction leaves or the lien lapses. */
  public void takeLien(long number, int priority, ResolvedLeg stake) {
    dropLien(number);
    for (int share = 0; share < stake.shares(); share++) {
      Place place =
          new Place(lineFor(stake, share), new Waiter(priority, stake.units(share), number));
      noteLien(place);
      setLapse(place, Agenda.NEVER);
    }
  }

  /** Gives the counterparty an earmark's time, and this much more, before any lien lapses. */
  public void limitLien(long number, long extraMillis) {
    List<Place> held = liens.get(number, 0);
    if (held != null) {
      long lapseMillis = context.nowMillis() + settlingTime.earmarkMillis() + extraMillis;
      held.forEach(place -> setLapse(place, lapseMillis));
    }
  }

  private void noteLien(Place place) {
    List<Place> held = liens.get(place.waiter().number(), 0);
    if (held == null) {
      held = new ArrayList<>();
      liens.add(place.waiter().number(), 0, held);
    }
    // In the order of the lines, so that a restored replica reviews them as the others do.
    held.add(-1 - Collections.binarySearch(held, place, comparing(Place::line)), place);
  }

  private void setLapse(Place place, long lapseMillis) {
    place.line().liens.put(place.waiter(), lapseMillis);
    reviewLater(place.line());
  }

  private void dropLien(long number) {
    List<Place> held = liens.remove(number, 0);
    if (held != null) {
      for (Place place : held) {
        place.line().liens.remove(place.waiter());
        reviewLater(place.line());
      }
    }
  }

  private void join(WaitingLine line, Waiter waiter) {
    line.join(waiter);
    places.add(waiter.number(), 0, new Place(line, waiter));
    line.record();
    if (line.hasPauses()) {
      reviewLater(line);
    }
  }

  /** One that still waits takes its new place in the same line, and so still owes a pause. */
  public void prioritise(long number, int priority) {
    Place place = isWaiting(number) ? placeOf(number) : null;
    leave(number);
    if (place != null) {
      join(place.line(), new Waiter(priority, place.waiter().need(), number));
    }
  }

  private int obstacle(
      long number, int priority, ResolvedLeg stake, BiPredicate<WaitingLine, Waiter> lets) {
    for (int share = 0; share < stake.shares(); share++) {
      WaitingLine line = find(stake.account(share), stake.asset());
      if (line == null
          ? stake.account(share).available(stake.asset()) < stake.units(share)
          : !lets.test(line, new Waiter(priority, stake.units(share), number))) {
        return share;
      }
    }
    return stake.shares();
  }

  /** An instruction has locked its stake, and so passed whoever waits there. It must then leave. */
  public void locked(long number, int priority, ResolvedLeg stake) {
    for (int share = 0; share < stake.shares(); share++) {
      WaitingLine line = find(stake.account(share), stake.asset());
      if (line != null) {
        line.passedBy(new Waiter(priority, stake.units(share), number));
        context.later(() -> {
          line.offerTurn();
          review(line);
        });
      }
    }
  }

  /** One of this ledger's instructions has paid, this long after it locked. */
  public void paid(long lockedMillis) {
    settlingTime.observe(lockedMillis);
  }

  /** Gives up an instruction's place, earmark or turn, and its lien. */
  public void leave(long number) {
    dropLien(number);
    Place place = places.remove(number, 0);
    if (place != null) {
      place.line().leave(place.waiter());
      reviewLater(place.line());
    }
  }

  @Override
  public boolean isShort(long number) {
    return isWaiting(number) && !isPaused(number);
  }

  @Override
  public boolean isPaused(long number) {
    Place place = placeOf(number);
    return place != null && place.line().isPaused(place.waiter());
  }

  private boolean isWaiting(long number) {
    Place place = placeOf(number);
    return place != null && !place.line().isWoken(place.waiter());
  }

  /** An account has more of an asset available. */
  public void freed(Account account, Asset asset) {
    WaitingLine line = find(account, asset);
    if (line != null) {
      // The owner of a refund hears of it in an errand too, and must first take its lien.
      context.later(() -> reviewLater(line));
    }
  }

  /** Only starts the load that asking for this account's line will need. */
  public long touchLine(int account, long packedAsset) {
    return lines.touch(account, packedAsset);
  }

  private @Nullable WaitingLine find(Account account, Asset asset) {
    return lines.get(account.id(), asset.packed());
  }

  private WaitingLine open(Account account, Asset asset) {
    WaitingLine line =
        new WaitingLine(account, asset, context, settlingTime, pauseDraw, pace, register);
    lines.add(account.id(), asset.packed(), line);
    return line;
  }

  private @Nullable Place placeOf(long number) {
    return places.get(number, 0);
  }

  private void reviewLater(WaitingLine line) {
    context.later(() -> review(line));
  }

  private void review(WaitingLine line) {
    // A block looks at its other accounts before its pause too, lest it hold this one in vain.
    tell(line.fund());
    tell(line.endPauses());
    timers.set(line.timer, line.nextTimerMillis());
    line.record();
    if (line.isEmpty() && line.equals(find(line.account, line.spot.asset()))) {
      lines.remove(line.account.id(), line.spot.asset().packed());
    }
  }

  private void tell(List<Waiter> waiters) {
    for (Waiter waiter : waiters) {
      context.later(() -> onWoken.accept(waiter.number()));
    }
  }

  public void runTimers() {
    timers.fire(
        context.nowMillis(),
        () -> pace.allowsStep(context.nowMillis()),
        line -> {
          for (Waiter lapsed : line.runTimers()) {
            places.remove(lapsed.number(), 0);
            line.leave(lapsed);
          }
          line.lapsedLiens().forEach(lapsed -> dropLien(lapsed.number()));
          review(line);
        });
  }

  public long nextTimerMillis() {
    long dueMillis = timers.nextMillis();
    return pace.allowsStep(context.nowMillis()) ? dueMillis : pace.nextMillis(dueMillis);
  }

  /** Every change to a line ends in a review, so between commands the register is up to date. */
  public Frozen freeze() {
    return Frozen.inOrder(
        Frozen.copyOf(settlingTime::write),
        register.freeze(),
        Frozen.copyOf(pauseDraw::write),
        Frozen.copyOf(pace::write));
  }

  /** Who waits now. It returns at once, and any one thread may take the answer. */
  public Supplier<WaitReasons> freezeWaiting() {
    return register.freezeWaiting();
  }

  public void restore(ByteReader in, Book book) {
    settlingTime.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      WaitingLine line = open(book.get(AccountPath.read(in)), Asset.read(in));
      line.restore(in);
      timers.set(line.timer, line.nextTimerMillis());
      line.members().forEach(waiter -> places.add(waiter.number(), 0, new Place(line, waiter)));
      line.liens.waiters().forEach(waiter -> noteLien(new Place(line, waiter)));
    }
    if (!in.isBefore(2)) {
      pauseDraw.restore(in);
      pace.restore(in);
    }
  }
}
