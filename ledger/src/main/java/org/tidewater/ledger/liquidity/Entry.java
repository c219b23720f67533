package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Salt;

/**
 * One instruction's need on one account, as a node of a treap that is ordered by group, need and
 * age. Each node sums up those below it, so no question about a line walks the line. Null is the
 * empty tree. The salt shapes a tree, and no answer depends on its shape.
 */
final class Entry {
  final int group;
  final int slot;
  final long need;
  final long number;
  final long millis;
  final long flow;

  private @Nullable Entry left;
  private @Nullable Entry right;
  private long sum;
  private Entry soonest = this;
  private Entry senior = this;

  Entry(int group, long need, long number, int slot, long millis, long flow) {
    this.group = group;
    this.need = need;
    this.slot = slot;
    this.number = number;
    this.millis = millis;
    this.flow = flow;
    this.sum = need;
  }

  static Entry add(@Nullable Entry root, Entry entry, Salt salt) {
    if (root == null) {
      return entry;
    }
    Entry child;
    if (root.compareTo(entry.group, entry.need, entry.number) > 0) {
      child = add(root.left, entry, salt);
      boolean rises = child.isAbove(root, salt);
      root.left = rises ? child.right : child;
      child.right = rises ? root.summed() : child.right;
      return (rises ? child : root).summed();
    }
    child = add(root.right, entry, salt);
    boolean rises = child.isAbove(root, salt);
    root.right = rises ? child.left : child;
    child.left = rises ? root.summed() : child.left;
    return (rises ? child : root).summed();
  }

  static @Nullable Entry remove(
      @Nullable Entry root, int group, long need, long number, Salt salt) {
    int order =
        requireNonNull(root, "an instruction is not in its line").compareTo(group, need, number);
    if (order == 0) {
      return join(root.left, root.right, salt);
    } else if (order > 0) {
      root.left = remove(root.left, group, need, number, salt);
    } else {
      root.right = remove(root.right, group, need, number, salt);
    }
    return root.summed();
  }

  private static @Nullable Entry join(@Nullable Entry low, @Nullable Entry high, Salt salt) {
    if (low == null || high == null) {
      return low == null ? high : low;
    } else if (low.isAbove(high, salt)) {
      low.right = join(low.right, high, salt);
      return low.summed();
    }
    high.left = join(low, high.left, salt);
    return high.summed();
  }

  /** The first that is not before this group, need and number. */
  static @Nullable Entry ceiling(@Nullable Entry root, int group, long need, long number) {
    Entry found = null;
    for (Entry at = root; at != null; ) {
      boolean isPast = at.compareTo(group, need, number) >= 0;
      found = isPast ? at : found;
      at = isPast ? at.left : at.right;
    }
    return found;
  }

  static @Nullable Entry find(@Nullable Entry root, int group, long need, long number) {
    Entry found = ceiling(root, group, need, number);
    return found != null && found.compareTo(group, need, number) == 0 ? found : null;
  }

  /** The first of this group, or else of a later one. */
  static @Nullable Entry firstFrom(@Nullable Entry root, int group) {
    return ceiling(root, group, 0, 0);
  }

  /** The needs of the groups from one to another, or the largest long if that is less. */
  static long sum(@Nullable Entry root, int from, int to) {
    return from > to ? 0 : sum(root, from, to, false, false);
  }

  private static long sum(
      @Nullable Entry at, int from, int to, boolean isAllAfter, boolean isAllBefore) {
    if (at == null) {
      return 0;
    } else if (isAllAfter && isAllBefore) {
      return at.sum;
    } else if (at.group < from || at.group > to) {
      return sum(at.group < from ? at.right : at.left, from, to, isAllAfter, isAllBefore);
    }
    long below = sum(at.left, from, to, isAllAfter, true);
    return plus(plus(below, at.need), sum(at.right, from, to, true, isAllBefore));
  }

  /** The one with the least time in the groups from one to another, up to a need in the last. */
  static @Nullable Entry soonest(@Nullable Entry root, int from, int to, long mostNeed) {
    return soonest(root, from, to, mostNeed, false, false);
  }

  private static @Nullable Entry soonest(
      @Nullable Entry at, int from, int to, long most, boolean isAllAfter, boolean isAllBefore) {
    if (at == null) {
      return null;
    } else if (isAllAfter && isAllBefore) {
      return at.soonest;
    } else if (at.group < from || at.compareTo(to, most, Long.MAX_VALUE) > 0) {
      return soonest(at.group < from ? at.right : at.left, from, to, most, isAllAfter, isAllBefore);
    }
    return at.sooner(soonest(at.left, from, to, most, isAllAfter, true))
        .sooner(soonest(at.right, from, to, most, true, isAllBefore));
  }

  /** The one with the least flow, in the tree of which this is the root. */
  Entry senior() {
    return senior;
  }

  /** The sum, or the largest long if that is less. */
  static long plus(long first, long second) {
    return second > Long.MAX_VALUE - first ? Long.MAX_VALUE : first + second;
  }

  /** The same for {@code base + times * units}. */
  static long plus(long base, long times, long units) {
    return units > (Long.MAX_VALUE - base) / times ? Long.MAX_VALUE : base + times * units;
  }

  private Entry summed() {
    sum = need;
    soonest = this;
    senior = this;
    include(left);
    include(right);
    return this;
  }

  private void include(@Nullable Entry child) {
    if (child != null) {
      sum = plus(sum, child.sum);
      soonest = soonest.sooner(child.soonest);
      Entry other = child.senior;
      senior = senior.isBefore(senior.flow, other, other.flow) ? senior : other;
    }
  }

  private Entry sooner(@Nullable Entry other) {
    return other == null || isBefore(millis, other, other.millis) ? this : other;
  }

  private boolean isBefore(long key, Entry other, long otherKey) {
    return key != otherKey ? key < otherKey : number < other.number;
  }

  private boolean isAbove(Entry other, Salt salt) {
    return salt.of(number, 0) > salt.of(other.number, 0);
  }

  private int compareTo(int otherGroup, long otherNeed, long otherNumber) {
    if (group != otherGroup) {
      return Integer.compare(group, otherGroup);
    }
    return need != otherNeed ? Long.compare(need, otherNeed) : Long.compare(number, otherNumber);
  }
}
