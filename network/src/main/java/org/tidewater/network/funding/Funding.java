package org.tidewater.network.funding;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Parallel;
import org.tidewater.network.client.ProgressReport;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Holdings;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Each root issues into an account of its own, and pays out of it by one-leg transfers, which leave
 * that account empty. Methods block, and throw if any step is refused.
 */
public final class Funding {
  private static final String ISSUANCE = "tidewater.issuance";
  private static final int BATCHES_IN_FLIGHT = 64;
  private static final int ACCOUNTS_A_BATCH = 1_000;

  private final Topology topology;
  private final Clients clients;
  private final Consumer<String> out;

  /** Long work reports its progress to {@code out}. */
  public Funding(Topology topology, Clients clients, Consumer<String> out) {
    this.topology = topology;
    this.clients = clients;
    this.out = out;
  }

  /** Opens the accounts and adds the holdings to them. */
  public void fund(List<Holding> holdings) {
    Holdings rows = Holdings.of(holdings);
    CompletableFuture<Plan> planning = CompletableFuture.supplyAsync(() -> new Plan(rows));
    open(rows.accounts());
    Plan plan = planning.join();
    plan.supply(LedgerClient::issue);
    plan.transfer(true);
  }

  /** Takes the holdings back to the roots and redeems them. They must have been funded. */
  public void withdraw(List<Holding> holdings) {
    Plan plan = new Plan(Holdings.of(holdings));
    plan.transfer(false);
    plan.supply(LedgerClient::redeem);
  }

  private void open(List<LedgerAccount> accounts) {
    Map<LedgerName, Set<String>> paths =
        accounts.stream()
            .collect(
                groupingBy(
                    LedgerAccount::ledger,
                    LinkedHashMap::new,
                    mapping(LedgerAccount::path, toCollection(LinkedHashSet::new))));
    for (Tree tree : Tree.values()) {
      paths.computeIfAbsent(topology.root(tree), _ -> new LinkedHashSet<>()).add(ISSUANCE);
    }
    clients.follow(paths.keySet());
    ProgressReport progress =
        new ProgressReport(
            out, "accounts opened", paths.values().stream().mapToLong(Set::size).sum());
    Parallel.forEach(
        paths.entrySet(),
        BATCHES_IN_FLIGHT,
        entry -> {
          LedgerName ledger = entry.getKey();
          for (List<String> batch : batches(entry.getValue())) {
            Transfers.accepted(ledger, clients.call(ledger, client -> client.open(batch)));
            progress.add(batch.size());
          }
        });
  }

  private static List<List<String>> batches(Collection<String> paths) {
    return paths.stream().gather(Gatherers.windowFixed(ACCOUNTS_A_BATCH)).toList();
  }

  private boolean isAtRoot(Holding holding) {
    return topology.member(holding.account().ledger()).kind().isRoot();
  }

  /** What the roots supply to their own accounts, and what travels. */
  private final class Plan {
    private final Map<AssetPosition, Long> supplies = new LinkedHashMap<>();
    private final List<Parcel> parcels;

    Plan(Holdings holdings) {
      IntStream.Builder travelling = IntStream.builder();
      for (int row = 0; row < holdings.size(); row++) {
        Holding holding = holdings.get(row);
        if (holding.amount() == 0) {
          continue;
        }
        LedgerAccount source = holding.account();
        if (!isAtRoot(holding)) {
          source = new LedgerAccount(topology.root(holding.asset().tree()), ISSUANCE);
          travelling.add(row);
        }
        supplies.merge(
            new AssetPosition(source, holding.asset()), holding.amount(), Math::addExact);
      }
      parcels = Parcel.pack(holdings, travelling.build());
    }

    void supply(
        BiFunction<LedgerClient, List<SupplyRequest>, CompletableFuture<List<ItemResult<Receipt>>>>
            change) {
      for (Tree tree : Tree.values()) {
        try (Clients.Job job = clients.startJob(_ -> {})) {
          List<SupplyRequest> requests = new ArrayList<>();
          supplies.forEach((at, amount) -> {
            if (at.asset().tree() == tree) {
              String reference = job.reference(requests.size());
              requests.add(SupplyRequest.of(reference, at.account().path(), at.asset(), amount));
            }
          });
          LedgerName root = topology.root(tree);
          Transfers.accepted(root, clients.call(root, client -> change.apply(client, requests)));
        }
      }
    }

    void transfer(boolean fromRoots) {
      clients.follow(Arrays.stream(Tree.values()).map(topology::root).toList());
      clients.follow(parcels.stream().map(Parcel::ledger).toList());
      long count = parcels.stream().mapToLong(parcel -> parcel.blocks().size()).sum();
      ProgressReport progress = new ProgressReport(out, "transfers settled", count);
      Parallel.forEach(
          parcels,
          BATCHES_IN_FLIGHT,
          parcel -> {
            Transfers.End root =
                new Transfers.End(
                    topology.root(parcel.tree()),
                    (request, block) -> request.leg(block.asset(), block.total(), ISSUANCE));
            Transfers.End holder =
                new Transfers.End(
                    parcel.ledger(),
                    (request, block) -> request.block(block.asset(), block.amounts()));
            Transfers.settle(
                clients, fromRoots ? root : holder, fromRoots ? holder : root, parcel.blocks());
            progress.add(parcel.blocks().size());
          });
    }
  }
}
