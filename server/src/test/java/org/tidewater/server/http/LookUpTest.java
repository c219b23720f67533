package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.pass;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.translate.InstructionViews;

/** Whom a look-up asks, how long it waits, and that it gives a block whole. */
class LookUpTest extends WithClient {
  private static final LedgerName CUSTODIAN = new LedgerName("custodian");
  private static final LedgerName BANK = new LedgerName("bank");
  private static final AccountPath ACCOUNT = new AccountPath("a");
  private static final Amount ONE = new Amount(1);
  private static final Secret SECOND = new Secret(2, 2, 2, 2);

  private final long nowMillis = System.currentTimeMillis();
  private final Deadline deadline = new Deadline(nowMillis + 600_000);

  @Test
  void aTradeThatThisLedgerDecidesAsksNoParent() {
    Ledger seller = sellerWithOnlyItsSharesGone();
    Order sale =
        new Order.Settle(
            Side.DELIVER,
            Split.of(SHARES, ONE, ACCOUNT),
            Split.of(Asset.of("EUR"), ONE, ACCOUNT),
            deadline,
            Scope.internal(0),
            0,
            null);
    seller.apply(
        nowMillis,
        new Command.Instruct(
            new ClientId("operator"), new Reference("inside"), sale, new Secret(3, 3, 3, 3)));
    ScriptedReplica replica = new ScriptedReplica(seller, 0);

    EmbeddedChannel channel = rig.connect(replica, head("GET instructions/inside", OPERATOR));
    replica.turn();

    assertThat(replies(channel)).as("after one read of this ledger alone").contains("200 OK");
  }

  @Test
  void aBlockIsAnsweredWhole() {
    List<String> accounts = IntStream.range(0, 50).mapToObj(i -> "b" + i).toList();
    client.open(accounts).join();
    Split shares =
        new Split(
            SHARES,
            accounts.stream().map(name -> new Allocation(new AccountPath(name), ONE)).toList());
    InstructionRequest block =
        InstructionViews.request(
            "block",
            new Order.Settle(Side.RECEIVE, shares, null, deadline, Scope.NETWORK, 0, null));
    client.instruct(block).join();

    assertThat(
            List.of(
                client.lookUp("block").join(),
                client.desk().hold("block").join(),
                client.cancel("block").join(),
                client.lookUp("block").join()))
        .map(InstructionState::instruction)
        .containsOnly(block);
  }

  @Test
  void aFreshLookUpWithTheCashToComeFailsAndNamesThatLeg() {
    assertThat(withTheCashStillToCome("GET instructions/sale"))
        .contains("not_fresh", "cash leg is still to come");
  }

  @Test
  void aFreshLookUpWithTheCashBookedSaysSettledThoughNoParentAnswers() {
    Ledger seller = sellerThatHasClaimed();
    hear(seller, BANK, new Message.Settled(Tree.CASH, trade(), Direction.IN, SECOND, ONE));
    ScriptedReplica replica = new ScriptedReplica(seller, 0);
    EmbeddedChannel channel = ask(replica, "GET instructions/sale");
    passTheSecond(replica, channel);
    assertThat(replies(channel))
        .contains("200 OK", "\"status\":\"settled\"", "\"leg_to_come\":\"securities\"");
  }

  @Test
  void aHeadGetsNoBodyAndLeavesTheReplyBeforeItWhole() {
    ScriptedReplica replica = new ScriptedReplica(sellerThatHasClaimed(), 0);
    String path = " instructions/in";
    EmbeddedChannel channel =
        rig.connect(replica, head("GET" + path, OPERATOR) + head("HEAD" + path, OPERATOR));
    replica.turn();
    replica.turn();
    assertThat(replies(channel))
        .containsSubsequence("200 OK", "settled", "200 OK", "connection: close")
        .containsOnlyOnce("connection: close")
        .endsWith("\r\n\r\n");
  }

  @Test
  void itsConfirmationIsNotDenied() {
    assertThat(withTheCashStillToCome("GET instructions/sale/confirmation"))
        .contains("not_fresh", "\"retry\":true", "cash leg is still to come");
  }

  @Test
  void itsAdviceFailsAsALookUpDoes() {
    assertThat(withTheCashStillToCome("GET instructions/sale/advice"))
        .contains("not_fresh", "cash leg is still to come");
  }

  @Test
  void asItStandsItsAdviceIsMatchedAndSettled() {
    ScriptedReplica replica = new ScriptedReplica(sellerWithOnlyItsSharesGone(), 0);
    replica.stoppedAtMillis = nowMillis + 2_000;
    EmbeddedChannel channel =
        rig.connect(
            replica, head("GET instructions/sale/advice?consistency=as_it_stands", OPERATOR));
    replica.turn();

    assertThat(replies(channel))
        .contains("<Mtchd", "<SttlmSts><Prtry><PrtrySts><Id>SETT<", "cash leg is still to come")
        .doesNotContain("<Pdg", "<Flng");
  }

  @Test
  void aLegThatComesWithinTheSecondIsShownThoughTheOtherParentIsSilent() {
    Ledger seller = sellerWithOnlyItsSharesGone();
    ScriptedReplica replica = new ScriptedReplica(seller, 0);
    EmbeddedChannel channel = ask(replica, "GET instructions/sale");

    hear(seller, BANK, new Message.Settled(Tree.CASH, trade(), Direction.IN, SECOND, ONE));
    passTheSecond(replica, channel);

    assertThat(replies(channel)).contains("200 OK", "\"status\":\"settled\"");
  }

  private String withTheCashStillToCome(String request) {
    ScriptedReplica replica = new ScriptedReplica(sellerWithOnlyItsSharesGone(), 0);
    EmbeddedChannel channel = ask(replica, request);
    passTheSecond(replica, channel);
    return replies(channel);
  }

  /** The ledger's time stands at the booking of the first leg, and no parent answers. */
  private EmbeddedChannel ask(ScriptedReplica replica, String request) {
    replica.stoppedAtMillis = nowMillis;
    replica.waitingAbove = true;
    EmbeddedChannel channel = rig.connect(replica, head(request, OPERATOR));
    replica.turn();
    assertThat(replies(channel)).isEmpty();
    return channel;
  }

  private void passTheSecond(ScriptedReplica replica, EmbeddedChannel channel) {
    replica.stoppedAtMillis = nowMillis + 2_000;
    pass(channel, 2);
  }

  private Attempt trade() {
    return new Attempt(SECOND.hash(), new Cutoff(nowMillis + 5_000));
  }

  private Ledger sellerWithOnlyItsSharesGone() {
    Ledger seller = sellerThatHasClaimed();
    hear(
        seller,
        CUSTODIAN,
        new Message.Settled(Tree.SECURITIES, trade(), Direction.OUT, SECOND, new Amount(0)));
    return seller;
  }

  /** It has the name for which the rig has tokens. */
  private Ledger sellerThatHasClaimed() {
    Ledger seller =
        new Ledger(
            new LedgerConfig(
                new LedgerName("csd"),
                Role.INSTITUTION,
                new Branch(CUSTODIAN, 2, List.of()),
                new Branch(BANK, 2, List.of()),
                null,
                Ladder.DEFAULT,
                Limits.DEFAULT));
    seller.apply(nowMillis, new Command.Open(ACCOUNT));
    hear(seller, CUSTODIAN, new Message.Allowance(Tree.SECURITIES, 10));
    hear(seller, BANK, new Message.Allowance(Tree.CASH, 10));
    Split share = Split.of(SHARES, ONE, ACCOUNT);

    Secret first = new Secret(1, 1, 1, 1);
    Attempt funding = new Attempt(first.hash(), new Cutoff(nowMillis + 5_000));
    instruct(seller, "in", Side.RECEIVE, share, null, first);
    hear(seller, CUSTODIAN, new Message.Locked(Tree.SECURITIES, funding));
    hear(
        seller, CUSTODIAN, new Message.Settled(Tree.SECURITIES, funding, Direction.IN, first, ONE));

    instruct(seller, "sale", Side.DELIVER, share, Split.of(Asset.of("EUR"), ONE, ACCOUNT), SECOND);
    hear(seller, BANK, new Message.Locked(Tree.CASH, trade()));
    return seller;
  }

  private void instruct(
      Ledger ledger, String reference, Side side, Split shares, Split cash, Secret secret) {
    Order order = new Order.Settle(side, shares, cash, deadline, Scope.NETWORK, 0, null);
    ledger.apply(
        nowMillis,
        new Command.Instruct(new ClientId("operator"), new Reference(reference), order, secret));
  }

  private void hear(Ledger ledger, LedgerName from, Message message) {
    long position = ledger.links().get(from).received() + 1;
    ledger.apply(nowMillis, new Command.Deliver(from, position, List.of(message), 0));
  }
}
