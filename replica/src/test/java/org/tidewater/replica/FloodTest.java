package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.config.Tuning;

/** Nineteen of the largest batches reach a leader at once. */
class FloodTest {
  private static final int BATCHES = 19;

  private final Rig rig = new Rig(1, 3, Tuning.DEFAULT, Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final List<Answer<List<Result>>> answers = new ArrayList<>();
  private final List<Integer> refused = new ArrayList<>();

  @Test
  void noTurnAppliesMoreThanOne() {
    flood();
    while (answers.size() < BATCHES) {
      int before = answers.size();
      rig.run(1);
      assertThat(answers.size() - before).isLessThanOrEqualTo(1);
    }

    assertThat(answers).allMatch(Answer.Ok.class::isInstance);
  }

  @Test
  void thoseThatCannotBeTakenInTimeAreRefusedAndNeverAct() {
    rig.latencyMillis = 60;
    flood();
    rig.run(6_000);

    assertThat(hasActed(0)).isTrue();
    assertThat(refused).isNotEmpty().noneMatch(this::hasActed);
    assertThat(answers).filteredOn(Answer.Ok.class::isInstance).hasSize(BATCHES - refused.size());
  }

  /** As when its collector copies all that the flood has left on the heap. */
  @Test
  void aLeaderThatIsThenSilentForHalfASecondKeepsItsPlace() {
    int term = leader.status().term();
    flood();
    rig.runUntil(() -> answers.size() > BATCHES / 2);
    rig.drop = sent -> sent.touches(leader);
    rig.run(500);
    rig.drop = _ -> false;
    rig.run(2_000);

    assertThat(leader.status().term()).isEqualTo(term);
  }

  @Test
  void aTradeThatWasPutOffIsNotTakenAtItsLastRetryThoughOneWithTimeIs() {
    Rig network = Orders.funded(Rig.network(1));
    Command.Request early = Orders.sale(network, "early");
    network.run(40_000);
    Machine seller = network.leader(Rig.SELLER);
    seller.replica().submit(Collections.nCopies(20_000, Orders.open("main")), _ -> {});
    assertThat(network.submit(seller, early)).isEqualTo(Rig.failed(Failure.OVERLOADED));
    network.run(10_000);
    Command.Request late = Orders.sale(network, "late");

    assertThat(Rig.valueOf(network.submit(seller, early, late)))
        .hasExactlyElementsOfTypes(Result.Refused.class, Result.Accepted.class);
  }

  @Test
  void andSoIsANewOneWithAsLittleTime() {
    Rig network = Orders.funded(Rig.network(1));
    Command.Request early = Orders.sale(network, "early");
    Command.Request late = Orders.sale(network, "late");
    network.run(40_000);
    Machine seller = network.leader(Rig.SELLER);
    seller.replica().submit(Collections.nCopies(20_000, Orders.open("main")), _ -> {});
    var _ = network.submit(seller, early);
    network.run(10_000);

    assertThat(Rig.valueOf(network.submit(seller, early, late)))
        .hasExactlyElementsOfTypes(Result.Refused.class, Result.Accepted.class);
  }

  @Test
  void aShortBacklogThatWasFullIsNoFloodAndCostsALaterSaleNothing() {
    Rig network = Orders.funded(Rig.network(1));
    Command.Request urgent = Orders.sale(network, "urgent");
    network.run(48_000);
    Machine seller = network.leader(Rig.SELLER);
    int few = Rig.SMALL.backlogRequests();
    seller.replica().submit(Collections.nCopies(few, Orders.open("main")), _ -> {});
    assertThat(network.submit(seller, Orders.sale(network, "other")))
        .isEqualTo(Rig.failed(Failure.OVERLOADED));
    network.run(2_000);

    assertThat(Rig.valueOf(network.submit(seller, urgent)))
        .hasExactlyElementsOfTypes(Result.Accepted.class);
  }

  private boolean hasActed(int batch) {
    return Orders.has(leader.replica().inspect(), batch + "-0");
  }

  private void flood() {
    Orders.write(rig, leader, "first", 1);
    IntStream.range(0, BATCHES).forEach(this::submit);
  }

  private void submit(int batch) {
    leader
        .replica()
        .submit(
            IntStream.range(0, 1_000)
                .mapToObj(n -> Orders.issue(batch + "-" + n, Orders.SHARE))
                .toList(),
            answer -> {
              answers.add(answer);
              if (answer.equals(Rig.failed(Failure.OVERLOADED))) {
                refused.add(batch);
              }
            });
  }
}
