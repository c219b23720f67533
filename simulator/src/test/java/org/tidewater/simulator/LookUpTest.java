package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.TopologyBuilder;

/** What the buyer is shown while its custodian is cut off, and the seller knows the outcome. */
class LookUpTest {
  private final Simulation sim = Scripts.funded();
  private final List<Instruction> shown = new ArrayList<>();

  @Test
  void itIsNeverLockedAndOnceOverdueItIsDecidedWithTheSharesToCome() {
    sim.history()
        .listen(
            new ClientHistory.Listener() {
              @Override
              public void shown(
                  SimulatedParty party,
                  Instruction instruction,
                  long beganMicros,
                  long shownMillis) {
                assertThat(instruction.status().isFinal() || instruction.isOverdue(shownMillis))
                    .isTrue();
                shown.add(instruction);
              }
            });
    Deal trade = Scripts.sell(sim);
    sim.runUntilSent("alice", Message.Claim.class);
    Scripts.clog(sim, TopologyBuilder.DEPOSITORY, "bob-custodian");
    sim.runUntil("the seller is told", trade.deliverer()::isSettled);

    lookUp(trade.receiver());
    assertThat(shown).singleElement().matches(Instruction::isDecided);

    sim.runFor(15_000);
    lookUp(trade.receiver());
    assertThat(shown.getLast().standing().legToCome()).isEqualTo(Tree.SECURITIES);

    sim.heal();
    lookUp(trade.receiver());
    assertThat(shown.getLast().status()).isEqualTo(Status.SETTLED);
    sim.finish();
  }

  private void lookUp(SimulatedParty party) {
    sim.runFor(1);
    sim.clients().lookUp(party, sim.leader("bob"));
    sim.clients().list(party.ledger(), sim.leader("bob"));
    sim.runFor(5_000);
  }
}
