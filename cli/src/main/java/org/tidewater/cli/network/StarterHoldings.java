package org.tidewater.cli.network;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.network.client.Introductions;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** What {@code up} gives every institution, and the commands that it suggests. */
record StarterHoldings(Topology topology) {
  private static final List<String> ACCOUNTS = List.of("growth/equities", "income/equities");
  private static final int MOST_INTRODUCED = 32;

  /** Ends the name of a ledger that is given issuers' cash, and no shares. */
  private static final String PAYING = "-paying";

  private static final Asset SHARES = Instruments.isin(1);

  /** The usual six ledgers, and one that pays dividends. */
  static Topology example() {
    Topology six = Topology.example();
    List<Member> members = new ArrayList<>(six.members());
    members.add(
        new Member(
            new LedgerName("keel" + PAYING),
            LedgerKind.INSTITUTION,
            six.root(Tree.SECURITIES),
            six.root(Tree.CASH)));
    return new Topology(members);
  }

  private List<LedgerName> payingLedgers() {
    return topology.possiblePayingLedgers().stream()
        .filter(ledger -> ledger.value().endsWith(PAYING))
        .toList();
  }

  private List<LedgerName> holders() {
    List<LedgerName> holders = new ArrayList<>(topology.names(LedgerKind.INSTITUTION));
    holders.removeAll(payingLedgers());
    return holders;
  }

  private List<LedgerName> traders() {
    List<LedgerName> traders = new ArrayList<>(Introductions.traders(topology));
    traders.removeAll(payingLedgers());
    return traders;
  }

  List<Holding> holdings() {
    List<Holding> holdings = new ArrayList<>();
    for (LedgerName payer : payingLedgers()) {
      LedgerAccount account = new LedgerAccount(payer, "paying-agent");
      holdings.add(new Holding(account, Instruments.CURRENCY, 10_000_000_00L));
    }
    for (LedgerName institution : holders()) {
      for (String path : ACCOUNTS) {
        LedgerAccount account = new LedgerAccount(institution, path);
        holdings.add(new Holding(account, SHARES, 10_000));
        holdings.add(new Holding(account, Instruments.CURRENCY, 1_000_000_00));
      }
    }
    return holdings;
  }

  /** Those that get each other's cards. The work grows with the square of their number. */
  List<LedgerName> introduced() {
    return traders().stream().limit(MOST_INTRODUCED).toList();
  }

  /** Where to find the first few institutions' web consoles. */
  List<String> consoles(NetworkFolder folder) throws IOException {
    List<String> lines = new ArrayList<>();
    for (LedgerName name : holders().stream().limit(2).toList()) {
      String address = folder.readProfile(name).addresses().getFirst();
      lines.add("The console of %s is at https://%s/?ledger=%s".formatted(name, address, name));
    }
    return lines;
  }

  List<String> suggestions(String folderArgument) {
    List<String> commands = new ArrayList<>(List.of("status"));
    List<LedgerName> parties = introduced();
    if (parties.size() >= 2) {

      String terms =
          " --account %s --isin %s --quantity 100 --amount 2500.00 --currency %s"
              .formatted(ACCOUNTS.getFirst(), SHARES, Instruments.CURRENCY);
      String side = "instruct --ledger %s --by-name --counterparty %s --side %s";
      commands.add(side.formatted(parties.get(0), parties.get(1), "sell") + terms);
      commands.add(side.formatted(parties.get(1), parties.get(0), "buy") + terms + " --wait");
      commands.add("balances --ledger " + parties.get(1));
    }
    for (LedgerName payer : payingLedgers()) {
      commands.add(
          "corporate-action announce div-1 --ledger %s --isin %s --currency %s --rate 0.25 --record-date 30s --paying-ledger %s"
              .formatted(topology.root(Tree.SECURITIES), SHARES, Instruments.CURRENCY, payer));
    }
    if (parties.size() < traders().size()) {
      commands.add("counterparty exchange");
    }
    commands.add("down");
    List<String> lines = new ArrayList<>(List.of("", "Try:"));
    commands.forEach(command -> lines.add("  ./tidewater " + command + folderArgument));
    lines.add("");
    return lines;
  }
}
