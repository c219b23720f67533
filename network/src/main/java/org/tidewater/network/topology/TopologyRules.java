package org.tidewater.network.topology;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** What makes a list of ledgers a network. Each check throws a {@link TopologyException}. */
final class TopologyRules {
  private TopologyRules() {}

  static String parentField(Tree tree) {
    return tree == Tree.SECURITIES ? "securities_parent" : "cash_parent";
  }

  /** Names become folders and certificates, where letter case may not count. */
  static void checkNames(List<Member> members) {
    Set<String> seen = new HashSet<>();
    for (Member member : members) {
      if (!seen.add(member.name().value().toLowerCase(Locale.ROOT))) {
        throw new TopologyException(member.name(), "name", member.name() + " is listed twice");
      }
    }
  }

  static LedgerName onlyRoot(List<Member> members, Tree tree) {
    LedgerKind kind = LedgerKind.rootOf(tree);
    List<Member> roots = members.stream().filter(member -> member.kind() == kind).toList();
    if (roots.size() != 1) {
      throw new TopologyException(
          roots.isEmpty() ? null : roots.get(1).name(),
          "kind",
          "a network has exactly one " + kind.label() + ", and this has " + roots.size());
    }
    return roots.getFirst().name();
  }

  static void checkParent(Member member, Tree tree, Map<LedgerName, Member> members) {
    LedgerName parentName = member.parent(tree);
    if (member.kind().isRoot() || !member.kind().isIn(tree)) {
      if (parentName != null) {
        throw fault(member, tree, "is a " + member.kind().label() + ", so this must be empty");
      }
      return;
    }
    if (parentName == null) {
      throw fault(member, tree, "needs a parent here");
    }
    Member parent = members.get(parentName);
    if (parent == null) {
      throw fault(member, tree, "is under " + parentName + ", which is not listed");
    }
    boolean underInstitution = parent.kind() == LedgerKind.INSTITUTION;
    if (!parent.kind().isIn(tree) || (underInstitution && member.kind() != parent.kind())) {
      throw fault(member, tree, "cannot be under the " + parent.kind().label() + " " + parentName);
    }
    if (underInstitution && !member.isFund()) {
      throw fault(member, tree, "is a fund of " + parentName + ", which must be both its parents");
    }
  }

  /** From the ledger up to the root. Every parent must have been checked. */
  static List<LedgerName> route(Member member, Tree tree, Map<LedgerName, Member> members) {
    Set<LedgerName> route = new LinkedHashSet<>();
    LedgerName next = member.name();
    while (next != null) {
      if (!route.add(next)) {
        throw fault(member, tree, "never reaches a root: " + next + " is its own ancestor");
      }
      next = Objects.requireNonNull(members.get(next)).parent(tree);
    }
    if (route.size() > Ladder.MAX_ROUTE) {
      String depth = "is " + route.size() + " ledgers deep, counting the root";
      throw fault(member, tree, depth + "; the most is " + Ladder.MAX_ROUTE);
    }
    return List.copyOf(route);
  }

  private static TopologyException fault(Member member, Tree tree, String message) {
    return new TopologyException(member.name(), parentField(tree), member.name() + " " + message);
  }
}
