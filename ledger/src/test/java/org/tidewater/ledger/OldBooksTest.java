package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.protocol.value.LedgerName;

/** Much time passes between the moment to which books go back and the moment when they serve. */
class OldBooksTest extends RebuildFixture {
  private static final LedgerName BANK = new LedgerName("bank2");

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
