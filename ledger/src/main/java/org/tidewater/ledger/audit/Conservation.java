package org.tidewater.ledger.audit;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Checks that value enters and leaves only through a parent, or at a root by issue and redemption.
 * One command books both sides of all else, so the rest nets to nothing at each logged time.
 */
final class Conservation {
  private final List<Heading.Parent> parents;
  private final Findings findings;
  private final Map<Asset, Long> fromParents = new TreeMap<>();

  /** The sum of the other postings at {@code timeMillis}. */
  private final Map<Asset, Long> unbalanced = new TreeMap<>();

  /** The same for a rebuild, whose debits may wait in suspense long after their credits. */
  private final Map<Asset, Long> rebuilt = new TreeMap<>();

  private long timeMillis;
  private long sequence;

  Conservation(List<Heading.Parent> parents, Findings findings) {
    this.parents = parents;
    this.findings = findings;
  }

  void read(JournalLine.Posting posting) {
    if (posting.timeMillis() != timeMillis) {
      requireBalanced();
      timeMillis = posting.timeMillis();
    }
    sequence = posting.sequence();
    Cause cause = posting.cause();
    boolean isSupply =
        cause.kind() == Cause.Kind.ISSUE
            || cause.kind() == Cause.Kind.REDEEM
            || (cause.kind() == Cause.Kind.INCOME && Vouchers.isOne(posting.asset()));
    if (cause.parentPosition() > 0 && hasParentFor(posting.asset())) {
      fromParents.merge(posting.asset(), posting.amount(), Conservation::add);
    } else if (cause.receipt() != null && cause.receipt().rebuilt()) {
      rebuilt.merge(posting.asset(), posting.amount(), Conservation::add);
    } else if (!isSupply || !parents.isEmpty()) {
      unbalanced.merge(posting.asset(), posting.amount(), Conservation::add);
    }
  }

  /** Returns the omnibus in each asset where the export begins, working back from the books. */
  Map<Asset, Long> close(List<JournalLine.Carried> books, List<Settlement> unbooked) {
    List<Settlement> inside = unbooked.stream().filter(one -> one.position() == 0).toList();
    inside.forEach(
        one -> rebuilt.computeIfPresent(one.asset(), (_, sum) -> add(sum, one.amount())));
    requireBalanced();
    unbalanced.putAll(rebuilt);
    requireBalanced();
    Map<Asset, Long> totals = new TreeMap<>();
    books.forEach(line -> totals.merge(line.asset(), line.balance(), Conservation::add));
    Set<Settlement> unpaired = new LinkedHashSet<>(inside);
    unbooked.stream()
        .filter(one -> !waitsForItsDebit(one, unpaired))
        .forEach(one -> requireDebit(one, totals.getOrDefault(one.asset(), 0L)));
    inside.forEach(one -> totals.merge(one.asset(), one.amount(), Conservation::add));
    fromParents.forEach((asset, sum) -> totals.merge(asset, -sum, Conservation::add));
    return totals;
  }

  /** A rebuilt depository books a credit of vouchers only with its debit. */
  private boolean waitsForItsDebit(Settlement credit, Set<Settlement> unpaired) {
    return parents.isEmpty()
        && credit.amount() > 0
        && Vouchers.isOne(credit.asset())
        && unpaired.remove(new Settlement(0, credit.asset(), -credit.amount(), credit.hash()));
  }

  /**
   * Any other credit that nobody claims is booked to an account at once, unless it would not fit.
   */
  private void requireDebit(Settlement unbooked, long total) {
    if (unbooked.amount() > 0 && total <= Long.MAX_VALUE - unbooked.amount()) {
      findings.fault(Findings.Check.CONSERVATION, "no account has the credit of " + unbooked);
    }
  }

  private boolean hasParentFor(Asset asset) {
    return parents.stream().anyMatch(parent -> parent.tree() == asset.tree());
  }

  private void requireBalanced() {
    unbalanced.forEach((asset, sum) -> {
      if (sum != 0) {
        findings.fault(
            Findings.Check.CONSERVATION,
            "postings inside the ledger change its "
                + asset
                + " by "
                + sum
                + " units, at posting "
                + sequence);
      }
    });
    unbalanced.clear();
  }

  /** No asset has more in issue than a long holds, and a sum that wrapped would hide 2^64 units. */
  static long add(long units, long more) {
    try {
      return Math.addExact(units, more);
    } catch (ArithmeticException _) {
      throw new MalformedException("its amounts add up to more than 63 bits");
    }
  }
}
