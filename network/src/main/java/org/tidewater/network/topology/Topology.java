package org.tidewater.network.topology;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** Two valid trees of ledgers, which share the institutions. Immutable. */
public final class Topology {
  private record Place(LedgerName ledger, Tree tree) {}

  private final List<Member> members;
  private final Map<LedgerName, Member> byName = new HashMap<>();
  private final LedgerName depository;
  private final LedgerName centralBank;
  private final Map<Place, List<LedgerName>> routes = new HashMap<>();
  private final Map<Place, List<LedgerName>> children = new HashMap<>();

  /** Takes ledgers in any order, or throws a {@link TopologyException}. */
  public Topology(List<Member> members) {
    this.members = List.copyOf(members);
    TopologyRules.checkNames(members);
    members.forEach(member -> byName.put(member.name(), member));
    depository = TopologyRules.onlyRoot(members, Tree.SECURITIES);
    centralBank = TopologyRules.onlyRoot(members, Tree.CASH);
    for (Tree tree : Tree.values()) {
      members.forEach(member -> TopologyRules.checkParent(member, tree, byName));
      for (Member member : members) {
        if (member.kind().isIn(tree)) {
          routes.put(new Place(member.name(), tree), TopologyRules.route(member, tree, byName));
        }
        LedgerName parent = member.parent(tree);
        if (parent != null) {
          children
              .computeIfAbsent(new Place(parent, tree), _ -> new ArrayList<>())
              .add(member.name());
        }
      }
    }
  }

  /** Six ledgers: the roots, a custodian, a bank and two institutions. */
  public static Topology example() {
    LedgerName meridian = new LedgerName("meridian-csd");
    LedgerName caldera = new LedgerName("caldera-reserve");
    LedgerName harbor = new LedgerName("harbor-custody");
    LedgerName granite = new LedgerName("granite-bank");
    return new Topology(
        List.of(
            new Member(meridian, LedgerKind.DEPOSITORY, null, null),
            new Member(caldera, LedgerKind.CENTRAL_BANK, null, null),
            new Member(harbor, LedgerKind.CUSTODIAN, meridian, null),
            new Member(granite, LedgerKind.BANK, null, caldera),
            new Member(new LedgerName("alder"), LedgerKind.INSTITUTION, harbor, granite),
            new Member(new LedgerName("birch"), LedgerKind.INSTITUTION, harbor, granite)));
  }

  /** In the order given. */
  public List<Member> members() {
    return members;
  }

  public List<LedgerName> names() {
    return members.stream().map(Member::name).toList();
  }

  public List<LedgerName> names(LedgerKind kind) {
    return members.stream().filter(member -> member.kind() == kind).map(Member::name).toList();
  }

  public Optional<Member> find(LedgerName name) {
    return Optional.ofNullable(byName.get(name));
  }

  public Member member(LedgerName name) {
    return find(name).orElseThrow(() -> new IllegalArgumentException("no ledger is named " + name));
  }

  public LedgerName root(Tree tree) {
    return tree == Tree.SECURITIES ? depository : centralBank;
  }

  public List<LedgerName> children(LedgerName ledger, Tree tree) {
    return Collections.unmodifiableList(children.getOrDefault(new Place(ledger, tree), List.of()));
  }

  /** The institutions directly under the depository, which it can name to pay dividends. */
  public List<LedgerName> possiblePayingLedgers() {
    return children(depository, Tree.SECURITIES).stream()
        .filter(child -> member(child).kind() == LedgerKind.INSTITUTION)
        .toList();
  }

  /** From the ledger up to the root, both included; empty if the ledger is not in that tree. */
  public List<LedgerName> route(LedgerName ledger, Tree tree) {
    return routes.getOrDefault(new Place(ledger, tree), List.of());
  }

  /** 1 at the root, and 0 if the ledger is not in that tree. */
  public int depth(LedgerName ledger, Tree tree) {
    return route(ledger, tree).size();
  }

  /** The lowest ledger that is, or is above, both; empty unless both are in that tree. */
  public Optional<LedgerName> lowestCommon(LedgerName first, LedgerName second, Tree tree) {
    List<LedgerName> other = route(second, tree);
    for (LedgerName ledger : route(first, tree)) {
      if (other.contains(ledger)) {
        return Optional.of(ledger);
      }
    }
    return Optional.empty();
  }

  /** How a party instructs: as internal, so many steps up, if one institution holds both sides. */
  public Scope scope(LedgerName party, LedgerName counterparty) {
    return lowestCommon(party, counterparty, Tree.SECURITIES)
        .filter(common -> member(common).kind() == LedgerKind.INSTITUTION)
        .map(common -> Scope.internal(route(party, Tree.SECURITIES).indexOf(common)))
        .orElse(Scope.NETWORK);
  }
}
