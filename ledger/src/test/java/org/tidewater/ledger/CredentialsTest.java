package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.answer;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.Locks;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** What the ledger itself enforces of a credential, whichever replica let the request in. */
class CredentialsTest {
  private static final AccountPath OTHER = new AccountPath("other/main");
  private static final Reference REFERENCE = new Reference("mine");

  private final TestNetwork net = TestNetwork.standard();
  private final Grant desk = grant("desk", "desk", Rights.TRADER, "fund");

  @Test
  void aRevokedCredentialStaysRevokedThroughASnapshotAndALateIssue() {
    issue(desk);
    assertThat(signed(desk, new Command.Open(MAIN))).isEqualTo(Result.DONE);

    net.apply("beta", new Access.Revoke(desk.name()));
    net.restoreTwin("beta");

    assertThat(issue(desk)).isEqualTo(Result.DONE);
    assertThat(reason(signed(desk, new Command.Open(MAIN)))).isEqualTo(Refusal.REVOKED);
  }

  @Test
  void aClientKeepsItsSubtreeSoThatNoDeskInheritsAnothersEvents() {
    issue(desk);
    net.apply("beta", new Access.Revoke(desk.name()));
    net.expect("beta", EURO, 1);
    net.restoreTwin("beta");

    assertThat(reason(issue(grant("next", "desk", Rights.READER, "other"))))
        .isEqualTo(Refusal.CLIENT_CONFLICT);
    assertThat(reason(issue(grant("next", CLIENT.value(), Rights.READER, "other"))))
        .isEqualTo(Refusal.CLIENT_CONFLICT);
    assertThat(reason(issue(grant("desk", "desk", Rights.READER, "fund"))))
        .isEqualTo(Refusal.TOKEN_USED);
    assertThat(issue(grant("next", "desk", Rights.READER, "fund"))).isEqualTo(Result.DONE);
  }

  @Test
  void aRoleAllowsNoMoreThanItSays() {
    Grant reader = grant("reader", "desk", Rights.READER, "fund");
    issue(desk);
    issue(reader);
    Order order = new Order.Move(MAIN, MAIN, new Leg(EURO, new Amount(1)));

    assertThat(
            Stream.of(
                signed(reader, new Command.Open(MAIN)),
                signed(desk, new Command.ClearAlarms(Revision.ANY)),
                signed(desk, new Access.Revoke(reader.name())),
                signed(desk, new Command.Instruct(CLIENT, REFERENCE, order, null))))
        .extracting(CredentialsTest::reason)
        .containsOnly(Refusal.FORBIDDEN);
  }

  @Test
  void aBlockAcrossDesksShowsEachOnlyItsOwnLock() {
    issue(desk);
    net.fund("alpha", SHARE, 1);
    net.fund("beta", EURO, 30);
    net.apply("beta", new Command.Open(OTHER));
    net.instruct("beta", new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(20))));
    Ticket ticket = net.sell("alpha", 1, 30).ticket();
    Split cash =
        new Split(
            EURO,
            List.of(new Allocation(MAIN, new Amount(10)), new Allocation(OTHER, new Amount(20))));
    Order block =
        new Order.Settle(
            Side.RECEIVE,
            TestNetwork.split(SHARE, 1),
            cash,
            ticket.deadline(),
            Scope.NETWORK,
            0,
            ticket);
    assertThat(signed(desk, new Command.Instruct(desk.client(), REFERENCE, block, null)))
        .isEqualTo(
            new Result.Refused(Refusal.OUTSIDE_SUBTREE, Field.CASH_ACCOUNT, OptionalInt.of(1)));

    Handle buyer = net.instruct("beta", block);
    net.hold(hop -> hop.message() instanceof Message.Claim);
    net.run();

    Locks locks =
        net.ledgers
            .get("beta")
            .locks(
                new Locks.Query(desk.subtree(), desk.subtree(), null, null, 10),
                EnumSet.allOf(Tree.class))
            .finish();
    assertThat(locks.rows())
        .singleElement()
        .satisfies(lock -> {
          assertThat(lock.amount().units()).isEqualTo(10);
          assertThat(Arrays.asList(lock.client(), lock.reference())).containsOnlyNulls();
        });
    assertThat(reason(signed(desk, new Command.Cancel(CLIENT, buyer.first.reference()))))
        .isEqualTo(Refusal.UNKNOWN_REFERENCE);
  }

  @Test
  void aTicketThatAnotherClientHasPaidIsAcceptedFromADeskAndNeverPaidAgain() {
    issue(desk);
    net.fund("beta", EURO, 100);
    Handle receiver = net.expect("alpha", EURO, 10);
    net.run();
    net.buy("beta", receiver);
    net.run();
    assertThat(receiver.status()).isEqualTo(Status.SETTLED);
    net.hops.clear();
    Order payment = answer(receiver.ticket(), Scope.NETWORK, 0);

    Result accepted = signed(desk, new Command.Instruct(desk.client(), REFERENCE, payment, null));

    assertThat(((Result.Accepted) accepted).instruction().standing().cause())
        .isEqualTo(Standing.Cause.NETWORK);
    assertThat(
            reason(
                signed(
                    desk,
                    new Command.Instruct(desk.client(), new Reference("again"), payment, null))))
        .isEqualTo(Refusal.TICKET_IN_USE);
    net.restoreTwin("beta");
    net.assertEverythingEnds();
    assertThat(net.hops)
        .noneMatch(hop ->
            hop.message() instanceof Message.Up sent
                && sent.hash().equals(receiver.ticket().hash()));
    assertThat(net.balance("beta", EURO)).isEqualTo(90);
    assertThat(net.ledgers.get("beta").lookUp(desk.client(), REFERENCE).status())
        .isEqualTo(Status.EXPIRED);
  }

  @Test
  void aDeskGetsATicketOnceTheOtherClientsUseOfItIsCancelled() {
    issue(desk);
    net.fund("alpha", SHARE, 1);
    net.fund("beta", EURO, 30);
    Handle seller = net.sell("alpha", 1, 30);
    Order.Settle purchase = answer(seller.ticket(), Scope.NETWORK, 0);
    Handle mistaken = net.instruct("beta", purchase.deferred(0, true));
    signed(desk, new Command.Instruct(desk.client(), REFERENCE, purchase, null));
    net.pass(5_000);
    net.restoreTwin("beta");
    assertThat(seller.status()).isEqualTo(Status.PENDING);

    mistaken.cancel();
    net.run();

    assertThat(seller.status()).isEqualTo(Status.SETTLED);
    net.assertAtRest();
  }

  @Test
  void theTableIsBoundedAndMakesRoomOnceARevocationIsOld() {
    for (int i = 0; i < Credentials.LIMIT; i++) {
      assertThat(issue(grant("n" + i, "desk", Rights.READER, "fund"))).isEqualTo(Result.DONE);
    }
    net.apply("beta", new Access.Revoke(new CredentialName("n7")));
    assertThat(reason(issue(desk))).isEqualTo(Refusal.TOO_MANY_CREDENTIALS);

    net.tickAt(net.nowMillis + Limits.DEFAULT.keepMillis() + 1);

    assertThat(reason(issue(desk))).as("a late copy").isEqualTo(Refusal.TOO_MANY_CREDENTIALS);
    assertThat(issue(withToken(desk, desk.client(), "1"))).isEqualTo(Result.DONE);
  }

  @Test
  void aNewClientIsTakenAfterTenThousandAndAnOldOneStillKeepsItsSubtree() {
    for (int i = 0; i < Credentials.LIMIT; i++) {
      issue(grant("n" + i, "client" + i, Rights.READER, "fund"));
    }
    net.apply("beta", new Access.Revoke(new CredentialName("n7")));
    net.tickAt(net.nowMillis + Limits.DEFAULT.keepMillis() + 1);

    assertThat(issue(grant("next", "newcomer", Rights.READER, "fund"))).isEqualTo(Result.DONE);
    net.restoreTwin("beta");
    assertThat(net.ledgers.get("beta").credentials().heapBytes()).isPositive();
    assertThat(reason(issue(grant("heir", "client7", Rights.READER, "other"))))
        .isEqualTo(Refusal.CLIENT_CONFLICT);
  }

  @Test
  void aTokenIsNeverValidAgainOnceItsCredentialHasLeftTheTable() {
    issue(desk);
    net.apply("beta", new Access.Revoke(desk.name()));
    for (int i = 1; i < Credentials.LIMIT; i++) {
      issue(grant("n" + i, "desk", Rights.READER, "fund"));
    }
    net.tickAt(net.nowMillis + Limits.DEFAULT.keepMillis() + 1);
    assertThat(issue(grant("last", "desk", Rights.READER, "fund"))).isEqualTo(Result.DONE);
    net.restoreTwin("beta");

    assertThat(net.ledgers.get("beta").credentials().find(desk.name())).isNull();
    assertThat(reason(issue(desk))).isEqualTo(Refusal.TOKEN_USED);
    assertThat(reason(signed(desk, new Command.Open(MAIN)))).isEqualTo(Refusal.REVOKED);
  }

  @Test
  void aRevokedNameIsIssuedAgainAndLateCopiesOfTheOldOnesRequestsDoNothing() {
    Grant next = withToken(desk, desk.client(), "1");
    issue(desk);
    Grant early = withToken(desk, desk.client(), "2");
    assertThat(reason(issue(early))).isEqualTo(Refusal.CREDENTIAL_CONFLICT);
    Access.Revoke revoke = new Access.Revoke(desk.name(), net.nowMillis);
    net.apply("beta", revoke);

    assertThat(reason(issue(withToken(desk, new ClientId("fresh"), "1"))))
        .isEqualTo(Refusal.CREDENTIAL_CONFLICT);
    assertThat(reason(issue(early))).isEqualTo(Refusal.CREDENTIAL_CONFLICT);
    assertThat(issue(next)).isEqualTo(Result.DONE);
    net.restoreTwin("beta");

    assertThat(reason(signed(desk, new Command.Open(MAIN)))).isEqualTo(Refusal.REVOKED);
    assertThat(reason(net.apply("beta", revoke))).isEqualTo(Refusal.REVISION_CONFLICT);
    assertThat(signed(next, new Command.Open(MAIN))).isEqualTo(Result.DONE);
    net.apply("beta", new Access.Revoke(desk.name()));
    assertThat(reason(issue(desk))).isEqualTo(Refusal.TOKEN_USED);
  }

  private static Grant withToken(Grant grant, ClientId client, String digit) {
    return new Grant(grant.name(), client, grant.rights(), grant.subtree(), digit.repeat(64));
  }

  static Grant grant(String name, String client, Rights rights, String top) {
    return new Grant(
        new CredentialName(name),
        new ClientId(client),
        rights,
        new Subtree(top == null ? null : new AccountPath(top)),
        "%064x".formatted(name.hashCode()));
  }

  private Result issue(Grant grant) {
    return net.apply("beta", new Access.Issue(grant));
  }

  private Result signed(Grant signer, Command.Request request) {
    return net.apply("beta", new Access.Signed(signer, request));
  }

  private static Refusal reason(Result result) {
    return ((Result.Refused) result).reason();
  }
}
