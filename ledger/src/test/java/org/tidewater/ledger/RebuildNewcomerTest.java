package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** A bank joins after its parent's backup, and is away when that parent is first rebuilt. */
class RebuildNewcomerTest extends RebuildFixture {

  @ParameterizedTest
  @CsvSource({"C, 2", "bank1, 3"})
  void theSecondRebuildTakesItsLegFromSuspense(String parent, int depth) {
    Newcomer late =
        new Newcomer(
            new LedgerName("late"),
            Role.BANK,
            Map.of(Tree.CASH, depth),
            Ladder.DEFAULT,
            List.of("a", "b", "c"),
            "contact");
    net.apply(parent, new Command.Admit(late));
    net.add(
        new TestNetwork(Limits.DEFAULT, "bank1 - C", "late - " + parent)
            .ledgers
            .get("late")
            .config());
    net.pass(1_000);
    assertThat(pay("beta", "late").status()).isEqualTo(Status.SETTLED);
    Ledger away = net.ledgers.remove("late");
    rebuild(parent);
    backUp();

    net.ledgers.put("late", away);
    net.apply(parent, new Command.Restored(List.of(late)));
    net.apply(parent, new Rebuilding.Begin(++net.nowMillis, List.of(late)));
    askAgain(List.of(parent));

    assertThat(List.of(omnibus("C", "bank2", EURO), omnibus(parent, "late", EURO)))
        .containsExactly(950L, 50L);
    assertThat(net.health(parent).alarms()).containsOnlyKeys(Alarm.REBUILT);
  }
}
