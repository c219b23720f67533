package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.value.Scope;

/** When a short payment that a dividend funds goes ahead, as its receiver sees that. */
class DividendPauseTest {
  private static final long MINUTE = 60_000;

  /** alpha's main account earns 370, and has no cash until then. */
  private static final class Story extends ActionFixture {
    private final AtomicLong paidMillis = new AtomicLong();

    Story(int accountsBefore) {
      fundAndBackUp();
      openAccounts();
      fundAgent(1_000);
      for (int number = 0; number < accountsBefore; number++) {
        net.apply("alpha", new Command.Open(new AccountPath("fund/a" + number)));
      }
      announce();
      net.afterEach =
          name -> {
            if (name.equals("alpha") && view(name).status() == ActionView.Status.PAID) {
              paidMillis.compareAndSet(0, net.nowMillis);
            }
          };
    }

    Handle owe(long cents, long deadlineMillis) {
      Order.Settle receipt =
          new Order.Settle(
              Side.RECEIVE,
              null,
              TestNetwork.split(EURO, cents),
              net.in(deadlineMillis),
              Scope.NETWORK,
              0,
              null);
      Handle receiver = net.instruct("beta", receipt);
      net.run();
      return net.buy("alpha", receiver);
    }

    long pauseEndMillis(Handle payment) {
      net.restoreTwin("alpha");
      return payment.now().standing().pausedUntilMillis();
    }
  }

  @ParameterizedTest
  @CsvSource({"FULL, 600, 1200, 3600", "FULL, 20, 280, 540", "MINUTE, 600, 20, 60"})
  void itsPauseEndsAtTheSameMomentHoweverLongThePassTook(
      PausePolicy policy, long deadlineMinutes, long leastSeconds, long mostSeconds) {
    Story small = new Story(0);
    Story large = new Story(9_000);
    List<Long> ends = new ArrayList<>();
    for (Story story : List.of(small, large)) {
      story.net.apply("alpha", new Command.SetPause(Subtree.WHOLE, policy, Revision.ANY));
      Handle payment = story.owe(300, deadlineMinutes * MINUTE);
      story.payAndWait();
      ends.add(story.pauseEndMillis(payment));
    }

    assertThat(large.paidMillis.get()).isGreaterThan(small.paidMillis.get());
    assertThat(ends.getLast()).isEqualTo(ends.getFirst());
    assertThat(ends.getFirst() - small.paidMillis.get())
        .isBetween(leastSeconds * 1_000, mostSeconds * 1_000);
  }

  @Test
  void oneThatAnotherCreditFundsAloneIsNotHeldBack() {
    Story story = new Story(0);
    Handle payment = story.owe(5_000, 60 * MINUTE);
    story.payAndWait();
    story.net.fund("alpha", EURO, 5_000);
    story.net.pass(1_000);

    assertThat(payment.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void withPausesOffItGoesAtOnce() {
    Story story = new Story(0);
    story.net.apply("alpha", new Command.SetPause(Subtree.WHOLE, PausePolicy.OFF, Revision.ANY));
    Handle payment = story.owe(300, 60 * MINUTE);
    story.payAndWait();

    assertThat(payment.status()).isEqualTo(Status.SETTLED);
  }
}
