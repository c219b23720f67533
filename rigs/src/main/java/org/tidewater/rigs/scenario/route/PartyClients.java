package org.tidewater.rigs.scenario.route;

import static java.util.Objects.requireNonNull;
import static org.tidewater.rigs.scenario.route.DeepRoute.DEEP;
import static org.tidewater.rigs.scenario.route.DeepRoute.NEAR;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.Outcome;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.Polling;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Ticket;

/** The two parties' clients. Each trial moves one share, and a trade moves one cent against it. */
public final class PartyClients {
  private static final String ACCOUNT = "main";
  private static final Asset SHARE = Instruments.isin(1);
  private static final long OPENING = 1_000;
  private static final int ALL_EVENTS = 1_000;

  public static final List<Holding> HOLDINGS =
      List.of(
          holding(DEEP, SHARE),
          holding(NEAR, SHARE),
          holding(NEAR, Instruments.CURRENCY),
          holding(DEEP, Instruments.CURRENCY));

  private final LocalNetwork network;
  private final Map<LedgerName, LedgerClient> clients;

  public PartyClients(LocalNetwork network, Connector connector) {
    this.network = network;
    this.clients =
        Map.of(
            DEEP,
            connector.client(network.profile(DEEP)),
            NEAR,
            connector.client(network.profile(NEAR)));
  }

  private static Holding holding(LedgerName party, Asset asset) {
    return new Holding(new LedgerAccount(party, ACCOUNT), asset, OPENING);
  }

  /** Returns the instruction's ticket, whichever party was given it. */
  public Ticket instruct(
      LedgerName party, InstructionRequest.Builder builder, boolean againstPayment) {
    builder.leg(SHARE, 1, ACCOUNT);
    InstructionRequest request =
        (againstPayment ? builder.leg(Instruments.CURRENCY, 1, ACCOUNT) : builder).build();
    String given = client(party).instruct(request).join().ticket();
    return Ticket.parse(requireNonNull(given != null ? given : request.ticket()));
  }

  /** Waits on the party's events, because a look-up must be fresh and its links may be cut. */
  public void expect(LedgerName party, String reference, InstructionStatus expected) {
    await(party + " has its outcome", () -> outcome(party, reference).isPresent());
    outcome(party, reference)
        .filter(status -> status != expected)
        .ifPresent(status -> {
          throw new IllegalStateException(party + " was told " + status + ", not " + expected);
        });
  }

  private Optional<InstructionStatus> outcome(LedgerName party, String reference) {
    return client(party).events(0, ALL_EVENTS).join().events().stream()
        .filter(event -> event.reference().equals(reference))
        .map(Outcome::status)
        .findFirst();
  }

  /** Waits until no ledger has anything open, then checks both parties' fresh balances. */
  public void expectAtRest(long sales, long transfers) {
    for (LedgerName ledger : network.profiles().keySet()) {
      await(
          ledger + " has nothing open",
          () ->
              leaderSays(
                  ledger,
                  status ->
                      status.work().locks() + status.work().expects() == 0
                          && status.stalledLinks().isEmpty()));
    }
    List<Long> found =
        List.of(
            balance(DEEP, SHARE),
            balance(NEAR, SHARE),
            balance(DEEP, Instruments.CURRENCY),
            balance(NEAR, Instruments.CURRENCY));
    List<Long> due =
        List.of(
            OPENING - sales + transfers,
            OPENING + sales - transfers,
            OPENING + sales,
            OPENING - sales);
    if (!found.equals(due)) {
      throw new IllegalStateException("the parties hold " + found + ", not " + due);
    }
  }

  private long balance(LedgerName party, Asset asset) {
    BalancePage page = client(party).balances(BalanceRequest.TOTALS.withAsset(asset.code())).join();
    return page.totals().getFirst().balanceUnits();
  }

  public boolean leaderSays(LedgerName ledger, Predicate<LedgerStatus> test) {
    return requireNonNull(network.survey().ask(List.of(ledger)).get(ledger))
        .leader()
        .filter(test)
        .isPresent();
  }

  public LedgerClient client(LedgerName party) {
    return requireNonNull(clients.get(party));
  }

  public static void await(String what, BooleanSupplier condition) {
    if (!Polling.KEEN.poll(condition::getAsBoolean, holds -> holds)) {
      throw new IllegalStateException("gave up waiting until " + what);
    }
  }
}
