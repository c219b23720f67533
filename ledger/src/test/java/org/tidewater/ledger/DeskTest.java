package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;

/** Requests: what is refused, what is idempotent, and what is remembered. */
class DeskTest {
  private static final AccountPath OTHER = new AccountPath("other");

  private final TestNetwork net = TestNetwork.standard();

  private static Leg leg(Asset asset, long units) {
    return new Leg(asset, new Amount(units));
  }

  private void assertRefused(String ledger, Order order, Refusal reason, Field field) {
    net.apply(ledger, new Command.Tick());
    Map<String, String> before = books(net.ledgers.get(ledger));
    long outcomes = net.ledgers.get(ledger).outcomeCount();
    assertThat(net.submit(ledger, order)).isEqualTo(new Result.Refused(reason, field));
    assertThat(books(net.ledgers.get(ledger))).as("nothing changed").isEqualTo(before);
    assertThat(net.ledgers.get(ledger).outcomeCount()).isEqualTo(outcomes);
  }

  /** Without the sections in which a refusal is remembered. */
  private static Map<String, String> books(Ledger ledger) {
    List<byte[]> chunks = ledger.snapshot();
    StoredSections stored = StoredSections.of(chunks.subList(1, chunks.size()));
    Map<String, String> books = new TreeMap<>();
    for (Section section : new Parts(ledger.config(), new HeapShelf(), Salt.NONE).sections()) {
      ByteReader in = stored.read(section.tag());
      books.put(section.tag(), HexFormat.of().formatHex(in.readRaw(in.remaining())));
    }
    books.keySet().removeAll(List.of("archive", "indexes"));
    return books;
  }

  private Order.Settle sale(AccountPath account, long millisLeft, Scope scope) {
    return new Order.Settle(
        Side.DELIVER,
        Split.of(SHARE, new Amount(1), account),
        split(EURO, 1),
        net.in(millisLeft),
        scope,
        0,
        null);
  }

  private static Order.Settle purchase(long shares, long cents, Deadline deadline, Ticket ticket) {
    return new Order.Settle(
        Side.RECEIVE, split(SHARE, shares), split(EURO, cents), deadline, Scope.NETWORK, 0, ticket);
  }

  @Test
  void aBadSaleIsRefusedByField() {
    Scope all = Scope.NETWORK;
    assertRefused(
        "alpha", sale(OTHER, 60_000, all), Refusal.UNKNOWN_ACCOUNT, Field.SECURITIES_ACCOUNT);
    assertRefused(
        "alpha",
        sale(new AccountPath("fund"), 60_000, all),
        Refusal.NOT_A_LEAF,
        Field.SECURITIES_ACCOUNT);
    assertRefused(
        "alpha",
        sale(new AccountPath("@fund1"), 60_000, all),
        Refusal.OMNIBUS_ACCOUNT,
        Field.SECURITIES_ACCOUNT);
    assertRefused("alpha", sale(MAIN, 6_000, all), Refusal.DEADLINE_TOO_NEAR, Field.DEADLINE);
    assertRefused(
        "alpha",
        sale(MAIN, 2 * Ladder.HORIZON_MILLIS, all),
        Refusal.DEADLINE_TOO_FAR,
        Field.DEADLINE);
    assertRefused(
        "alpha", sale(MAIN, 60_000, Scope.internal(1)), Refusal.NOT_INTERNAL, Field.INTERNAL);
    assertRefused("cust1", sale(MAIN, 60_000, all), Refusal.ASSET_NOT_HELD_HERE, Field.CURRENCY);
  }

  @Test
  void aPurchaseMustAgreeWithItsTicket() {
    Ticket ticket = net.sell("alpha", 4, 10).ticket();
    Deadline deadline = ticket.deadline();
    assertRefused("beta", purchase(4, 10, deadline, null), Refusal.TICKET_REQUIRED, Field.TICKET);
    assertRefused(
        "beta", purchase(5, 10, deadline, ticket), Refusal.TICKET_MISMATCH, Field.QUANTITY);
    assertRefused("beta", purchase(4, 11, deadline, ticket), Refusal.TICKET_MISMATCH, Field.AMOUNT);
    assertRefused(
        "beta", purchase(4, 10, net.in(70_000), ticket), Refusal.TICKET_MISMATCH, Field.DEADLINE);
    assertRefused(
        "beta",
        TestNetwork.answer(ticket, Scope.internal(0), 0),
        Refusal.TICKET_MISMATCH,
        Field.INTERNAL);
    assertRefused("alpha", purchase(4, 10, deadline, ticket), Refusal.OWN_TICKET, Field.TICKET);
  }

  @Test
  void aTicketPaysOnce() {
    net.fund("alpha", SHARE, 4);
    net.fund("beta", EURO, 100);
    Handle seller = net.sell("alpha", 4, 10);
    Handle buyer = net.buy("beta", seller);
    assertRefused("beta", buyer.first.order(), Refusal.TICKET_IN_USE, Field.TICKET);
    net.run();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
    assertRefused("beta", buyer.first.order(), Refusal.TICKET_IN_USE, Field.TICKET);
  }

  @Test
  void onlyARootIssuesAndTheIssueFitsIn63Bits() {
    assertRefused("alpha", new Order.Issue(MAIN, leg(EURO, 1)), Refusal.NOT_A_ROOT, Field.ASSET);
    assertRefused("M", new Order.Issue(MAIN, leg(EURO, 1)), Refusal.NOT_A_ROOT, Field.ASSET);
    net.fund("alpha", EURO, Long.MAX_VALUE);
    assertRefused("C", new Order.Issue(MAIN, leg(EURO, 1)), Refusal.TOO_LARGE, Field.AMOUNT);
    assertRefused(
        "C", new Order.Redeem(MAIN, leg(EURO, 1)), Refusal.INSUFFICIENT_BALANCE, Field.AMOUNT);

    net.buy("alpha", net.expect("C", EURO, Long.MAX_VALUE));
    net.run();
    net.instruct("C", new Order.Redeem(MAIN, leg(EURO, Long.MAX_VALUE)));
    assertThat(net.holding("C", null, EURO).balance()).isEqualTo(Amount.ZERO);
    net.assertAtRest();
  }

  @Test
  void onlyLeavesAreOpened() {
    assertThat(net.apply("alpha", new Command.Open(MAIN))).isEqualTo(Result.DONE);
    assertThat(net.apply("alpha", new Command.Open(new AccountPath("fund"))))
        .isEqualTo(new Result.Refused(Refusal.NOT_A_LEAF, Field.ACCOUNT));
    assertThat(net.apply("alpha", new Command.Open(new AccountPath("fund/main-2"))))
        .isEqualTo(Result.DONE);
    assertThat(net.apply("alpha", new Command.Open(new AccountPath("fund/main/x"))))
        .isEqualTo(new Result.Refused(Refusal.UNDER_A_LEAF, Field.ACCOUNT));
  }

  @Test
  void aReferenceIsCarriedOutOnceEvenAfterARestore() {
    net.fund("alpha", EURO, 10);
    net.apply("alpha", new Command.Open(OTHER));
    Command.Instruct move =
        new Command.Instruct(
            CLIENT, new Reference("m"), new Order.Move(MAIN, OTHER, leg(EURO, 6)), null);
    Instruction done = ((Result.Accepted) net.apply("alpha", move)).instruction();
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", move)).isEqualTo(new Result.Accepted(done, false));
    assertThat(
            net.apply(
                "alpha",
                new Command.Instruct(
                    CLIENT, move.reference(), new Order.Move(MAIN, OTHER, leg(EURO, 1)), null)))
        .isEqualTo(new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE));
    assertRefused("alpha", move.order(), Refusal.INSUFFICIENT_BALANCE, Field.AMOUNT);
    assertThat(net.balance("alpha", EURO)).isEqualTo(4);
  }

  @Test
  void aNewReferenceThatAnotherInterfaceWouldSpellOtherwiseIsRefused() {
    net.fund("alpha", EURO, 10);
    net.apply("alpha", new Command.Open(OTHER));
    Order move = new Order.Move(MAIN, OTHER, leg(EURO, 1));

    for (String text : List.of("m ", " m", "m\u00a0", "\ufeffm", "m\u200b", "m\ufffd-1")) {
      assertThat(net.apply("alpha", new Command.Instruct(CLIENT, new Reference(text), move, null)))
          .isEqualTo(new Result.Refused(Refusal.UNCLEAR_REFERENCE, Field.REFERENCE));
    }
    for (String text : List.of("m 1", "m\u00a01", "売り-1", "買い-1")) {
      net.apply("alpha", new Command.Instruct(CLIENT, new Reference(text), move, null));
    }
    assertThat(net.balance("alpha", EURO)).isEqualTo(6);
  }

  @Test
  void aReferenceWithItsAccentsComposedTheOtherWayBooksNothingTwice() {
    net.fund("alpha", EURO, 10);
    net.apply("alpha", new Command.Open(OTHER));
    Order move = new Order.Move(MAIN, OTHER, leg(EURO, 1));

    for (String text : List.of("Z\u00fcrich", "Zu\u0308rich", "Gene\u0300ve", "Gen\u00e8ve")) {
      net.apply("alpha", new Command.Instruct(CLIENT, new Reference(text), move, null));
    }

    assertThat(net.balance("alpha", EURO)).isEqualTo(8);
    assertThat(
            net.apply(
                "alpha", new Command.Instruct(CLIENT, new Reference("Zu\u0308rich"), move, null)))
        .isEqualTo(new Result.Refused(Refusal.TWIN_REFERENCE, Field.REFERENCE));
  }

  @Test
  void eventsHaveNoGapsAndExpireOnlyAfterTheKeepingTime() {
    Ledger root = net.ledgers.get("C");
    Order issue = new Order.Issue(MAIN, leg(EURO, 1));
    List<Handle> handles =
        IntStream.range(0, 5_000).mapToObj(_ -> net.instruct("C", issue)).toList();
    net.restoreTwin("C");
    assertThat(root.events(CLIENT, 0, 10_000).outcomes())
        .isEqualTo(handles.stream().map(Handle::now).toList());
    assertThat(root.events(CLIENT, 4_998, 10).outcomes())
        .map(Instruction::event)
        .containsExactly(4_999L, 5_000L);

    // One step of the retention clock is added, in case it was false.
    net.idle("C", Limits.DEFAULT.keepMillis() + Limits.DEFAULT.keepMillis() / 24);
    net.instruct("C", issue);
    assertThat(root.events(CLIENT, 0, 10).expired()).isFalse();
    net.pass(1);
    assertThat(net.instruct("C", issue).first.event()).isEqualTo(5_002);
    assertThat(handles.getFirst().now()).isEqualTo(handles.getFirst().first);
    assertThat(root.events(CLIENT, 0, 10).expired()).isTrue();
    net.restoreTwin("C");
  }
}
