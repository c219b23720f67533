package org.tidewater.harness.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** What holds of any network's books once it is at rest, whatever it has traded. */
public final class BookChecks {
  private record Omnibus(@Nullable LedgerName parent, LedgerName child, Asset asset) {}

  private BookChecks() {}

  public static List<Check> all(Topology topology, List<Books> books) {
    return List.of(totalsAddUp(books), omnibusAccounts(topology, books), nothingLocked(books));
  }

  static Check totalsAddUp(List<Books> books) {
    Check check = new Check("every ledger's total is the sum of its accounts");
    for (Books ledger : books) {
      check.compare(ledger.sums(), ledger.totals(), a -> ledger.ledger() + "'s total of " + a);
    }
    return check;
  }

  static Check omnibusAccounts(Topology topology, List<Books> books) {
    Map<Omnibus, Long> childSums = new HashMap<>();
    Map<Omnibus, Long> parentFigures = new HashMap<>();
    for (Books ledger : books) {
      LedgerName name = ledger.ledger();
      if (!topology.member(name).kind().isRoot()) {
        ledger
            .sums()
            .forEach((asset, sum) ->
                childSums.put(
                    new Omnibus(topology.member(name).parent(asset.tree()), name, asset), sum));
      }
      for (Books.Line line : ledger.lines()) {
        if (line.isOmnibus()) {
          parentFigures.put(
              new Omnibus(name, line.child(), line.position().asset()), line.balance());
        }
      }
    }
    Check check = new Check("every omnibus equals the sum of its child's accounts");
    check.compare(
        childSums, parentFigures, at -> at.child() + "'s " + at.asset() + " at " + at.parent());
    return check;
  }

  static Check nothingLocked(List<Books> books) {
    Check check = new Check("nothing is left locked");
    books.stream()
        .flatMap(ledger -> ledger.lines().stream())
        .filter(line -> line.locked() != 0)
        .forEach(line -> check.fail(line.position() + " has " + line.locked() + " locked"));
    return check;
  }
}
