package org.tidewater.ledger.rebuild;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Says which reads might lack a settlement that a rebuild has yet to decide or to place. */
record Doubts(
    Context context,
    Witnesses witnesses,
    Evidence evidence,
    Searches searches,
    Suspense suspense,
    Agreement agreement) {

  /** Whether this child may lack a settlement of these assets that is held or in suspense here. */
  boolean concern(LedgerName child, Predicate<Asset> assets) {
    Witness witness = witnesses.find(child);
    if (witness == null || !witness.isChild) {
      return false;
    }
    // One that has forgotten nothing has shown every record that could be its own.
    boolean mayBeAnyones = witness.mayHaveForgotten();
    return agreement.isDisputed(child)
        || searches.hasStray(child, mayBeAnyones, assets)
        || (mayBeAnyones && !(evidence.undecided.isEmpty() && evidence.legless.isEmpty()))
        || ((mayBeAnyones || witness.assertions > 0)
            && held(assets).anyMatch(one -> mayBeAnyones || one.child().equals(child)));
  }

  private Stream<Assertion> held(Predicate<Asset> assets) {
    return evidence.assertions.values().stream()
        .flatMap(Set::stream)
        .filter(one -> assets.test(one.leg().asset()));
  }

  /** Why the balances of this account, or with null of all, would be untrue; or null. */
  @Nullable Refusal whyUnreadable(@Nullable AccountPath account, Predicate<Asset> assets) {
    if (account != null && account.isOmnibus()) {
      Witness child = witnesses.find(account.child());
      if (child != null
          && child.isAbsent()
          && !child.isGone()
          && !context.config().role().isHub()) {
        return Refusal.CHILD_UNHEARD;
      }
      return concern(account.child(), assets) ? Refusal.MAY_LACK_A_SETTLEMENT : null;
    } else if (context.aftermath().hasUnbooked(assets)) {
      return Refusal.IN_SUSPENSE;
    } else if (account != null && suspense.isItsAccount(account)) {
      return null;
    }
    return suspense.hasCredit(assets) || held(assets).findAny().isPresent()
        ? Refusal.MAY_LACK_A_SETTLEMENT
        : null;
  }
}
