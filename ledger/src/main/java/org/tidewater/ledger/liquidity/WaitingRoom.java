package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Every line of short instructions, which it knows by their numbers. An account with no line costs
 * nothing here, so instructions that are all funded behave the same under any internal split.
 */
public final class WaitingRoom {
  private record Place(Line line, Waiter waiter) {}

  private final Context context;
  private final Tempo tempo;
  private final Blur blur;
  private final LongConsumer onWoken;
  private final Map<Spot, Line> lines = new LinkedHashMap<>();
  private final Map<Long, Place> places = new LinkedHashMap<>();
  private final Agenda<Spot> timers = new Agenda<>();

  public WaitingRoom(Context context, LongFunction<Order.Settle> orders, LongConsumer onWoken) {
    this.blur = new Blur(context, orders);
    this.context = context;
    this.tempo = new Tempo(context);
    this.onWoken = onWoken;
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
    if (!places.containsKey(number)) {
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
    Line line =
        lines.computeIfAbsent(
            new Spot(stake.account(share).path(), stake.asset()),
            spot -> new Line(spot, stake.account(share), context, tempo, blur));
    join(line, new Waiter(priority, stake.units(share), number));
    return true;
  }

  private void join(Line line, Waiter waiter) {
    line.join(waiter);
    places.put(waiter.number(), new Place(line, waiter));
    if (line.hasPauses()) {
      reviewLater(line);
    }
  }

  /** One that still waits takes its new place in the same line, and so still owes a pause. */
  public void prioritise(long number, int priority) {
    Place place = isWaiting(number) ? places.get(number) : null;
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

  /** An instruction has locked its stake, and so passed whoever waits on the same accounts. */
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
    leave(number);
  }

  /** One of this ledger's instructions has paid, this long after it locked. */
  public void paid(long lockedMillis) {
    tempo.observe(lockedMillis);
  }

  /** Gives up an instruction's place, earmark or turn, if it has one. */
  public void leave(long number) {
    Place place = places.remove(number);
    if (place != null) {
      place.line().leave(place.waiter());
      reviewLater(place.line());
    }
  }

  /** Whether it waits for a credit, or for those ahead of it. */
  public boolean isShort(long number) {
    return isWaiting(number) && !isPaused(number);
  }

  /** Whether it is funded, and waits only so that nobody can tell by which credit. */
  public boolean isPaused(long number) {
    Place place = places.get(number);
    return place != null && place.line().isPaused(place.waiter());
  }

  private boolean isWaiting(long number) {
    Place place = places.get(number);
    return place != null && !place.line().isWoken(place.waiter());
  }

  /** An account has more of an asset available. */
  public void freed(Account account, Asset asset) {
    Line line = find(account, asset);
    if (line != null) {
      reviewLater(line);
    }
  }

  private @Nullable Line find(Account account, Asset asset) {
    return lines.isEmpty() ? null : lines.get(new Spot(account.path(), asset));
  }

  private void reviewLater(Line line) {
    context.later(() -> review(line));
  }

  private void review(Line line) {
    // A block looks at its other accounts before its pause too, lest it hold this one in vain.
    tell(line.fund());
    tell(line.endPauses());
    timers.set(line.timer, line.nextTimerMillis());
    if (line.isEmpty()) {
      lines.remove(line.spot, line);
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
        spot -> {
          Line line = requireNonNull(lines.get(spot));
          for (Waiter lapsed : line.runTimers()) {
            places.remove(lapsed.number());
            line.leave(lapsed);
          }
          review(line);
        });
  }

  public long nextTimerMillis() {
    return timers.nextMillis();
  }

  public void write(ByteWriter out) {
    tempo.write(out);
    out.writeList(lines.values(), Line::write);
    blur.write(out);
  }

  public void restore(ByteReader in, Book book) {
    tempo.restore(in);
    for (Line line : in.readList(from -> Line.read(from, book, context, tempo, blur))) {
      lines.put(line.spot, line);
      timers.set(line.timer, line.nextTimerMillis());
      line.members().forEach(waiter -> places.put(waiter.number(), new Place(line, waiter)));
    }
    if (!in.isVersionOne()) {
      blur.restore(in);
    }
  }
}
