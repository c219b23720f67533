package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.MAIN;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** What the depository had published after its backup. */
class RebuildRulesTest extends RebuildFixture {
  private static final Asset FUND = Asset.of("LU0274208692").withDecimals(3);

  @Test
  void theDepositoryGetsItsRulesBackFromTheCashRoot() {
    List.of(EXACT, closedOn(1), listing(FUND)).forEach(this::publish);
    Rulebook before = net.ledgers.get("M").rulebook();
    rebuild("M");
    goOn("M");
    assertThat(net.ledgers.get("M").rulebook()).usingRecursiveComparison().isEqualTo(before);

    backUp();
    publish(closedOn(2));
    rebuild("C");
    goOn("C");
    assertThat(net.ledgers.values()).allMatch(one -> one.rulebook().has(closedOn(2)));
    assertThat(net.ledgers.get("M").health(net.nowMillis).alarms()).isEmpty();
  }

  @Test
  void untilThenNoIsinInIssueGetsOtherDecimals() {
    publish(listing(FUND));
    Split units = TestNetwork.split(FUND, 1_500);
    Deadline deadline = net.in(60_000);
    net.instruct("M", new Order.Issue(MAIN, units.leg()));
    Order.Settle receipt =
        new Order.Settle(Side.RECEIVE, units, null, deadline, Scope.NETWORK, 0, null);
    HashLock hash = net.instruct("alpha", receipt).first.hash();
    net.instruct(
        "M",
        new Order.Settle(
            Side.DELIVER, units, null, deadline, Scope.NETWORK, 0, receipt.ticketFor(hash)));
    net.pass(5_000);
    begin("M");
    net.hold(hop -> hop.message() instanceof Message.Published);
    net.ledgers.get("M").rebuild().absent().forEach(witness -> hear("M", witness.value()));

    Asset whole = FUND.withDecimals(0);
    assertThat(net.submit("M", new Order.Issue(MAIN, new Leg(whole, new Amount(2)))))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_INSTRUMENT, Field.ASSET));
  }

  private static Bulletin listing(Asset isin) {
    return new Bulletin.Listed(List.of(new Instrument(isin, false)), true);
  }
}
