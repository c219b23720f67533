package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;

/** Much time passes between the moment to which books go back and the moment when they serve. */
class OldBooksTest extends RebuildFixture {
  private static final LedgerName BANK = new LedgerName("bank2");
  private static final long DAY_MILLIS = 24 * 3_600_000L;

  @Test
  void aRebuildsLostSpanBeginsBeforeTheWaitForAParent() {
    long wentBackToMillis = goBackAndWaitForTheBank();

    net.apply("beta", new Command.Compared(BANK, 2, 2));
    net.restoreTwin("beta");
    net.apply("beta", new Rebuilding.Begin(net.nowMillis, List.of()));

    assertThat(beta().rebuild().lostFromMillis()).isEqualTo(wentBackToMillis);
  }

  @Test
  void soDoesThatOfAHaltWhoseLossIsAccepted() {
    long wentBackToMillis = goBackAndWaitForTheBank();

    net.apply("beta", new Protecting.Halted(Protecting.Cause.OUTDATED));
    restore();

    assertThat(isInDoubtUntil(wentBackToMillis + 1_000)).isTrue();
    assertThat(isInDoubtUntil(wentBackToMillis)).isFalse();
  }

  @Test
  void butNotBeforeAWaitThatTheParentEndedByConfirmingTheBooks() {
    long wentBackToMillis = goBackAndWaitForTheBank();
    net.apply("beta", new Command.Compared(BANK, 0, 0));

    restore();

    assertThat(isInDoubtUntil(wentBackToMillis + 1_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMoveThatWaitsInADayOldBackupCanStillBeApproved(boolean isRebuilt) {
    AccountPath other = new AccountPath("other");
    Order order = new Order.Move(MAIN, other, new Leg(EURO, new Amount(10)));
    Command.Instruct move = new Command.Instruct(CLIENT, new Reference("move"), order, null);
    Result inDoubt = new Result.Refused(Refusal.MOVE_IN_DOUBT, Field.NONE);
    rebuild("beta");
    assertThat(net.apply("beta", move)).isEqualTo(inDoubt);
    net.apply("beta", new Command.Open(other));
    goOn("beta");
    backUp();
    assertThat(decideMove("beta", move.reference(), true)).isEqualTo(Result.DONE);
    net.nowMillis += DAY_MILLIS + 1;

    if (isRebuilt) {
      rebuild("beta");
    } else {
      net.goBack("beta", backups.get("beta"));
      restore();
    }

    assertThat(net.apply("beta", move)).isEqualTo(inDoubt);
    assertThat(decideMove("beta", move.reference(), true)).isEqualTo(Result.DONE);
    assertThat(net.holding("beta", other, EURO).balance().units()).isEqualTo(10);
  }

  /** Returns the time of those books. */
  private long goBackAndWaitForTheBank() {
    net.goBack("beta", backups.get("beta"));
    long wentBackToMillis = beta().nowMillis();
    net.nowMillis += 20_000;
    net.apply("beta", new Command.Unheard(BANK));
    net.apply("beta", new Command.Tick());
    return wentBackToMillis;
  }

  private void restore() {
    net.apply("beta", new Command.Restored());
    beta().config().neighbours().forEach(one -> net.apply("beta", new Command.Compared(one, 0, 0)));
    net.nowMillis += 1_000;
    net.apply("beta", new Command.Tick());
  }

  private boolean isInDoubtUntil(long millis) {
    return beta().historyOf(null).isInDoubt(new StatementQuery(null, null, 0, millis));
  }

  private Ledger beta() {
    return net.ledgers.get("beta");
  }
}
