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
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Trickle;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Every line of short instructions, which it knows by their numbers. An account with no line costs
 * nothing here, so instructions that are all funded behave the same under any internal split.
 */
public final class WaitingRoom implements Waiting {
  /** To fund a waiter is a step, and so is to wake it, or to let its earmark lapse. */
  private static final long STEPS_A_MILLISECOND = 50;

  private record Place(Line line, Waiter waiter) {}

  private final Context context;
  private final Tempo tempo;
  private final Blur blur;
  private final LongConsumer onWoken;
  private final Register register = new Register();
  private final Trickle pace = new Trickle(STEPS_A_MILLISECOND);

  /** By account and asset. */
  private final Keyed<Line> lines;

  /** By the instruction's number. */
  private final Keyed<Place> places;

  /** Where each instruction has its liens, by its number. */
  private final Keyed<List<Place>> liens;

  private final Agenda<Line> timers = new Agenda<>();

  public WaitingRoom(Context context, LongFunction<Order.Settle> orders, LongConsumer onWoken) {
    this.blur = new Blur(context, orders);
    this.context = context;
    this.tempo = new Tempo(context);
    this.onWoken = onWoken;
    this.lines = new Keyed<>(context.salt());
    this.places = new Keyed<>(context.salt());
    this.liens = new Keyed<>(context.salt());
  }

  /** Takes random bits that no outsider will ever see, from which pauses are drawn. */
  public void stir(long entropy) {
    blur.stir(entropy);
  }

  /**
   * Puts an instruction in line unless it may lock its stake now: it is funded, and it is nobody
   * else's turn. It joins at once, or a parent could time the attempt's end to skip the pause.
   */
  public boolean waitIfCannotLock(long number, int priority, Stake stake) {
    return isWaiting(number) || joinIfBlocked(number, priority, stake, Line::letsLock);
  }

  /** Puts an instruction in line for the first share that it must wait for, if there is one. */
  public boolean waitIfShort(long number, int priority, Stake stake) {
    if (placeOf(number) == null) {
      return joinIfBlocked(number, priority, stake, Line::letsStart);
    }
    // A funded block ignores earmarks on its other accounts, or blocks could chase each other
    // round.
    return isShort(number)
        || joinIfBlocked(number, priority, stake, Line::letsLock)
        || isPaused(number);
  }

  private boolean joinIfBlocked(
      long number, int priority, Stake stake, BiPredicate<Line, Waiter> lets) {
    int share = obstacle(number, priority, stake, lets);
    if (share == stake.shares()) {
      return false;
    }
    leave(number);
    join(lineFor(stake, share), new Waiter(priority, stake.units(share), number));
    return true;
  }

  private Line lineFor(Stake stake, int share) {
    Line line = find(stake.account(share), stake.asset());
    return line != null ? line : open(stake.account(share), stake.asset());
  }

  /** Whether any account of this stake has a line. */
  public boolean isContested(Stake stake) {
    for (int share = 0; share < stake.shares(); share++) {
      if (find(stake.account(share), stake.asset()) != null) {
        return true;
      }
    }
    return false;
  }

  /** Keeps a stake from lower priorities, until its instruction leaves or the lien lapses. */
  public void takeLien(long number, int priority, Stake stake) {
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
      long lapseMillis = context.nowMillis() + tempo.earmarkMillis() + extraMillis;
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

  private void join(Line line, Waiter waiter) {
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

  private int obstacle(long number, int priority, Stake stake, BiPredicate<Line, Waiter> lets) {
    for (int share = 0; share < stake.shares(); share++) {
      Line line = find(stake.account(share), stake.asset());
      if (line == null
          ? stake.account(share).available(stake.asset()) < stake.units(share)
          : !lets.test(line, new Waiter(priority, stake.units(share), number))) {
        return share;
      }
    }
    return stake.shares();
  }

  /** An instruction has locked its stake, and so passed whoever waits there. It must then leave. */
  public void locked(long number, int priority, Stake stake) {
    for (int share = 0; share < stake.shares(); share++) {
      Line line = find(stake.account(share), stake.asset());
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
    tempo.observe(lockedMillis);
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
    Line line = find(account, asset);
    if (line != null) {
      // The owner of a refund hears of it in an errand too, and must first take its lien.
      context.later(() -> reviewLater(line));
    }
  }

  /** Only starts the load that asking for this account's line will need. */
  public long touchLine(int account, long packedAsset) {
    return lines.touch(account, packedAsset);
  }

  private @Nullable Line find(Account account, Asset asset) {
    return lines.get(account.id(), asset.packed());
  }

  private Line open(Account account, Asset asset) {
    Line line = new Line(account, asset, context, tempo, blur, pace, register);
    lines.add(account.id(), asset.packed(), line);
    return line;
  }

  private @Nullable Place placeOf(long number) {
    return places.get(number, 0);
  }

  private void reviewLater(Line line) {
    context.later(() -> review(line));
  }

  private void review(Line line) {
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
        Frozen.copyOf(tempo::write),
        register.freeze(),
        Frozen.copyOf(blur::write),
        Frozen.copyOf(pace::write));
  }

  /** Who waits now. It returns at once, and any one thread may take the answer. */
  public Supplier<Waiting> freezeWaiting() {
    return register.freezeWaiting();
  }

  public void restore(ByteReader in, Book book) {
    tempo.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      Line line = open(book.get(AccountPath.read(in)), Asset.read(in));
      line.restore(in);
      timers.set(line.timer, line.nextTimerMillis());
      line.members().forEach(waiter -> places.add(waiter.number(), 0, new Place(line, waiter)));
      line.liens.waiters().forEach(waiter -> noteLien(new Place(line, waiter)));
    }
    if (!in.isVersionOne()) {
      blur.restore(in);
      pace.restore(in);
    }
  }
}
