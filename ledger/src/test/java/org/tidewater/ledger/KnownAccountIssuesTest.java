package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;

/** Open bugs of reallocations and pools. Each test asserts what ought to happen. */
class KnownAccountIssuesTest extends LostSpanFixture {
  @Test
  @ExpectedToFail(
      value = "lost-reallocation-books-old-accounts",
      withExceptions = AssertionError.class)
  void aClaimOfAReceiptsFirstVersionDoesNotCreditItsOldAccount() {
    Order.Settle receipt = Orders.receipt(Split.of(SHARE, new Amount(40), OTHER), deadline);
    Command.Instruct first = request("receipt", receipt);
    Handle receiver = net.new Handle("beta", send(first));
    backUp();
    Command.Instruct last = first.with(Reallocation.of(receipt, 1, split(SHARE, 40), null));
    send(last);
    net.buy("alpha", receiver);
    net.run();
    assertThat(holdings()).containsExactly(40L, 0L, 1_000L);
    rebuild("beta");

    claim(first);
    claim(last);

    assertThat(holdings()).containsExactly(40L, 0L, 1_000L);
  }

  @Test
  @ExpectedToFail(
      value = "lost-reallocation-books-old-accounts",
      withExceptions = AssertionError.class)
  void norDoesThatOfATradeWhoseParentWasLostToo() {
    Order.Settle purchase = byName(Side.RECEIVE, OTHER, ID);
    Command.Instruct first = instruct("purchase", purchase);
    backUp();
    Command.Instruct last =
        first.with(Reallocation.of(purchase, 1, split(SHARE, 40), purchase.cash()));
    send(last);
    net.instruct("alpha", byName(Side.DELIVER, MAIN, ID));
    net.pass(10_000);
    assertThat(holdings()).containsExactly(40L, 0L, 600L);
    rebuildTogether(List.of("beta", "bank2"));
    goOn("beta");

    claimAsCertain("beta", first);
    claimAsCertain("beta", last);

    assertThat(holdings()).containsExactly(40L, 0L, 600L);
  }

  @Test
  @ExpectedToFail(value = "pool-hides-revoked-sender", withExceptions = AssertionError.class)
  void aPoolWithAMessageOfARevokedCredentialIsNotApproved() {
    ClientId house = new ClientId("house");
    Reference pool = new Reference("pool");
    Grant revoked = trader("revoked", house, "1");
    Grant colleague = trader("colleague", house, "2");
    Grant checker = trader("checker", new ClientId("checker"), "3");
    send(new Approving.SetRule(FOUR_EYES, Revision.ANY));
    Secret secret = net.drawSecret();
    BiFunction<Grant, AccountPath, Command> signed =
        (sender, account) -> {
          Split share = Split.of(SHARE, new Amount(1), account);
          Order.Settle part =
              new Order.Settle(Side.DELIVER, share, null, deadline, Scope.NETWORK, 0, null)
                  .named(byName(Side.RECEIVE, account, ID).names())
                  .remarked(Remarks.NONE.in(new Remarks.Pool(pool, 2)));
          Reference name = new Reference(sender.name().value());
          return new Access.Signed(
              sender, new Command.Instruct(house, name, part, secret, 1, Tag.NONE));
        };
    assertThat(send(signed.apply(revoked, MAIN))).isInstanceOf(Result.Accepted.class);
    assertThat(send(new Access.Revoke(revoked.name()))).isEqualTo(Result.DONE);
    assertThat(send(signed.apply(colleague, OTHER))).isInstanceOf(Result.Accepted.class);

    var waiting = beta().proposals().stopping(house, pool, net.nowMillis);

    assertThat(send(new Access.Signed(checker, new Approving.Decide(waiting.id(), true))))
        .isEqualTo(refused(Refusal.MAKER_REVOKED));
  }

  private Grant trader(String name, ClientId client, String digit) {
    Grant grant =
        new Grant(new CredentialName(name), client, Rights.TRADER, Subtree.WHOLE, digit.repeat(64));
    assertThat(send(new Access.Issue(grant))).isEqualTo(Result.DONE);
    return grant;
  }
}
