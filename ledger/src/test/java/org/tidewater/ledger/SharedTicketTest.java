package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.answer;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Locks;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;

/** A funded desk presents a ticket whose issuer is not ready, and watches until it expires. */
class SharedTicketTest {
  private static final Reference REFERENCE = new Reference("mine");
  private static final Grant DESK =
      new Grant(
          new CredentialName("desk"),
          new ClientId("desk"),
          Rights.TRADER,
          new Subtree(new AccountPath("fund")),
          "1".repeat(64));

  @Test
  void aPurchaseLooksTheSameWhetherOrNotAnotherClientHasUsedItsTicket() {
    Function<TestNetwork, Handle> seller =
        net -> {
          net.fund("alpha", SHARE, 1);
          return net.sell("alpha", 2, 30);
        };

    assertThat(watch(seller, true)).isEqualTo(watch(seller, false));
  }

  @Test
  void aPaymentLooksTheSameWhetherOrNotAnotherClientHasUsedItsTicket() {
    Function<TestNetwork, Handle> receiver =
        net -> {
          Handle gone = net.expect("alpha", EURO, 30);
          gone.cancel();
          return gone;
        };

    assertThat(watch(receiver, true)).isEqualTo(watch(receiver, false));
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 3000", "false, 0", "false, 3000"})
  void aTicketSettlesOnceWhetherItsFirstUserGoesAheadOrCancels(boolean cancels, long afterMillis) {
    TestNetwork net = TestNetwork.standard();
    net.apply("beta", new Access.Issue(DESK));
    net.fund("beta", EURO, 60);
    net.fund("alpha", SHARE, 4);
    Order.Settle order = answer(net.sell("alpha", 2, 30).ticket(), Scope.NETWORK, 0);
    Reference first = net.instruct("beta", order.deferred(0, true)).first.reference();
    net.apply(
        "beta",
        new Access.Signed(
            DESK, new Command.Instruct(DESK.client(), REFERENCE, order, null, 0, new Tag(1))));
    net.pass(afterMillis);
    assertThat(net.hops).anyMatch(hop -> hop.toString().equals("beta>bank2 Lock"));
    assertThat(net.balance("beta", SHARE)).isZero();

    net.apply(
        "beta",
        cancels
            ? new Command.Cancel(TestNetwork.CLIENT, first)
            : new Control.Hold(TestNetwork.CLIENT, first, false));
    net.restoreTwin("beta");
    net.pass(2_000);

    assertThat(net.ledgers.get("beta").lookUp(DESK.client(), REFERENCE).status() == Status.SETTLED)
        .isEqualTo(cancels);
    net.assertEverythingEnds();
    assertThat(List.of(net.balance("beta", SHARE), net.balance("beta", EURO)))
        .containsExactly(2L, 30L);
  }

  private static Locks locks(TestNetwork net) {
    Locks.Query query = new Locks.Query(DESK.subtree(), DESK.subtree(), null, null, 10);
    return net.ledgers.get("beta").locks(query, Set.of(Tree.CASH)).finish();
  }

  private static List<List<?>> watch(Function<TestNetwork, Handle> issuer, boolean used) {
    TestNetwork net = TestNetwork.standard();
    net.apply("beta", new Access.Issue(DESK));
    net.fund("beta", EURO, 30);
    Order.Settle order = answer(issuer.apply(net).ticket(), Scope.NETWORK, 0);
    if (used) {
      net.instruct("beta", order.deferred(0, true));
    }
    net.run();
    Command.Instruct request =
        new Command.Instruct(
            DESK.client(), REFERENCE, order, null, 0, order.mayBid() ? new Tag(1) : Tag.NONE);
    Instruction seen =
        ((Result.Accepted) net.apply("beta", new Access.Signed(DESK, request))).instruction();
    List<List<?>> views = new ArrayList<>();
    while (seen.standing() != null) {
      views.add(
          List.of(
              seen.status(),
              seen.standing(),
              seen.timeline(),
              net.locked("beta", EURO),
              locks(net)));
      net.pass(250);
      seen = net.ledgers.get("beta").lookUp(DESK.client(), REFERENCE);
    }
    views.add(List.of(seen.status(), seen.timeline(), seen.finishedMillis()));
    return views;
  }
}
