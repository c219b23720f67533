package org.tidewater.harness.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.history.HistoryEntry.Site;
import org.tidewater.protocol.value.Tree;

/** Who is whose parent. */
final class Parentage {
  private final Map<String, Site> sites = new LinkedHashMap<>();

  Parentage(List<Site> ledgers) {
    ledgers.forEach(site -> sites.put(site.name(), site));
  }

  Set<String> ledgers() {
    return sites.keySet();
  }

  @Nullable String parent(String ledger, Tree tree) {
    Site site = requireNonNull(sites.get(ledger), ledger);
    return tree == Tree.SECURITIES ? site.securitiesParent() : site.cashParent();
  }

  boolean isRoot(String ledger) {
    return parent(ledger, Tree.SECURITIES) == null && parent(ledger, Tree.CASH) == null;
  }

  /** From the ledger up to the one that decides: so many steps up if internal, or else the root. */
  List<String> route(String ledger, Tree tree, @Nullable Integer internal) {
    List<String> route = new ArrayList<>();
    for (String hop = ledger; hop != null; hop = parent(hop, tree)) {
      route.add(hop);
    }
    return internal == null ? route : route.subList(0, Math.min(route.size(), internal + 1));
  }

  boolean areNeighbours(String one, String other) {
    return !one.equals(other)
        && ((isRoot(one) && isRoot(other)) || isParent(one, other) || isParent(other, one));
  }

  private boolean isParent(String parent, String child) {
    return Stream.of(Tree.values()).anyMatch(tree -> parent.equals(parent(child, tree)));
  }
}
