package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.files.iso.Sese024;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** Times, deadlines and advices mean the same in every zone. Each day opens at 07:00. */
@ParameterizedClass
@MethodSource("zones")
class DatesInZonesTest {
  private static final LocalDate DAY = LocalDate.parse("2031-03-18");
  private static final HashLock HASH = new HashLock(1, 2, 3, 4);

  private final ZoneOffset zone;
  private final Rulebook rules;

  DatesInZonesTest(int hours) {
    zone = ZoneOffset.ofHours(hours);
    var calendar =
        new BusinessCalendar(
            "",
            List.of(new BusinessCalendar.Offset(0, zone.getTotalSeconds())),
            0x7f,
            List.of(),
            new BusinessCalendar.Hours(7 * 3_600, 16 * 3_600, 16 * 3_600, 16 * 3_600));
    rules = new Rulebook(calendar, 1, List.of(), 0, InstrumentList.NONE);
  }

  static IntStream zones() {
    return IntStream.rangeClosed(-12, 14);
  }

  @Test
  void aTimeOpensThenAndEndsWithItsLocalDay() {
    for (int hour = 0; hour < 24; hour++) {
      Order.Settle order = order(receipt(at(hour).toString(), null));
      assertThat(rules.calendar().opensMillis(order.date()) - millis(hour)).isBetween(0L, 1L);
      assertThat(order.deadline().epochMillis()).isEqualTo(millis(24) - 1_000);

      InstructionRequest shown = InstructionViews.request("r", order);
      assertThat(shown.deadline()).isNull();
      assertThat(order(shown)).isEqualTo(order);
      assertThat(order.isRepeatedBy(Orders.settle(shown))).as("under another calendar").isTrue();
    }
  }

  @Test
  void aDeadlineIsAbsentOnlyIfNoneWasStated() {
    assertThat(InstructionViews.request("r", order(receipt(DAY.toString(), null))).deadline())
        .isNull();
    for (int hour = 8; hour < 24; hour++) {
      String stated = at(hour).minusSeconds(1).toString().replace("Z", "+00:00");
      Order.Settle order = order(receipt(DAY.toString(), stated));
      assertThat(order.statedDeadline().epochMillis()).isEqualTo(millis(hour) - 1_000);

      assertThat(order(InstructionViews.request("r", order))).isEqualTo(order);

      InstructionRequest taker =
          receipt(null, stated).with(InstructionField.TICKET, order.ticketFor(HASH).text());
      assertThat(order(taker).deadline()).isEqualTo(order.deadline());
    }
  }

  @Test
  void aVersionIsKnownByTimesThatNoCalendarChanges() {
    for (int hour = 0; hour < 24; hour++) {
      OffsetDateTime time = at(hour);
      LocalDate utcDay = SettlementDay.of(time.toInstant());
      Order.Settle copy = order(receipt(time.toString(), null));
      assertIsCopyOf(
          copy,
          copy.deferred(
                  SettlementDate.decode(
                      millis(hour), utcDay.equals(DAY) ? 0 : zone.getTotalSeconds() / 60),
                  false)
              .withDeadline(
                  new Deadline(lastSecond(utcDay.isAfter(DAY) ? utcDay : DAY).toEpochMilli())));
    }
    assertIsCopyOf(
        order(receipt(DAY.toString(), lastSecond(DAY).atOffset(zone).toString())),
        order(receipt(DAY.toString(), null)));
  }

  private static void assertIsCopyOf(Order.Settle copy, Order.Settle stored) {
    ClientId client = new ClientId("desk");
    Reference reference = new Reference("r");
    assertThat(Subject.version(client, reference, copy))
        .isEqualTo(Subject.version(client, reference, stored));
  }

  @Test
  void aFileTakesItsTicketsDeadlineOnlyOnItsLocalDay() {
    FileRules files = new FileRules(InstrumentList.NONE, rules.calendar(), _ -> false, () -> null);
    for (int hour = -3; hour < 28; hour++) {
      Ticket ticket = order(receipt(null, at(hour).toString())).ticketFor(HASH);
      assertThat(files.endOfDayUnless(ticket, SettlementDate.ofDay(DAY.toEpochDay())) == null)
          .isEqualTo(hour >= 0 && hour < 24);
    }
    Ticket dated = order(receipt(DAY.toString(), null)).ticketFor(HASH);
    assertThat(files.endOfDayUnless(dated, SettlementDay.stated(at(10).toString()))).isNull();
  }

  @Test
  void anAdviceGoesByTheLocalDay() {
    Instruction open =
        new Instruction(
            new Reference("r"),
            order(receipt(DAY.toString(), at(48).toString())),
            HASH,
            Status.PENDING,
            false,
            0,
            0,
            0,
            new Milestones(millis(-24), millis(48), 0, 0, 0, 0, 0),
            new Standing(
                Standing.Cause.OTHER_SIDE, false, Revision.FIRST, 0, Revision.FIRST, null, 0));
    for (int hour = -3; hour < 28; hour++) {
      Instant now = at(hour).toInstant();
      InstructionState state = InstructionViews.state(new ClientId("desk"), open, millis(hour));
      String advice =
          new String(
              Writer.one(out -> Sese024.write(out, state, now, new PublishedMarket(rules))), UTF_8);
      assertThat(List.of(advice.contains("FUTU"), advice.contains("Flng")))
          .as("at %d", hour)
          .containsExactly(hour < 7, hour >= 24);
    }
  }

  private OffsetDateTime at(int hour) {
    return DAY.atStartOfDay().atOffset(zone).plusHours(hour);
  }

  private long millis(int hour) {
    return at(hour).toInstant().toEpochMilli();
  }

  private Order.Settle order(InstructionRequest request) {
    return Orders.settle(request, new LedgerName("alder"), rules);
  }

  private static InstructionRequest receipt(String date, String deadline) {
    return InstructionRequest.receive("r", Instant.EPOCH)
        .leg(Asset.of("XS0000000017"), 10, "desk")
        .settlementDate(date)
        .build()
        .with(InstructionField.DEADLINE, deadline);
  }

  private static Instant lastSecond(LocalDate day) {
    return Instant.parse(day + "T23:59:59Z");
  }
}
