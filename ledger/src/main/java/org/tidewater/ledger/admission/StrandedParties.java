package org.tidewater.ledger.admission;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Funded parties that need a parent which is not taking work. An attempt could only lock their
 * counterparties for nothing, so they ask for none until the link moves again.
 */
final class StrandedParties {
  private final Predicate<Tree> isBlocked;
  private final NavigableSet<Long> inSecurities = new TreeSet<>();
  private final NavigableSet<Long> inCash = new TreeSet<>();

  StrandedParties(Predicate<Tree> isBlocked) {
    this.isBlocked = isBlocked;
  }

  private NavigableSet<Long> in(Tree tree) {
    return tree == Tree.CASH ? inCash : inSecurities;
  }

  boolean isEmpty() {
    return inSecurities.isEmpty() && inCash.isEmpty();
  }

  void add(Tree tree, long number) {

    in(tree).add(number);
  }

  void remove(long number) {
    if (!isEmpty()) {
      inSecurities.remove(number);
      inCash.remove(number);
    }
  }

  boolean canResume() {
    return canResume(Tree.SECURITIES) || canResume(Tree.CASH);
  }

  private boolean canResume(Tree tree) {
    return !in(tree).isEmpty() && !isBlocked.test(tree);
  }

  /** The oldest whose link has room. */
  long removeNext() {
    return (canResume(Tree.SECURITIES) ? inSecurities : inCash).removeFirst();
  }

  void write(ByteWriter out) {
    for (Tree tree : Tree.values()) {
      out.writeList(in(tree), (one, to) -> to.writeLong(one));
    }
  }

  void restore(ByteReader from) {
    for (Tree tree : Tree.values()) {
      from.readList(ByteReader::readLong).forEach(number -> add(tree, number));
    }
  }
}
