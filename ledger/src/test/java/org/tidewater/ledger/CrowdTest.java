package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;

/** Work on all of a ledger's instructions at once is done in short steps. */
class CrowdTest {
  private static final int CROWD = 6_000;

  private final TestNetwork net = TestNetwork.standard();
  private final long dateMillis = net.nowMillis + 1_000;
  private final Deadline deadline = net.in(60_000);

  @Test
  void aSettlementDateOpensOverSeveralEntries() {
    instructCrowd(dateMillis, false);

    net.tickAt(dateMillis - 1);
    assertThat(net.health("alpha").expects()).isZero();
    for (int before = 0; before < CROWD; before = net.health("alpha").expects()) {
      net.pass(20);
      assertThat(net.health("alpha").expects()).isBetween(before + 1, before + 1_050);
      if (before < 100) {
        net.restoreTwin("alpha");
      }
    }
    assertThat(net.nowMillis).isLessThan(dateMillis + 1_000);
  }

  @Test
  void oneCreditWakesALongLineOverSeveralEntries() {
    for (int i = 0; i < CROWD; i++) {
      net.sell("alpha", 1, 1);
    }
    net.fund("alpha", SHARE, CROWD);

    for (int before = 0; before < CROWD; net.pass(10)) {
      int woken = net.health("alpha").expects();
      assertThat(woken).isLessThanOrEqualTo(before + 1_000);
      before = woken;
      if (net.nowMillis % 50 < 10) {
        net.restoreTwin("alpha");
      }
      assertThat(net.nowMillis).isLessThan(dateMillis);
    }
  }

  @Test
  void aNewcomerDoesNotTakeWhatALongLineHasYetToBeGiven() {
    List<Handle> line = Stream.generate(() -> net.sell("alpha", 1, 1)).limit(CROWD).toList();
    net.fund("alpha", SHARE, CROWD);
    assertThat(line.getLast().status()).isEqualTo(Status.SHORT);

    Handle newcomer = net.sell("alpha", 1, 1);
    assertThat(newcomer.status()).isEqualTo(Status.SHORT);
    net.pass(120);
    assertThat(line.getLast().status()).isEqualTo(Status.PENDING);
    assertThat(newcomer.status()).isEqualTo(Status.SHORT);
  }

  @Test
  void oneCutOffExpiresThemOverSeveralEntries() {
    List<Handle> crowd = instructCrowd(0, true);

    assertSpreadFrom(
        Ladder.DEFAULT.expiryMillis(deadline),
        () -> CROWD - net.health("alpha").openInstructions());
    assertThat(crowd).allMatch(party -> party.status() == Status.EXPIRED);
  }

  @Test
  void theMostThatARaisedLimitAllowsExpireByTheirDeadline() {
    int raised = 10 * Limits.DEFAULT.openInstructions();
    net.apply("alpha", new Command.RaiseLimit(Limit.OPEN_INSTRUCTIONS, raised));
    instructCrowd(0, true);
    long expiryMillis = Ladder.DEFAULT.expiryMillis(deadline);

    // This crowd may take its share of the time between expiry and deadline.
    net.tickAt(expiryMillis + (deadline.epochMillis() - expiryMillis) * CROWD / raised);
    assertThat(net.health("alpha").openInstructions()).isZero();
  }

  /**
   * The longest outage that the ladder allows, and then with skew. Each commit is a distant one.
   */
  @ParameterizedTest
  @ValueSource(ints = {3_000, 4_000})
  void afterAnOutageAFullLedgerExpiresByItsDeadline(int lostMillis) {
    int full = Limits.DEFAULT.openInstructions();
    for (int open = CROWD; open <= full; open += CROWD) {
      instructCrowd(0, true);
    }
    long backMillis = Ladder.DEFAULT.expiryMillis(deadline) + lostMillis;
    for (long millis = backMillis; millis < deadline.epochMillis(); millis += 80) {
      net.tickAt(millis);
    }

    assertThat(net.health("alpha").openInstructions()).isZero();
  }

  @Test
  void aGapInTheLogDoesNotPutTheOutcomesPastTheDeadline() {
    instructCrowd(0, true);
    net.tickAt(deadline.epochMillis() - 1);

    assertThat(net.health("alpha").openInstructions()).isZero();
  }

  @Test
  void aListingTakesSeveralStepsAndAllowsForChangesBetweenThem() {
    List<Handle> crowd = instructCrowd(0, true);
    Scan<OpenInstructions> scan =
        net.ledgers
            .get("alpha")
            .openInstructions(
                new OpenInstructions.Query(
                    Subtree.WHOLE, EnumSet.allOf(Stage.class), null, null, null, null, null, CROWD),
                net.nowMillis);

    assertThat(scan.step()).isEmpty();
    crowd.getFirst().cancel();
    crowd.getLast().cancel();
    OpenInstructions page = scan.finish();

    assertThat(page.counts()).isEqualTo(Map.of(Stage.HELD, CROWD - 1));
    assertThat(page.rows())
        .hasSize(CROWD - 1)
        .allMatch(row -> row.instruction().status() == Status.HELD)
        .noneMatch(row -> row.instruction().reference().equals(crowd.getLast().first.reference()));
  }

  /** A twin that is restored in the middle must keep the same pace. */
  private void assertSpreadFrom(long dueMillis, IntSupplier done) {
    net.tickAt(dueMillis - 1);
    assertThat(done.getAsInt()).isZero();
    net.tickAt(dueMillis);
    assertThat(done.getAsInt()).isEqualTo(1_050);
    net.restoreTwin("alpha");
    assertThat(net.ledgers.get("alpha").nextTimerMillis()).isEqualTo(dueMillis + 1);
    net.tickAt(dueMillis + 10);
    assertThat(done.getAsInt()).isEqualTo(1_550);
    net.restoreTwin("alpha");
    net.tickAt(dueMillis + 100);
    assertThat(done.getAsInt()).isEqualTo(CROWD);
  }

  private List<Handle> instructCrowd(long notBeforeMillis, boolean held) {
    Order order =
        new Order.Settle(Side.RECEIVE, split(SHARE, 1), null, deadline, Scope.NETWORK, 0, null)
            .deferred(notBeforeMillis, held);
    return Stream.generate(() -> net.instruct("alpha", order)).limit(CROWD).toList();
  }
}
