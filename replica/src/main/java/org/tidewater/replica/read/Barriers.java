package org.tidewater.replica.read;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Branch;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.member.Confirmation;
import org.tidewater.replica.member.Gate;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's part in fresh reads. Each read, and each SYNC from a child, waits until a majority has
 * confirmed this leader, and then for a SYNC up each tree in which the ledger has something open.
 */
public final class Barriers {
  private static final int MAX_READS = 30_000;
  private static final int MAX_SYNCS_OF_A_CHILD = 2_000;

  private record Reach(Tree tree, Scope scope, boolean toTheRoot) {}

  private final LedgerReader ledger;
  private final RaftGroup raft;
  private final Confirmation confirmation;
  private final Gate gate;
  private final Consumer<Runnable> fence;
  private final LinkEnds links;
  private final Function<LedgerName, RandomGenerator> nonces;
  private final Map<Reach, SyncRounds> rounds = new LinkedHashMap<>();
  private final FreshnessWaiter.Quota readQuota = new FreshnessWaiter.Quota(MAX_READS);
  private final Map<LedgerName, FreshnessWaiter.Quota> syncQuotas = new HashMap<>();
  private final List<FreshnessWaiter> arrived = new ArrayList<>();
  private final List<FreshnessWaiter> confirming = new ArrayList<>();
  private boolean confirmed;
  private boolean fenced;
  private boolean askedAbove;
  private long steppedMillis;
  private long awaitedIndex;

  /** {@code fence} calls back once it knows that no other machines have taken the ledger over. */
  public Barriers(
      LedgerReader ledger,
      RaftGroup raft,
      Confirmation confirmation,
      Gate gate,
      Consumer<Runnable> fence,
      LinkEnds links,
      Function<LedgerName, RandomGenerator> nonces) {
    this.ledger = ledger;
    this.raft = raft;
    this.confirmation = confirmation;
    this.gate = gate;
    this.fence = fence;
    this.links = links;
    this.nonces = nonces;
  }

  /** Runs {@code fresh} when the books here are, or never. */
  public void read(Set<Tree> trees, Scope scope, boolean toTheRoot, Runnable fresh) {
    await(trees, scope, toTheRoot, null, readQuota, fresh);
  }

  public void receive(LinkEnd from, int replica, LinkFrame.Sync sync) {
    LedgerName asker = from.link().neighbour();
    Branch branch = ledger.config().branch(sync.tree());
    // Asking a parent what it has just asked could go round for ever.
    if (branch == null || !asker.equals(branch.parent())) {
      await(
          EnumSet.of(sync.tree()),
          sync.scope(),
          sync.toTheRoot(),
          asker,
          quotaOf(asker),
          () -> answer(from, replica, new LinkFrame.Synced(sync.nonce(), from.link().sent())));
    }
  }

  /** Runs {@code current} if this leader is still the ledger's, for a neighbour that asks. */
  public void confirm(LinkEnd from, Runnable current) {
    LedgerName asker = from.link().neighbour();
    await(Set.of(), Scope.NETWORK, false, asker, quotaOf(asker), current);
  }

  private FreshnessWaiter.Quota quotaOf(LedgerName asker) {
    return syncQuotas.computeIfAbsent(asker, _ -> new FreshnessWaiter.Quota(MAX_SYNCS_OF_A_CHILD));
  }

  private void answer(LinkEnd to, int replica, LinkFrame.Synced answer) {
    gate.await(
        steppedMillis + SyncRounds.GIVE_UP_MILLIS,
        sound -> {
          if (sound) {
            to.reply(replica, answer);
          }
        });
  }

  public void receive(LinkEnd from, LinkFrame.Synced answer) {
    rounds.values().forEach(tree -> tree.receive(from, answer));
  }

  private void await(
      Set<Tree> trees,
      Scope scope,
      boolean toTheRoot,
      @Nullable LedgerName asker,
      FreshnessWaiter.Quota quota,
      Runnable reply) {
    if (!quota.isSpent()) {
      arrived.add(
          new FreshnessWaiter(
              trees,
              scope,
              toTheRoot,
              asker,
              quota,
              () -> {
                // The parent may have handed a leg down while it was being asked.
                if (!mayLackSettlement(trees, asker)) {
                  reply.run();
                }
              }));
    }
  }

  /** Moves each waiter on as far as it can go, and returns when more is due. */
  public long step(long nowMillis) {
    steppedMillis = nowMillis;
    if (confirmed && fenced && confirmation.hasApplied(awaitedIndex)) {
      confirmed = false;
      confirming.forEach(this::askAbove);
      confirming.clear();
    }
    if (confirming.isEmpty() && !arrived.isEmpty()) {
      fenced = false;
      fence.accept(() -> fenced = true);
      confirming.addAll(arrived);
      arrived.clear();
      awaitedIndex = confirmation.announcedIndex();
      raft.confirmLeadership(() -> confirmed = true);
    }
    long due = Long.MAX_VALUE;
    for (SyncRounds tree : rounds.values()) {
      due = Math.min(due, tree.step(nowMillis));
    }
    askedAbove = due != Long.MAX_VALUE;
    return due;
  }

  /** Whether a read was waiting for an answer at the last {@link #step}. */
  public boolean isBusy() {
    return askedAbove || !confirming.isEmpty();
  }

  private boolean mayLackSettlement(Set<Tree> trees, @Nullable LedgerName asker) {
    for (Tree tree : trees) {
      if (ledger.rebuild().mayLackSettlement(tree, asker)) {
        return true;
      }
    }
    return false;
  }

  private void askAbove(FreshnessWaiter waiter) {
    if (mayLackSettlement(waiter.trees(), waiter.asker())) {
      waiter.abandonStep();
      return;
    }
    for (Tree tree : Tree.values()) {
      Branch branch = ledger.config().branch(tree);
      if (branch == null || !waiter.covers(tree)) {
        continue;
      }
      LedgerName parent = waiter.goesToTheRoot() ? branch.parent() : null;
      LedgerName target = parent != null ? parent : ledger.syncTarget(tree, waiter.asker());
      if (target != null) {
        boolean toTheRoot = parent != null && ledger.levels().with(parent) >= Dialect.FOURTH_LEVEL;
        Scope above = waiter.scope().atParent();
        rounds
            .computeIfAbsent(
                new Reach(tree, above, toTheRoot),
                _ -> new SyncRounds(tree, above, toTheRoot, links.to(target), nonces.apply(target)))
            .add(waiter);
      }
    }
    waiter.completeStep();
  }
}
