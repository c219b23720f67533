package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;

/**
 * A trade settles at the first moment that both sides allow, or expires if there is none, in every
 * zone. The day opens at 07:00 and its cut-off is at 16:00. Hours count from its local midnight.
 */
class ZonesTest extends NamedDesks {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int OPENS = 7;
  private static final int CUT_OFF = 16;
  private static final int LAST_HOUR = 36;

  private final int day = (int) (net.nowMillis / SettlementDate.DAY_MILLIS) + 2;
  private int zoneHours;

  /**
   * What one side states. With no {@code time} it has the plain day, and {@code until} may be null.
   */
  private record Stated(Integer time, Integer until) {
    static Stated draw(SplittableRandom random) {
      Integer time = random.nextBoolean() ? null : random.nextInt(24);
      boolean byTheDay = time == null && random.nextBoolean();
      return new Stated(
          time, byTheDay ? null : random.nextInt(time == null ? OPENS : time, LAST_HOUR) + 1);
    }

    boolean allows(int hour) {
      return until == null
          ? hour % 24 >= OPENS && hour % 24 < CUT_OFF
          : hour >= (time == null ? OPENS : time) && hour < until;
    }
  }

  private record Trade(Stated seller, Stated buyer, int released, Handle sale, Handle purchase) {
    String expected() {
      return IntStream.range(released, LAST_HOUR)
          .filter(hour -> seller.allows(hour) && buyer.allows(hour))
          .mapToObj(hour -> "at " + hour)
          .findFirst()
          .orElse("never");
    }

    boolean canMatch() {
      return IntStream.range(0, LAST_HOUR)
          .anyMatch(hour -> seller.allows(hour) && buyer.allows(hour));
    }
  }

  static IntStream zones() {
    return IntStream.rangeClosed(-12, 14);
  }

  @ParameterizedTest
  @MethodSource("zones")
  void aTradeSettlesOnlyWithinBothSidesHours(int hours) {
    zoneHours = hours;
    publishCalendar();
    SplittableRandom random = new SplittableRandom(47);
    List<Trade> trades = IntStream.range(0, 60).mapToObj(id -> instruct("T" + id, random)).toList();
    talk();
    net.pass(10_000);
    assertThat(trades).allMatch(trade -> isMatched(trade.sale) == trade.canMatch());

    for (int hour = 0; hour <= LAST_HOUR; hour++) {
      net.tickAt(at(hour) - 1_000);
      net.pass(1_000);
      for (Trade trade : trades) {
        if (trade.released == hour) {
          hold(trade.sale, false);
          hold(trade.purchase, false);
        }
      }
      talk();
      net.pass(10_000);
    }
    for (Trade trade : trades) {
      assertThat(List.of(outcome(trade.sale), outcome(trade.purchase)))
          .as("%s", trade)
          .containsOnly(trade.expected());
    }
  }

  private void publishCalendar() {
    int cutOff = 3_600 * CUT_OFF;
    var calendar =
        new BusinessCalendar(
            "",
            List.of(new BusinessCalendar.Offset(0, 3_600 * zoneHours)),
            0x7f,
            List.of(),
            new BusinessCalendar.Hours(3_600 * OPENS, cutOff, cutOff, cutOff));
    net.acknowledgeAll();
    net.apply("M", new Command.Publish(calendar, Revision.ANY));
    net.pass(100);
  }

  private Trade instruct(String id, SplittableRandom random) {
    Stated seller = Stated.draw(random);
    Stated buyer = Stated.draw(random);
    boolean sellerHolds = random.nextBoolean();
    return new Trade(
        seller,
        buyer,
        random.nextBoolean() ? 0 : random.nextInt(24),
        send(sale().id(id), seller, sellerHolds),
        send(purchase().id(id), buyer, !sellerHolds));
  }

  private Handle send(Draft draft, Stated stated, boolean held) {
    SettlementDate date =
        stated.time == null
            ? SettlementDate.ofDay(day)
            : new SettlementDate.Moment(at(stated.time), 60 * zoneHours);
    Until until =
        stated.until == null
            ? new Until.CutOff(date)
            : new Until.Stated(new Deadline(at(stated.until)));
    return net.instruct(draft.ledger, draft.order().deferred(date, held).ending(until));
  }

  private long at(int hour) {
    return (24L * day + hour - zoneHours) * HOUR_MILLIS;
  }

  private String outcome(Handle side) {
    return side.status() == Status.SETTLED
        ? "at " + Math.floorDiv(side.now().finishedMillis() - at(0), HOUR_MILLIS)
        : "never";
  }
}
