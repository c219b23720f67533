package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.LookUp;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.cheat.Interception;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;

/**
 * Who hears of a fund's look-up, while it has work open both inside its institution and outside.
 */
class InternalLookUpTest {
  private static final ClientId DESK = new ClientId("desk");

  private final Simulation sim =
      Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice").fund("fund", "alice")), 1);
  private final LedgerName fund = sim.ledger("fund");
  private final List<String> asked = new ArrayList<>();

  @Test
  void aSyncStopsAtTheLedgerThatDecides() {
    watch("fund", "alice");
    watch("alice", "alice-custodian");
    Instruction outside = expect("outside", Scope.NETWORK);
    Instruction inside = expect("inside", Scope.internal(1));
    sim.runFor(1_000);
    asked.clear();

    lookUp(inside);
    assertThat(asked).containsOnly("alice");

    lookUp(outside);
    assertThat(asked).containsOnly("alice", "alice-custodian");
  }

  private void watch(String child, String parent) {
    Interception.place(
        sim.cluster(),
        sim.ledger(child),
        sim.ledger(parent),
        frame -> {
          if (frame instanceof LinkFrame.Sync) {
            asked.add(parent);
          }
          return frame;
        });
  }

  private Instruction expect(String reference, Scope scope) {
    Split share = Split.of(TopologyBuilder.SHARES, new Amount(1), Simulation.mainAccount(fund));
    Order order =
        new Order.Settle(Side.RECEIVE, share, null, sim.deadlineIn(600_000), scope, 0, null);
    Secret secret = new Secret(1, 2, 3, reference.hashCode());
    Command.Request request = new Command.Instruct(DESK, new Reference(reference), order, secret);
    List<Result> results = call((replica, done) -> replica.submit(List.of(request), done));
    return ((Result.Accepted) results.getFirst()).instruction();
  }

  private void lookUp(Instruction own) {
    Instruction fresh =
        call((replica, done) ->
            LookUp.freshen(replica, DESK, own, (_, _) -> fail("no leg is to come"), done));
    assertThat(fresh.reference()).isEqualTo(own.reference());
  }

  private <T> T call(BiConsumer<Replica, Consumer<Answer<T>>> call) {
    List<Answer<T>> answers = new ArrayList<>();
    sim.leader("fund").call(fund, replica -> call.accept(replica, answers::add));
    sim.runUntil("the fund answers", () -> !answers.isEmpty());
    return ((Answer.Ok<T>) answers.getFirst()).value();
  }
}
