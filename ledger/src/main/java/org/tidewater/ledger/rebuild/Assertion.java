package org.tidewater.ledger.rebuild;

import java.util.Comparator;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Via;

/**
 * A child's word that no seal makes a settlement: a record that it has open, or a posting.
 *
 * @param key its cut-off is 0 for an EXPECT
 * @param payer for a LOCKED that this ledger sealed, the code of whoever pays it
 */
record Assertion(
    LedgerName child, Due.Key key, Kind kind, Leg leg, OptionalInt payer, Testimony.Item item) {
  /** A child has one of each at most, however often it says so. */
  static final Comparator<Assertion> ORDER =
      Comparator.comparing(Assertion::isOpen)
          .thenComparing(Assertion::key, Due.Key.ORDER)
          .thenComparing(Assertion::child);

  boolean isOpen() {
    return item instanceof Testimony.Open;
  }

  boolean isExpect() {
    return item instanceof Testimony.Open open && open.cutoff() == null;
  }

  boolean pays() {
    return key.direction() == Direction.OUT;
  }

  int code() {
    return HolderCode.of(child);
  }

  Attempt attempt() {
    return new Attempt(key.hash(), new Cutoff(key.cutoffMillis()));
  }

  /** An EXPECT may have been answered by any attempt. */
  boolean isOf(Attempt attempt) {
    return isExpect() || key.cutoffMillis() == attempt.cutoff().epochMillis();
  }

  /** A posting does not say whether this ledger matched it. */
  boolean fits(Due due) {
    return isOf(due.attempt())
        && due.settlement.direction() == key.direction()
        && due.settlement.kind() == kind
        && due.leg().equals(leg)
        && (due.local == key.local() || !isOpen());
  }

  /** Of a posting. */
  Testimony.Hearsay asHearsay() {
    return new Testimony.Hearsay(
        attempt().cutoff(), ((Testimony.Posted) item).settlement().secret());
  }

  @Nullable Scope scope() {
    return item instanceof Testimony.Open open
        ? open.terms().scope()
        : ((Testimony.Posted) item).scope();
  }

  Via via() {
    return item instanceof Testimony.Open open ? open.via() : ((Testimony.Posted) item).via();
  }
}
