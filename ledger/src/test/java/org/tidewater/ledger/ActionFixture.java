package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** The standard network with a paying ledger, in which alpha holds 100 shares. */
abstract class ActionFixture extends RebuildFixture {
  static final ActionId ID = ActionId.of("DIV-1");
  static final AccountPath OTHER = new AccountPath("fund/other");
  static final AccountPath INCOME = new AccountPath("corporate-actions/income");
  static final AccountPath FRACTIONS = new AccountPath("corporate-actions/fractions");
  static final AccountPath AGENT = new AccountPath("paying-agent");

  long recordMillis;

  ActionFixture() {
    this(Rules.UNSTAMPED);
  }

  ActionFixture(Rules rules) {
    super(network(rules));
  }

  private static TestNetwork network(Rules rules) {
    return new TestNetwork(
        rules,
        Limits.DEFAULT,
        "cust1 M -",
        "cust2 M -",
        "bank1 - C",
        "bank2 - C",
        "alpha cust1 bank1",
        "beta cust2 bank2",
        "gamma cust1 bank1",
        "payer M bank2",
        "payer2 M bank1",
        "fund1 alpha alpha",
        "fund2 alpha alpha",
        "sub fund1 fund1");
  }

  @BeforeEach
  void openAccounts() {
    net.ledgers.keySet().forEach(name -> net.apply(name, new Command.Open(OTHER)));
    net.apply("payer", new Command.Open(AGENT));
    backUp();
  }

  void fundAgent(long cents) {
    net.fund("payer", EURO, cents);
    move("payer", MAIN, AGENT, EURO, cents);
  }

  Result move(String ledger, AccountPath from, AccountPath to, Asset asset, long units) {
    return net.submit(ledger, new Order.Move(from, to, new Leg(asset, new Amount(units))));
  }

  /** Shares go from a parent's account to its fund's. */
  void giveFund(String parent, String fund, long shares) {
    Handle receipt =
        net.instruct(
            fund,
            new Order.Settle(
                Side.RECEIVE,
                TestNetwork.split(SHARE, shares),
                null,
                net.in(60_000),
                Scope.internal(1),
                0,
                null));
    net.run();
    net.instruct(parent, TestNetwork.answer(receipt.ticket(), Scope.internal(0), 0));
    net.run();
    assertThat(receipt.status()).isEqualTo(Status.SETTLED);
  }

  /** 3.7 cents a share, recorded in 30 s and paid 10 s later. */
  ActionTerms terms(ActionId id) {
    return new ActionTerms(
        id,
        ActionTerms.Type.DIVIDEND,
        SHARE,
        EURO,
        37,
        10,
        net.nowMillis + 30_000,
        net.nowMillis + 40_000,
        0);
  }

  Result announce(ActionTerms terms) {
    recordMillis = terms.recordMillis();
    Result result = net.apply("M", new CorporateAction.Announce(terms, new LedgerName("payer")));
    net.run();
    return result;
  }

  void announce() {
    assertThat(announce(terms(ID))).isEqualTo(Result.DONE);
  }

  void passUntil(long millis) {
    net.pass(Math.max(0, millis - net.nowMillis));
  }

  void passRecordTime() {
    passUntil(recordMillis + 1_000);
  }

  /** The depository's operator approves the total, and the payment time passes. */
  void pay() {
    passRecordTime();
    assertThat(net.apply("M", new CorporateAction.Pay(ID, view("M").proceeds())))
        .isEqualTo(Result.DONE);
    passUntil(view("M").terms().paymentMillis());
  }

  void payAndWait() {
    pay();
    net.pass(10_000);
  }

  ActionView view(String ledger) {
    return net.ledgers.get(ledger).corporateActions().find(ID);
  }

  Asset voucher() {
    return net.ledgers.get("M").corporateActions().voucherOf(ID);
  }

  long held(String ledger, AccountPath account, Asset asset) {
    return net.holding(ledger, account, asset).balance().units();
  }

  List<ActionView.Entitlement> entitlements(String ledger) {
    return net.ledgers.get(ledger).corporateActions().entitlements(ID, null, null, 100).rows();
  }

  List<MarketClaim> claims(String ledger) {
    return net.ledgers.get(ledger).marketClaims().page(ID, _ -> true, null, 1_000).claims();
  }

  List<MarketClaim> claimsOf(String ledger, Reference reference) {
    Ledger books = net.ledgers.get(ledger);
    return books.marketClaims().of(TestNetwork.CLIENT, books.lookUp(TestNetwork.CLIENT, reference));
  }

  /** What the journal shows that corporate actions have credited to each client's account. */
  Map<String, Long> dividends() {
    Map<String, Long> paid = new TreeMap<>();
    net.ledgers.forEach((name, ledger) -> {
      Postings postings = ledger.postings();
      for (var lines = new JournalLines(postings.tape(), postings.checkpoints().getFirst());
          lines.hasNext(); ) {
        if (lines.next() instanceof JournalLine.Posting one
            && one.cause().kind() == Cause.Kind.INCOME
            && one.account().value().startsWith("fund/")) {
          paid.merge(name + " " + one.account().value().substring(5), one.amount(), Long::sum);
        }
      }
    });
    return paid;
  }

  /** Every ledger has paid, nothing is left in income, and both ends of each link agree. */
  void assertAllPaid() {
    net.ledgers.forEach((name, ledger) -> {
      net.restoreTwin(name);
      Branch branch = ledger.config().securities();
      if (branch == null) {
        return;
      }
      assertThat(view(name).status())
          .as("%s: %s", name, view(name))
          .isEqualTo(ActionView.Status.PAID);
      assertThat(net.health(name).alarms())
          .as(name)
          .doesNotContainKeys(
              Alarm.PAYOUT_HELD,
              Alarm.PROCEEDS_DIFFER,
              Alarm.OMNIBUS_MISMATCH,
              Alarm.CHILD_DIFFERS,
              Alarm.SUSPENSE,
              Alarm.NEIGHBOUR_MISBEHAVED);
      for (Asset asset : List.of(voucher(), EURO, SHARE)) {
        assertThat(held(name, INCOME, asset)).as("%s at %s", asset, name).isZero();
        Branch tree = ledger.config().branch(asset.tree());
        if (tree != null && tree.parent() != null) {
          assertThat(
                  held(tree.parent().value(), AccountPath.omnibusOf(new LedgerName(name)), asset))
              .as("%s of %s", asset, name)
              .isEqualTo(held(name, null, asset));
        }
      }
    });
  }
}
