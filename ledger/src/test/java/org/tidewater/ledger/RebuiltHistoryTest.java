package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.MAIN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.audit.Findings;
import org.tidewater.ledger.audit.ParentStatement;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.posting.AccountHistory;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Two purchases are lost, and their debits are booked again in the other order. */
class RebuiltHistoryTest extends RebuildFixture {
  private long betweenMillis;

  @BeforeEach
  void loseTwoPurchases() {
    net.pass(1_000);
    Handle first = trade("beta", 40, 400);
    net.pass(1_000);
    betweenMillis = net.nowMillis;
    net.pass(1_000);
    Handle second = trade("beta", 10, 100);
    net.pass(1_000);
    rebuild("beta");
    for (Handle lost : List.of(second, first)) {
      net.apply("beta", new Clearing.Allocate(lost.first.hash(), null, MAIN));
    }
    goOn("beta");
  }

  @Test
  void anHonestStatementOfAnyPeriodAgreesAndAFalseOneDoesNot() {
    assertThat(faults(0, betweenMillis, 0)).isEmpty();
    assertThat(faults(betweenMillis, Long.MAX_VALUE, 0)).isEmpty();
    assertThat(faults(0, betweenMillis, 1)).isNotEmpty();
    assertThat(faults(betweenMillis, Long.MAX_VALUE, 1)).isNotEmpty();
  }

  @Test
  void aPeriodThatBeginsOrEndsInALostSpanStaysInDoubtAfterAnotherRebuild() {
    backUp();
    net.pass(1_000);
    rebuild("beta");
    AccountHistory history = net.ledgers.get("beta").historyOf(null);
    long laterMillis = net.nowMillis + 1;

    assertThat(history.isInDoubt(new StatementQuery(null, null, 0, betweenMillis))).isTrue();
    assertThat(history.isInDoubt(new StatementQuery(null, null, betweenMillis, laterMillis)))
        .isTrue();
    assertThat(history.isInDoubt(new StatementQuery(null, null, 0, laterMillis))).isFalse();
  }

  @Test
  void soDoesOneAfterARestoreThatNeedsNoRebuild() {
    rebuild("beta");
    StatementQuery period = new StatementQuery(null, null, 0, net.nowMillis + 1_000);
    net.apply("beta", new Command.Restored());
    List.of("cust2", "bank2")
        .forEach(one -> net.apply("beta", new Command.Compared(new LedgerName(one), 0, 0)));

    net.nowMillis += 2_000;
    net.apply("beta", new Command.Tick());

    AccountHistory history = net.ledgers.get("beta").historyOf(null);
    assertThat(history.isInDoubt(period)).isTrue();
    assertThat(history.isInDoubt(new StatementQuery(null, null, 0, net.nowMillis + 1))).isFalse();
  }

  private Set<Findings.Check> faults(long fromMillis, long toMillis, long error) {
    AccountPath omnibus = AccountPath.omnibusOf(new LedgerName("beta"));
    StatementReader reader =
        new StatementReader(
            net.ledgers.get("bank2").postings(),
            new StatementQuery(omnibus, null, fromMillis, toMillis));
    Map<Asset, Long> opening = reader.balances();
    List<Settlement> movements = new ArrayList<>();
    Stream.generate(reader::nextMovement)
        .takeWhile(Objects::nonNull)
        .forEach(one -> movements.add(Settlement.of(one.cause().childPosition(), one)));
    Settlement last = movements.removeLast();
    movements.add(
        new Settlement(last.position(), last.asset(), last.amount() + error, last.hash()));
    Map<Asset, Long> closing = new TreeMap<>(opening);
    movements.forEach(one -> closing.merge(one.asset(), one.amount(), Long::sum));

    Auditor auditor = new Auditor(net.ledgers.get("beta").export(), List.of());
    var _ =
        auditor.reconcile(
            new ParentStatement(
                new LedgerName("bank2"),
                omnibus,
                null,
                fromMillis == 0,
                0,
                opening,
                movements.iterator(),
                () -> closing));
    return auditor.findings().failed();
  }
}
