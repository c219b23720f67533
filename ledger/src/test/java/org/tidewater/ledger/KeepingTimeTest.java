package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** No posting is dropped before an alarm has stood, under each keeping time. */
class KeepingTimeTest {
  private static final long DAY_MILLIS = 24 * 3_600_000L;
  private static final AccountPath MAIN = new AccountPath("main");

  private final LedgerConfig config =
      TestNetwork.standard(Limits.DEFAULT).ledgers.get("C").config();
  private Ledger ledger = new Ledger(config, new HeapShelf(), Salt.NONE);
  private int day;

  KeepingTimeTest() {
    apply(new Command.Open(MAIN));
  }

  @Test
  void theAlarmStandsForAMonthBeforeTheFirstGoes() {
    assertWarnedAndDroppedAfter(400);
  }

  @Test
  void aRaiseEndsItAndKeepsThemForTenYears() {
    liveUntil(() -> ledger.oldPostings().expiring());

    assertThat(apply(new Command.RaiseLimit(Limit.POSTINGS_DAYS, 3_653))).isEqualTo(Result.DONE);
    assertThat(apply(new Command.RaiseLimit(Limit.POSTINGS_DAYS, 500)))
        .isInstanceOf(Result.Refused.class);
    ledger = Ledger.restore(config, ledger.snapshot(), ledger.shelf(), Salt.NONE);

    assertThat(ledger.oldPostings().expiring()).isFalse();
    assertWarnedAndDroppedAfter(3_653);
  }

  @Test
  void noneGoesAfterALossUntilTheOperatorHasStatedAKeepingTime() {
    liveUntil(() -> ledger.oldPostings().expiring());
    apply(new Command.Restored());
    apply(new Protecting.Closed());
    config.neighbours().forEach(one -> apply(new Command.Compared(one, 0, 0)));
    long epoch = ledger.loss().epoch();
    apply(Command.InEpoch.of(epoch, new Command.Restrict(null, false, Revision.ANY)));
    apply(Command.InEpoch.of(epoch, new Command.ClearAlarms(ledger.alarmRevision())));

    liveUntil(() -> day == 600);
    assertThat(ledger.postings().keptFromMillis()).isZero();

    int days = ledger.limits().of(Limit.POSTINGS_DAYS);
    apply(Command.InEpoch.of(epoch, new Command.RaiseLimit(Limit.POSTINGS_DAYS, days)));
    liveUntil(() -> day == 660);
    assertThat(ledger.postings().keptFromMillis()).isPositive();
  }

  private void assertWarnedAndDroppedAfter(int days) {
    liveUntil(() -> ledger.oldPostings().expiring());
    int warned = day;
    assertThat(ledger.postings().keptFromMillis()).isZero();

    liveUntil(() -> ledger.postings().keptFromMillis() > 0);

    assertThat(day).isGreaterThan(days).isGreaterThan(warned + 30);
    assertThat(ledger.oldPostings().expiring()).isFalse();
  }

  private void liveUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(++day).isLessThan(4_000);
      Order issue = new Order.Issue(MAIN, new Leg(Asset.of("EUR"), new Amount(1)));
      apply(new Command.Instruct(new ClientId("desk"), new Reference("r" + day), issue, null));
    }
  }

  private Result apply(Command command) {
    return ledger.apply(1_800_000_000_000L + day * DAY_MILLIS, command);
  }
}
