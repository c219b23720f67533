package org.tidewater.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.command.Testimony.Posted;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Seal;

/** A root stops on its own seal on what its books lack, and on nothing else that a child shows. */
class LossProofsTest extends RebuildFixture {
  private static final LedgerName ROOT = new LedgerName("C");
  private static final LedgerName BANK = new LedgerName("bank1");

  private List<Testimony.Item> postingsOfTheBank() {
    Ledger bank = net.ledgers.get("bank1");
    Deposition all =
        requireNonNull(
            bank.rebuild().answer(ROOT, Testimony.Request.challenge(0, 0), bank::postings));
    all.read();
    return all.nextPage().items();
  }

  private boolean isStoppedBy(List<Testimony.Item> items) {
    Ledger root = net.ledgers.get("C");
    items.forEach(one -> net.apply("C", new Rebuilding.Disproved(BANK, (Posted) one)));
    root.rebuild().proofs().lackedAmong(BANK, items).stream()
        .filter(one -> root.rebuild().proofs().proves(BANK, one))
        .forEach(one -> net.apply("C", new Rebuilding.Disproved(BANK, one)));
    net.restoreTwin("C");
    return !root.recovery().isServing();
  }

  private static List<Testimony.Item> withoutPositions(List<Testimony.Item> items) {
    return items.stream()
        .map(Posted.class::cast)
        .<Testimony.Item>map(one -> new Posted(0, one.settlement(), one.via(), one.seal()))
        .toList();
  }

  @Test
  void aChildThatHasBookedALostTradeStopsIt() {
    trade("beta", 40, 400);
    net.goBack("C", backups.get("C"));

    assertThat(isStoppedBy(postingsOfTheBank())).isTrue();
  }

  @Test
  void soDoesALostBankByTheSealThatItsClientKept() {
    trade("beta", 40, 400);
    net.goBack("C", backups.get("C"));
    begin("bank1");
    List.of("C", "gamma", "alpha").forEach(witness -> hear("bank1", witness));
    var rebuild = net.ledgers.get("bank1").rebuild();

    assertThat(rebuild.isRebuilding()).isTrue();
    assertThat(isStoppedBy(rebuild.proofs().shownWith(ROOT, rebuild.requestTo(ROOT)))).isTrue();
  }

  @Test
  void soundBooksAreStoppedByNoTrueSeal() {
    trade("beta", 40, 400);
    List<Testimony.Item> items = postingsOfTheBank();
    assertThat(net.ledgers.get("C").links().get(BANK).backlog()).isPositive();
    assertThat(isStoppedBy(items)).as("while one is in the outbox").isFalse();

    begin("bank1");
    hear("bank1", "C");

    assertThat(isStoppedBy(items)).as("once the outbox is dropped").isFalse();
    assertThat(isStoppedBy(withoutPositions(items))).isFalse();
  }

  @Test
  void norByOneFromALossThatTheyKnowOf() {
    trade("beta", 40, 400);
    List<Testimony.Item> items = postingsOfTheBank();
    rebuild("C", "bank1");

    assertThat(isStoppedBy(items)).isFalse();
  }

  @Test
  void norByAForgery() {
    trade("beta", 40, 400);
    Posted last = (Posted) postingsOfTheBank().getLast();
    long beyond = net.ledgers.get("C").links().get(BANK).sent() + 1;

    assertThat(
            isStoppedBy(
                List.of(
                    new Posted(beyond, last.settlement(), last.via(), last.seal()),
                    new Posted(beyond, last.settlement(), last.via(), new Seal(1)))))
        .isFalse();
  }
}
