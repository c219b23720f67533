package org.tidewater.cli.demo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.tidewater.cli.demo.DemoNetwork.ALDER;
import static org.tidewater.cli.demo.DemoNetwork.BIRCH;
import static org.tidewater.cli.demo.DemoNetwork.CASH;
import static org.tidewater.cli.demo.DemoNetwork.DIVIDENDS;
import static org.tidewater.cli.demo.DemoNetwork.HARBOR;
import static org.tidewater.cli.demo.DemoNetwork.MERIDIAN;
import static org.tidewater.cli.demo.DemoNetwork.MOMENTUM;
import static org.tidewater.cli.demo.DemoNetwork.PENSIONS;
import static org.tidewater.cli.demo.DemoNetwork.SHARES;
import static org.tidewater.cli.demo.DemoNetwork.TOPOLOGY;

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
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Member;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** What each party can see once the trades are over, and what it cannot. */
final class Viewpoints {
  private static final Map<AssetPosition, Long> EXPECTED =
      Map.of(
          new AssetPosition(MOMENTUM, SHARES), 600L,
          new AssetPosition(MOMENTUM, CASH), 12_500_00L,
          new AssetPosition(DIVIDENDS, SHARES), 100L,
          new AssetPosition(DIVIDENDS, CASH), 25_000_00L,
          new AssetPosition(PENSIONS, SHARES), 300L,
          new AssetPosition(PENSIONS, CASH), 62_500_00L);

  private final LocalNetwork network;
  private final Callers callers;
  private final Narrator narrator;
  private final Map<AssetPosition, Long> balances = new HashMap<>();
  private long locked;

  Viewpoints(LocalNetwork network, Callers callers, Narrator narrator) {
    this.network = network;
    this.callers = callers;
    this.narrator = narrator;
  }

  void tell() throws IOException {
    narrator.chapter("What each party can see");
    TOPOLOGY.names().reversed().forEach(this::show);
    Map<AssetPosition, Long> parties = new HashMap<>(balances);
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
          LedgerAccount owner = new LedgerAccount(ledger, account.account());
          balances.put(new AssetPosition(owner, Asset.of(holding.asset())), holding.balanceUnits());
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

  private List<AssetPosition> mismatches() {
    List<AssetPosition> wrong = new ArrayList<>();
    for (Member child : TOPOLOGY.members()) {
      for (Asset asset : List.of(SHARES, CASH)) {
        LedgerName parent = child.parent(asset.tree());
        if (parent != null) {
          AssetPosition omnibus =
              new AssetPosition(new LedgerAccount(parent, "@" + child.name()), asset);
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
          String text = Files.readString(file, ISO_8859_1).replace(DemoNetwork.CALDERA.value(), "");
          if (Stream.of(words).anyMatch(text::contains)) {
            found.addAll(process.ledgers());
          }
        }
      }
    }
    return found;
  }
}
