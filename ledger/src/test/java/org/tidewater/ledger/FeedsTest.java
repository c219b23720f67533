package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Change;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

/** What a client that has asked is told, in order. */
class FeedsTest extends NamedDesks {
  private Result watch(String ledger, boolean isOn, Revision seen) {
    return net.apply(
        ledger, new Command.Watch(CLIENT, isOn, seen, net.ledgers.get(ledger).lastRefusal(CLIENT)));
  }

  private Change.Page page(String ledger, long after) {
    return net.ledgers.get(ledger).changes(CLIENT, after, 1_000);
  }

  private List<String> told(String ledger) {
    net.restoreTwin(ledger);
    return page(ledger, 0).changes().stream().map(FeedsTest::text).toList();
  }

  private static String text(Change change) {
    return switch (change) {
      case Change.OfAllegement one -> one.hasGone() ? "gone" : "alleged";
      case Change.OfInstruction(_, _, Instruction view, _) -> {
        Match match = view.match();
        yield view.status()
            + (match.isMatched() ? " matched" : "")
            + (match.nearest() == null ? "" : " " + match.nearest().differences())
            + (view.cancelRequested() ? " cancelling" : "")
            + (match.counterpartyCancels() ? " asked" : "");
      }
    };
  }

  @Test
  void aMismatchItsMendingAHoldAndTheOutcomeComeInOrder() {
    watch("alpha", true, Revision.ANY);
    Handle sale = sale().held().send();
    talk();
    Handle purchase = purchase().shares(11).send();
    talkLater();
    purchase().amend(purchase, 1);
    talkLater();
    hold(sale, false);
    talkLater();

    assertThat(told("alpha"))
        .startsWith("HELD", "alleged", "HELD [QUANTITY]", "gone")
        .endsWith("HELD matched", "PENDING matched", "SETTLED matched");
    assertThat(((Change.OfInstruction) page("alpha", 0).changes().getLast()).instruction())
        .isEqualTo(sale.now());
    assertThat(page("beta", 0).isOn()).isFalse();
    assertThat(page("beta", 0).changes()).isEmpty();
  }

  @Test
  void eachSideHearsOfACancelThatAwaitsTheOther() {
    Handle sale = sale().held().send();
    purchase().send();
    talkLater();
    List.of("alpha", "beta").forEach(ledger -> watch(ledger, true, Revision.ANY));

    sale.cancel();
    talkLater();

    assertThat(told("alpha")).containsExactly("HELD matched cancelling");
    assertThat(told("beta")).containsExactly("PENDING matched asked");
  }

  @Test
  void aShortfallIsToldOnceAndWithItsAccount() {
    watch("alpha", true, Revision.ANY);
    Handle sale = sale().shares(1_001).send();
    purchase().shares(1_001).send();
    net.pass(20_000);

    assertThat(told("alpha")).endsWith("SHORT matched").containsOnlyOnce("SHORT matched");
    Change.OfInstruction last = (Change.OfInstruction) page("alpha", 0).changes().getLast();
    assertThat(last.instruction().standing()).isEqualTo(sale.now().standing());
    assertThat(last.instruction().standing().shortfall().lacks()).isEqualTo(1);
  }

  @Test
  void eachPartIsToldOnceToBothSidesThoughItLeavesTheStatusAsItWas() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
      watch(ledger, true, Revision.ANY);
    }
    sale().shares(1_600).cents(70_001).leastPart(300).send();
    purchase().shares(1_600).cents(70_001).leastPart(300).send();
    for (int seconds = 0; seconds < 12; seconds++) {
      net.pass(1_000);
    }

    assertThat(partsTold("beta")).containsExactly(1, 2, 3);
    assertThat(partsTold("alpha")).containsExactly(1, 2, 3);
  }

  /** How many parts had settled, for each change since the first of them. */
  private List<Integer> partsTold(String ledger) {
    net.restoreTwin(ledger);
    return page(ledger, 0).changes().stream()
        .map(
            change -> change instanceof Change.OfInstruction one ? one.instruction().parts() : null)
        .filter(parts -> parts != null && !parts.settled().isEmpty())
        .map(parts -> parts.settled().size())
        .toList();
  }

  @Test
  void aDeskHearsOfNoAllegement() {
    Orders.giveADesk(net, "alpha");
    ClientId desk = new ClientId("desk");
    net.apply("alpha", new Command.Watch(desk, true, Revision.ANY, 0));
    watch("alpha", true, Revision.ANY);
    purchase().send();
    talkLater();

    assertThat(told("alpha")).containsExactly("alleged");
    assertThat(net.ledgers.get("alpha").changes(desk, 0, 10).changes()).isEmpty();
  }

  @Test
  void aStopExpiresEveryCursorAndItsLateCopyStopsNothing() {
    watch("alpha", true, Revision.ANY);
    sale().held().send();
    Change.Page before = page("alpha", 0);
    watch("alpha", false, before.revision());
    sale().held().send();
    watch("alpha", true, Revision.ANY);

    assertThat(watch("alpha", false, before.revision()))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.CHANGES_REVISION));
    assertThat(page("alpha", before.last()).expired()).isTrue();
    assertThat(page("alpha", -1)).matches(now -> now.isOn() && !now.expired());
  }

  @Test
  void nothingOutsideDependsOnWhoAsks() {
    assertThat(heardOutside(true)).isEqualTo(heardOutside(false)).isNotEmpty();
  }

  private static List<String> heardOutside(boolean asks) {
    FeedsTest world = new FeedsTest();
    world.watch("alpha", asks, Revision.ANY);
    world.sale().id("one").send();
    world.sale().shares(2_000).send();
    world.purchase().id("one").send();
    world.purchase().shares(2_000).send();
    world.net.pass(20_000);
    return world.net.hops.stream().map(hop -> hop + " " + hop.message()).toList();
  }

  @Test
  void aStartShutsOutAStopThatWasSentBeforeIt() {
    watch("alpha", true, Revision.ANY);
    Revision seen = page("alpha", 0).revision();
    watch("alpha", true, Revision.ANY);

    assertThat(watch("alpha", false, seen)).isInstanceOf(Result.Refused.class);
    assertThat(page("alpha", 0).isOn()).isTrue();
  }

  @Test
  void eachChangeSaysHowManyOfItsPartsWereToldBefore() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    }
    watch("alpha", true, Revision.ANY);
    Handle sale = sale().shares(1_600).cents(70_001).leastPart(300).send();
    purchase().shares(1_600).cents(70_001).leastPart(300).send();
    net.pass(12_000);
    talk();
    hold(sale, true);
    net.pass(60_000);

    assertThat(sale.status()).isEqualTo(Status.PARTLY_SETTLED);
    assertThat(
            page("alpha", 0).changes().stream()
                .flatMap(change ->
                    change instanceof Change.OfInstruction(_, _, var view, int told)
                            && view.parts() != null
                        ? view.parts().settled().stream().skip(told)
                        : Stream.empty()))
        .hasSize(3)
        .isEqualTo(sale.now().parts().settled());
  }

  /** The last that alpha was told of it. */
  private Instruction lastOf(Handle instruction) {
    net.restoreTwin("alpha");
    return page("alpha", 0).changes().reversed().stream()
        .map(change -> change instanceof Change.OfInstruction one ? one.instruction() : null)
        .filter(view -> view != null && view.reference().equals(instruction.first.reference()))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void oneThatWaitsForItsBuyerIsToldAsItsSharesGoAndComeBack(int accounts) {
    List<AccountPath> funds = Orders.open(net, "alpha", "fund-%d", accounts);
    Split shares = Orders.spread(SHARE, funds, 10);
    Orders.fund(net, "alpha", shares);
    watch("alpha", true, Revision.ANY);
    Handle sale = net.instruct("alpha", Orders.sale(shares, deadline, 0));
    net.pass(5_000);
    Leg some = new Leg(SHARE, new Amount(1));

    net.submit("alpha", new Order.Move(funds.getLast(), TestNetwork.MAIN, some));
    net.pass(1_000);
    assertThat(lastOf(sale).status()).isEqualTo(Status.SHORT);
    net.submit("alpha", new Order.Move(TestNetwork.MAIN, funds.getLast(), some));
    net.pass(1_000);
    assertThat(lastOf(sale).status()).isEqualTo(Status.PENDING);
  }

  @Test
  void everyFillIsToldOfAMismatchHoweverManyAreAlike() {
    watch("alpha", true, Revision.ANY);
    List<Handle> fills =
        IntStream.range(0, 50)
            .mapToObj(n -> sale().held().cents(10_000 + 1_000 * n).send())
            .toList();
    talkLater();
    purchase().cents(35_500).send();
    talkLater();

    assertThat(fills).allMatch(fill -> lastOf(fill).match().nearest() != null);
  }
}
