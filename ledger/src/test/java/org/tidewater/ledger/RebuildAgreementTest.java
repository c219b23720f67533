package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.LedgerName;

/** A neighbour's evidence lacks a payment, as a fault might cause, and its totals have it. */
class RebuildAgreementTest extends RebuildFixture {
  @ParameterizedTest
  @CsvSource({"fund1, alpha", "alpha, bank1", "bank1, C"})
  void aLedgerThatDiffersFromItsParentNeverServes(String lost, String parent) {
    pay("beta", "fund1");
    leaveOutPostingsOf(parent);

    rebuildAsFarAsPossible(List.of(lost));
    net.apply(lost, new Command.ClearAlarms(Revision.ANY));

    assertThat(net.health(lost).alarms()).containsKey(Alarm.OMNIBUS_MISMATCH);
    assertThat(net.ledgers.get(lost).recovery().isServing()).isFalse();

    lies.clear();
    rebuild(lost);
    assertThat(net.health(lost).alarms()).doesNotContainKey(Alarm.OMNIBUS_MISMATCH);
  }

  @Test
  void aRootStopsEachChildThatDiffersUntilItIsResumed() {
    pay("beta", "alpha");
    leaveOutPostingsOf("bank1");
    leaveOutPostingsOf("bank2");
    LedgerName child = new LedgerName("bank2");

    rebuild("C");
    goOn("C");

    assertThat(net.health("C").alarms()).containsEntry(Alarm.CHILD_DIFFERS, 2L);
    assertThat(net.ledgers.get("C").closures().isSuspended(child)).isTrue();
    assertThat(read("C", AccountPath.omnibusOf(child), TestNetwork.EURO))
        .isInstanceOf(Balances.Refused.class);

    net.apply("C", new Command.Restrict(child, false, Revision.ANY));
    assertThat(net.health("C").alarms()).containsEntry(Alarm.CHILD_DIFFERS, 1L);
  }

  private void leaveOutPostingsOf(String witness) {
    lies.put(witness, _ -> List.of());
    statesTotalsWithLies = true;
  }
}
