package org.tidewater.ledger.relay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.value.LedgerName;

/** A ledger's children in one tree, by the numbers of their links. */
final class Children {
  private final List<Child> inOrder = new ArrayList<>();
  private @Nullable Child[] byLink = {};

  void add(Child child) {
    inOrder.add(child);
    byLink = Arrays.copyOf(byLink, Math.max(byLink.length, child.slot() + 1));
    byLink[child.slot()] = child;
  }

  /** Null if the neighbour is no child here. */
  @Nullable Child on(@Nullable Link link) {
    return link == null ? null : find(link.number());
  }

  @Nullable Child find(int link) {
    return link < byLink.length ? byLink[link] : null;
  }

  Child at(int slot) {
    return requireNonNull(byLink[slot]);
  }

  /** In the order of their joining, and growing as more join. */
  List<Child> all() {
    return inOrder;
  }

  /** Their names by slot, for any thread. */
  IntFunction<LedgerName> names() {
    @Nullable Child[] now = byLink;
    return slot -> requireNonNull(now[slot]).link.neighbour();
  }
}
