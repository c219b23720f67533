package org.tidewater.network.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Cuts each ledger's configuration out of the whole network, leaving in only its neighbours.
 *
 * @param latecomers are left out of their parents' configuration, and must be admitted
 */
public record LedgerConfigs(
    Topology topology, Ladder ladder, Limits limits, List<LedgerName> latecomers) {
  /** With the default ladder and limits, and every child. */
  public LedgerConfigs(Topology topology) {
    this(topology, Ladder.DEFAULT, Limits.DEFAULT, List.of());
  }

  public LedgerConfig of(LedgerName ledger) {
    Member member = topology.member(ledger);
    LedgerKind kind = member.kind();
    Tree otherTree = kind.isIn(Tree.CASH) ? Tree.SECURITIES : Tree.CASH;
    return new LedgerConfig(
        ledger,
        Role.valueOf(kind.name()),
        branch(member, Tree.SECURITIES),
        branch(member, Tree.CASH),
        kind.isRoot() ? topology.root(otherTree) : null,
        ladder,
        limits);
  }

  private @Nullable Branch branch(Member member, Tree tree) {
    if (!member.kind().isIn(tree)) {
      return null;
    }
    List<LedgerName> children =
        topology.children(member.name(), tree).stream()
            .filter(child -> !latecomers.contains(child))
            .toList();
    return new Branch(member.parent(tree), topology.depth(member.name(), tree), children);
  }
}
