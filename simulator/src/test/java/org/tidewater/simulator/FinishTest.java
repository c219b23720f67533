package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;

/** The closing reads are compared with every outcome, so nothing may be sent after they begin. */
class FinishTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 5_000})
  void aPlannedRepeatOfARefusedRequestIsSentAndJudged(long delayMillis) {
    Simulation sim = Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice", "bob")), 1);
    LedgerName root = sim.ledger(TopologyBuilder.DEPOSITORY);
    AccountPath account = Simulation.mainAccount(root);
    Leg leg = new Leg(SHARES, new Amount(100));
    SimulatedParty redemption = sim.clients().prepare(root, new Order.Redeem(account, leg));
    sim.clients().instruct(redemption);
    sim.heal();
    assertThat(redemption.refusal()).contains(Refusal.INSUFFICIENT_BALANCE);
    sim.clients().instruct(sim.clients().prepare(root, new Order.Issue(account, leg)));
    sim.heal();

    SimulatedParty anew = sim.clients().prepare(root, redemption.order());
    sim.after(delayMillis, () -> sim.clients().instruct(redemption));
    sim.after(delayMillis, () -> sim.clients().instruct(anew));
    sim.finish();

    assertThat(redemption.isSettled()).isFalse();
    assertThat(anew.isSettled()).isTrue();
  }
}
