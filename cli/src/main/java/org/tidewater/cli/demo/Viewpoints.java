package org.tidewater.cli.demo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.tidewater.cli.demo.Cast.ALDER;
import static org.tidewater.cli.demo.Cast.BIRCH;
import static org.tidewater.cli.demo.Cast.CASH;
import static org.tidewater.cli.demo.Cast.DIVIDENDS;
import static org.tidewater.cli.demo.Cast.HARBOR;
import static org.tidewater.cli.demo.Cast.MERIDIAN;
import static org.tidewater.cli.demo.Cast.MOMENTUM;
import static org.tidewater.cli.demo.Cast.PENSIONS;
import static org.tidewater.cli.demo.Cast.SHARES;
import static org.tidewater.cli.demo.Cast.TOPOLOGY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.network.holding.Account;
import org.tidewater.network.holding.Position;
import org.tidewater.network.topology.Member;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** What each party can see once the trades are over, and what it cannot. */
final class Viewpoints {
  private static final Map<Position, Long> EXPECTED =
      Map.of(
          new Position(MOMENTUM, SHARES), 600L,
          new Position(MOMENTUM, CASH), 12_500_00L,
          new Position(DIVIDENDS, SHARES), 100L,
          new Position(DIVIDENDS, CASH), 25_000_00L,
          new Position(PENSIONS, SHARES), 300L,
          new Position(PENSIONS, CASH), 62_500_00L);

  private final LocalNetwork network;
  private final Callers callers;
  private final Narrator narrator;
  private final Map<Position, Long> balances = new HashMap<>();
  private long locked;

  Viewpoints(LocalNetwork network, Callers callers, Narrator narrator) {
    this.network = network;
    this.callers = callers;
    this.narrator = narrator;
  }

  void tell() throws IOException {
    narrator.chapter("What each party can see");
    TOPOLOGY.names().reversed().forEach(this::show);
    Map<Position, Long> parties = new HashMap<>(balances);
    parties.keySet().removeIf(held -> !Set.of(ALDER, BIRCH).contains(held.account().ledger()));
    narrator.check("the parties hold what the two settled trades leave", parties, EXPECTED);
    narrator.check(
        "each omnibus (@name) is the sum of that child's accounts", mismatches(), List.of());
    narrator.check("nothing is left locked", locked, 0L);

    narrator.chapter("What nobody else can see");
    narrator.check(
        "alder's sub-accounts are named in alder's files, and no other ledger's",
        ledgersThatName("growth-fund", "emea-desk", "momentum", "income-fund", "dividends"),
        Set.of(ALDER));
    narrator.check(
        "and birch's only in birch's", ledgersThatName("pension-fund", "equities"), Set.of(BIRCH));
    narrator.check(
        MERIDIAN + " has never heard of alder or birch",
        ledgersThatName(ALDER.value(), BIRCH.value()).contains(MERIDIAN),
        false);
    Object answer =
        callers
            .visiting(HARBOR, ALDER)
            .balances(BalanceRequest.TOTALS)
            .handle(Viewpoints::answer)
            .join();
    narrator.check(
        "alder refuses its own custodian's credential", answer, ErrorCode.UNAUTHENTICATED);
  }

  private static Object answer(BalancePage page, Throwable failure) {
    return failure == null ? page : Objects.requireNonNull(ApiException.errorOf(failure)).code();
  }

  private void show(LedgerName ledger) {
    String label = ledger.value();
    BalancePage page = callers.at(ledger).balances(BalanceRequest.TOTALS.withLevels(5)).join();
    for (BalancePage.Account account : page.accounts()) {
      List<String> amounts = new ArrayList<>();
      for (BalancePage.Holding holding : account.holdings()) {
        if (account.leaf() && holding.balanceUnits() > 0) {
          Account owner = new Account(ledger, account.account());
          balances.put(new Position(owner, Asset.of(holding.asset())), holding.balanceUnits());
          locked += holding.lockedUnits();
          amounts.add(holding.balance() + " " + holding.asset());
        }
      }
      if (!amounts.isEmpty()) {
        narrator.say(
            "%-17s%-32s%s".formatted(label, account.account(), String.join(", ", amounts)));
        label = "";
      }
    }
  }

  private List<Position> mismatches() {
    List<Position> wrong = new ArrayList<>();
    for (Member child : TOPOLOGY.members()) {
      for (Asset asset : List.of(SHARES, CASH)) {
        LedgerName parent = child.parent(asset.tree());
        if (parent != null) {
          Position omnibus = new Position(new Account(parent, "@" + child.name()), asset);
          if (balances.getOrDefault(omnibus, 0L) != total(child.name(), asset)) {
            wrong.add(omnibus);
          }
        }
      }
    }
    return wrong;
  }

  private long total(LedgerName ledger, Asset asset) {
    return balances.entrySet().stream()
        .filter(held -> held.getKey().account().ledger().equals(ledger))
        .filter(held -> held.getKey().asset().equals(asset))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Searches every byte of every process's configuration, data and log. */
  private Set<LedgerName> ledgersThatName(String... words) throws IOException {
    Set<LedgerName> found = new LinkedHashSet<>();
    for (NodeProcess process : network.processes()) {
      try (Stream<Path> tree = Files.walk(process.home())) {
        for (Path file : tree.filter(Files::isRegularFile).toList()) {
          // The cash root's name happens to contain alder's.
          String text = Files.readString(file, ISO_8859_1).replace(Cast.CALDERA.value(), "");
          if (Stream.of(words).anyMatch(text::contains)) {
            found.addAll(process.ledgers());
          }
        }
      }
    }
    return found;
  }
}
