package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Every line of short instructions, which it knows by their numbers. */
public final class WaitingRoom {
  private record Place(Line line, Waiter waiter) {}

  private final Context context;
  private final LongConsumer onWoken;
  private final Map<Spot, Line> lines = new LinkedHashMap<>();
  private final Map<Long, Place> places = new LinkedHashMap<>();
  private final Agenda<Spot> lapses = new Agenda<>();

  public WaitingRoom(Context context, LongConsumer onWoken) {
    this.context = context;
    this.onWoken = onWoken;
  }

  /** Puts an instruction in line for the share that it cannot pay. */
  public void join(long number, int priority, Asset asset, Stake.Share shortfall) {
    leave(number);
    Account account = shortfall.account();
    Line line =
        lines.computeIfAbsent(new Spot(account.path(), asset), spot -> new Line(spot, account));
    Waiter waiter = new Waiter(priority, shortfall.units(), number);
    line.waiting.add(waiter);
    places.put(number, new Place(line, waiter));
  }

  /** Gives up an instruction's place or earmark, if it has one. */
  public void leave(long number) {
    Place place = places.remove(number);
    if (place != null) {
      place.line().remove(place.waiter());
      reviewLater(place.line().spot);
    }
  }

  public boolean isWaiting(long number) {
    Place place = places.get(number);
    return place != null && place.line().waiting.contains(place.waiter());
  }

  /** An account has more of an asset available. */
  public void freed(Account account, Asset asset) {
    if (!lines.isEmpty()) {
      reviewLater(new Spot(account.path(), asset));
    }
  }

  private void reviewLater(Spot spot) {
    if (lines.containsKey(spot)) {
      context.later(() -> review(spot));
    }
  }

  private void review(Spot spot) {
    Line line = lines.get(spot);
    if (line == null) {
      return;
    }
    for (Waiter waiter : line.wake()) {
      context.later(() -> onWoken.accept(waiter.number()));
    }
    // Long enough for a woken trade to reach its lock, if its counterparty is there.
    long lapseMillis =
        Math.min(line.lapseMillis, context.nowMillis() + 2 * context.ladder().hopMillis());
    line.lapseMillis =
        lapses.move(spot, line.lapseMillis, line.woken.isEmpty() ? Agenda.NEVER : lapseMillis);
    if (line.isEmpty()) {
      lines.remove(spot);
    }
  }

  public void runTimers() {
    lapses.fire(
        context.nowMillis(),
        spot -> {
          Line line = requireNonNull(lines.get(spot));
          line.woken.forEach(waiter -> places.remove(waiter.number()));
          line.lapse();
          line.lapseMillis = lapses.move(spot, line.lapseMillis, Agenda.NEVER);
          review(spot);
        });
  }

  public long nextTimerMillis() {
    return lapses.nextMillis();
  }

  public void write(ByteWriter out) {
    out.writeList(lines.values(), Line::write);
  }

  public void restore(ByteReader in, Book book) {
    for (Line line : in.readList(from -> Line.read(from, book))) {
      lines.put(line.spot, line);
      lapses.move(line.spot, Agenda.NEVER, line.lapseMillis);
      Stream.concat(line.waiting.stream(), line.woken.stream())
          .forEach(waiter -> places.put(waiter.number(), new Place(line, waiter)));
    }
  }
}
