package org.tidewater.ledger.config;

import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/**
 * One ledger's configuration, which names nobody but its neighbours.
 *
 * @param securities absent if the role is not in that tree, as is {@code cash}
 * @param otherRoot present at the two roots only
 */
public record LedgerConfig(
    LedgerName name,
    Role role,
    @Nullable Branch securities,
    @Nullable Branch cash,
    @Nullable LedgerName otherRoot,
    Ladder ladder,
    Limits limits,
    Rules rules) {
  public LedgerConfig(
      LedgerName name,
      Role role,
      @Nullable Branch securities,
      @Nullable Branch cash,
      @Nullable LedgerName otherRoot,
      Ladder ladder,
      Limits limits) {
    this(name, role, securities, cash, otherRoot, ladder, limits, Rules.UNSTAMPED);
  }

  public LedgerConfig {
    checkBranch(name, role, Tree.SECURITIES, securities);
    checkBranch(name, role, Tree.CASH, cash);
    if (role.isRoot() != (otherRoot != null)) {
      throw new IllegalArgumentException(name + ": a root, and only a root, names the other root");
    }
  }

  private static void checkBranch(LedgerName name, Role role, Tree tree, @Nullable Branch branch) {
    if (role.isIn(tree) != (branch != null)
        || (branch != null && role.isRoot() != (branch.parent() == null))) {
      throw new IllegalArgumentException(
          name + ": its place in the " + tree + " tree does not fit the role " + role);
    }
  }

  public LedgerConfig under(Rules other) {
    return new LedgerConfig(name, role, securities, cash, otherRoot, ladder, limits, other);
  }

  public @Nullable Branch branch(Tree tree) {
    return tree == Tree.SECURITIES ? securities : cash;
  }

  /** Whether this is a fund: its parent in both trees is one ledger, of the same institution. */
  public boolean isFund() {
    return securities != null && cash != null && Objects.equals(securities.parent(), cash.parent());
  }

  /** Whether that is a parent or the other root, whose word this ledger takes. */
  public boolean trusts(LedgerName neighbour) {
    return neighbour.equals(otherRoot)
        || (securities != null && neighbour.equals(securities.parent()))
        || (cash != null && neighbour.equals(cash.parent()));
  }

  /** An internal trade stays inside an institution: it goes up only from a fund. */
  public boolean permits(Scope scope) {
    return !scope.isInternal() || (role == Role.INSTITUTION && (scope.stepsUp() == 0 || isFund()));
  }

  /** Every ledger that this one was founded with a link to, in order of name. */
  public SortedSet<LedgerName> neighbours() {
    SortedSet<LedgerName> neighbours = new TreeSet<>();
    for (Tree tree : Tree.values()) {
      Branch branch = branch(tree);
      if (branch != null) {
        neighbours.addAll(branch.children());
        if (branch.parent() != null) {
          neighbours.add(branch.parent());
        }
      }
    }
    if (otherRoot != null) {
      neighbours.add(otherRoot);
    }
    return neighbours;
  }
}
