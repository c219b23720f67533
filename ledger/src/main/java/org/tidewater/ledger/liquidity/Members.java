package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one line that are in one state, in the order of the line and in that state's own.
 * A ledger may have a line for each instruction, so a state that has nobody takes no trees.
 */
final class Members<M extends Members.Member> {
  /** What is known of one waiter in that state. */
  sealed interface Member extends WaitingFacts.Fact
      permits Seniority.Standing, Earmarks.Earmark, Pause {
    Waiter waiter();
  }

  private final WaitingFacts register;
  private final Comparator<M> order;
  private NavigableMap<Waiter, M> byWaiter = Collections.emptyNavigableMap();
  private NavigableSet<M> inOrder = Collections.emptyNavigableSet();

  Members(WaitingFacts register, Comparator<M> order) {
    this.register = register;
    this.order = order;
  }

  /** Replaces whatever was known of that waiter. */
  void put(IntFunction<M> atSlot) {
    M member = register.add(atSlot);
    remove(member.waiter());
    if (isEmpty()) {
      byWaiter = new TreeMap<>();
      inOrder = new TreeSet<>(order);
    }
    byWaiter.put(member.waiter(), member);
    inOrder.add(member);
  }

  boolean remove(Waiter waiter) {
    M member = isEmpty() ? null : byWaiter.remove(waiter);
    if (member == null) {
      return false;
    }
    inOrder.remove(member);
    register.remove(member);
    if (isEmpty()) {
      byWaiter = Collections.emptyNavigableMap();
      inOrder = Collections.emptyNavigableSet();
    }
    return true;
  }

  boolean isEmpty() {
    return byWaiter.isEmpty();
  }

  boolean contains(Waiter waiter) {
    return byWaiter.containsKey(waiter);
  }

  M get(Waiter waiter) {
    return requireNonNull(byWaiter.get(waiter));
  }

  NavigableSet<Waiter> waiters() {
    return byWaiter.navigableKeySet();
  }

  NavigableSet<M> inOrder() {
    return inOrder;
  }

  @Nullable M first() {
    return isEmpty() ? null : inOrder.first();
  }
}
