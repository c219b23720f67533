package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Via;

/** What a rebuild shows a parent. */
class RebuildPrivacyTest extends RebuildFixture {
  @Test
  void aParentIsShownABlockAsOneSettlement() {
    Orders.fund(net, "beta", Orders.spread(SHARE, Orders.open(net, "beta", "desk-%d", 5), 3));
    List<Testimony.Item> shown = new ArrayList<>();
    lies.put(
        "beta",
        items -> {
          shown.addAll(items);
          return items;
        });

    rebuild("cust2");

    assertThat(shown)
        .singleElement()
        .extracting(item -> ((Testimony.Posted) item).settlement().signedUnits())
        .isEqualTo(15L);
  }

  /** A via that came back changed for only one of the two would tell them apart. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void aRebuiltDebitDoesNotShowThatAFundPaid(boolean fundIsAway, boolean viasAreWithheld) {
    net.fund("fund1", SHARE, 5);
    backUp();
    HashLock own = trade("beta", 5, 50).first.hash();
    Handle funds = net.sell("fund1", 5, 50);
    net.run();
    net.buy("beta", funds);
    net.run();
    Map<HashLock, Via> before = listenTo("cust1", viasAreWithheld);
    rebuild("alpha", fundIsAway ? new String[] {"fund1"} : new String[0]);
    lies.clear();
    Map<HashLock, Via> after = listenTo("alpha", false);

    begin("cust1");
    hear("cust1", "alpha");

    HashLock paid = funds.first.hash();
    assertThat(List.of(before, after))
        .allMatch(vias -> vias.keySet().containsAll(Set.of(own, paid)));
    for (HashLock hash : List.of(own, paid)) {
      assertThat(before.get(hash).isPresent()).isTrue();
      assertThat(after.get(hash)).isEqualTo(viasAreWithheld ? Via.NONE : before.get(hash));
    }
  }

  private Map<HashLock, Via> listenTo(String witness, boolean withholds) {
    Map<HashLock, Via> vias = new HashMap<>();
    lies.put(
        witness,
        items -> {
          for (Testimony.Item item : items) {
            if (item instanceof Testimony.Posted one) {
              vias.put(one.settlement().attempt().hash(), one.via());
            }
          }
          return withholds ? withoutMarks(items) : items;
        });
    return vias;
  }

  @Test
  void anInstitutionThatIsLostAloneShowsItsParentsNoInstruction() {
    rebuild("beta");
    Handle sale = net.sell("beta", 1, 1);
    net.pass(70_000);

    assertThat(sale.status()).isEqualTo(Status.EXPIRED);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Seek);
  }

  @Test
  void oneThatIsLostWithItsRouteShowsNoNewOne() {
    trade("beta", 40, 400);
    rebuildTogether(List.of("beta", "cust2", "M"));
    HashLock neverStarted = net.sell("beta", 7, 70).first.hash();
    net.pass(70_000);

    assertThat(net.hops)
        .noneMatch(
            hop -> hop.message() instanceof Message.Seek seek && seek.hash().equals(neverStarted));
  }

  @Test
  @ExpectedToFail(value = "rebuilt-together", withExceptions = AssertionError.class)
  void norOneFromBeforeTheLossThatNeverStarted() {
    HashLock neverStarted = net.sell("beta", 7, 70).first.hash();
    backUp();
    trade("beta", 40, 400);
    rebuildTogether(List.of("beta", "cust2", "M"));

    assertThat(net.hops)
        .noneMatch(
            hop -> hop.message() instanceof Message.Seek seek && seek.hash().equals(neverStarted));
  }

  @Test
  void aCustodianThatIsLostWithAnInstitutionCannotTellAFundsTrade() {
    assertAFundsTradeLooksLikeItsInstitutions("alpha", "cust1");
  }

  @Test
  @ExpectedToFail(value = "rebuilt-together", withExceptions = AssertionError.class)
  void norCanItIfTheRootIsLostToo() {
    assertAFundsTradeLooksLikeItsInstitutions("M", "alpha", "cust1");
  }

  private void assertAFundsTradeLooksLikeItsInstitutions(String... lost) {
    net.fund("fund1", SHARE, 5);
    backUp();
    HashLock own = trade("beta", 5, 50).first.hash();
    Handle funds = net.sell("fund1", 5, 50);
    net.run();
    net.buy("beta", funds);
    net.run();
    List<HashLock> shown = new ArrayList<>();
    lies.put(
        "alpha",
        items -> {
          items.stream()
              .filter(Testimony.Posted.class::isInstance)
              .forEach(item -> shown.add(((Testimony.Posted) item).settlement().attempt().hash()));
          return items;
        });

    rebuildTogether(List.of(lost));

    assertThat(shown.contains(funds.first.hash())).isEqualTo(shown.contains(own));
  }
}
