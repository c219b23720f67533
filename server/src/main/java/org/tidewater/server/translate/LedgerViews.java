package org.tidewater.server.translate;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;

/** Balances and status as the API shows them. */
public final class LedgerViews {
  private LedgerViews() {}

  /** Link positions count every desk's messages, so only a viewer of the whole ledger gets them. */
  public static BalancePage balances(Balances.Page page, Consistency consistency, Subtree viewer) {
    Map<Tree, Long> positions = viewer.isWhole() ? page.parentPositions() : Map.of();
    return new BalancePage(
        consistency,
        holdings(page.totals()),
        new ConvertedList<>(page.accounts(), LedgerViews::account),
        new BalancePage.Positions(positions.get(Tree.SECURITIES), positions.get(Tree.CASH)),
        BalanceCursor.following(page));
  }

  public static LedgerStatus status(
      ReplicaStatus replica,
      Health health,
      Map<String, Long> alarms,
      KeeperStatus keeper,
      long lastEvent,
      @Nullable String stateHash) {
    return new LedgerStatus(
        replica.ledger().value(),
        replica.replica(),
        phase(replica.phase()),
        replica.leader().isPresent() ? replica.leader().getAsInt() : null,
        replica.term(),
        replica.appliedIndex(),
        replica.backlog(),
        lastEvent,
        health.isFrozen(),
        alarms,
        health.stalledLinks().stream().map(LedgerName::value).toList(),
        new LedgerStatus.Work(
            health.accounts(),
            health.openInstructions(),
            health.expects(),
            health.locks(),
            health.overdueLocks(),
            health.matching(),
            health.unacknowledged(),
            health.settledLocks(),
            health.refundedLocks(),
            health.attempts().window(),
            health.attempts().queued(),
            health.attempts().opened(),
            health.attempts().lapsed()),
        cover(keeper),
        stateHash);
  }

  public static Cover cover(KeeperStatus keeper) {
    KeeperStatus.Obstacle obstacle = keeper.obstacle();
    return new Cover(
        switch (keeper.state()) {
          case NONE -> Cover.State.NONE;
          case COVERED -> Cover.State.COVERED;
          case UNCOVERED -> Cover.State.UNCOVERED;
          case ASKING -> Cover.State.ASKING;
          case LOADING -> Cover.State.LOADING;
          case TURNING -> Cover.State.TURNING;
          case HALTED -> Cover.State.HALTED;
        },
        keeper.keptIndex(),
        obstacle == null ? null : Json.name(obstacle),
        obstacle == null ? null : obstacle.text());
  }

  private static LedgerStatus.Phase phase(ReplicaStatus.Phase phase) {
    return switch (phase) {
      case PROBING -> LedgerStatus.Phase.PROBING;
      case DIVERGED -> LedgerStatus.Phase.DIVERGED;
      case CATCHING_UP -> LedgerStatus.Phase.CATCHING_UP;
      case FOLLOWER -> LedgerStatus.Phase.FOLLOWER;
      case LEADER -> LedgerStatus.Phase.LEADER;
    };
  }

  private static BalancePage.Account account(Balances.Row row) {
    return new BalancePage.Account(
        row.account().value(),
        row.leaf(),
        holdings(row.holdings()),
        row.account().isOmnibus() ? row.linkPosition() : null);
  }

  private static List<BalancePage.Holding> holdings(List<Balances.Holding> holdings) {
    return holdings.stream().map(LedgerViews::holding).toList();
  }

  private static BalancePage.Holding holding(Balances.Holding holding) {
    Asset asset = holding.asset();
    long balance = holding.balance().units();
    long locked = holding.locked().units();
    return new BalancePage.Holding(
        asset.code(),
        Decimals.format(asset, balance),
        Decimals.format(asset, locked),
        Decimals.format(asset, balance - locked),
        Decimals.format(asset, holding.expected()),
        Decimals.format(asset, holding.promised()),
        holding.since() == 0 ? null : holding.since());
  }
}
