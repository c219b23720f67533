package org.tidewater.ledger.audit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.audit.ParentStatement.Settlement;

/**
 * Settlements that one end of a link shows where the other does not. After a rebuild neither
 * journal is in the link's order, and they may give it different positions, so a partner may yet
 * come.
 */
final class Stragglers {
  /** A cut moves a link's positions far past this, and no traffic does. */
  static final long FIRST_CUT_POSITION = 1_000_000_000_000_000L;

  private final Map<Settlement, Deque<Settlement>> theirs = new LinkedHashMap<>();
  private final Map<Settlement, Deque<Settlement>> ours = new LinkedHashMap<>();
  private final long sharedThrough;

  Stragglers(long sharedThrough) {
    this.sharedThrough = sharedThrough;
  }

  void add(@Nullable Settlement theirEnd, @Nullable Settlement ourEnd) {
    add(theirEnd, theirs, ours);
    add(ourEnd, ours, theirs);
  }

  private void add(
      @Nullable Settlement one,
      Map<Settlement, Deque<Settlement>> own,
      Map<Settlement, Deque<Settlement>> other) {
    if (one == null) {
      return;
    }
    Settlement content = one.anywhere();
    Deque<Settlement> partners = other.getOrDefault(content, new ArrayDeque<>());
    Optional<Settlement> partner =
        partners.stream().filter(each -> mayBeOne(each, one)).findFirst();
    if (partner.isPresent()) {
      partners.remove(partner.get());
    } else {
      own.computeIfAbsent(content, _ -> new ArrayDeque<>(1)).add(one);
    }
  }

  /** It may have been sent again after a cut, or booked anew by old books that ran on. */
  private boolean mayBeOne(Settlement one, Settlement other) {
    return one.position() == other.position()
        || Math.max(one.position(), other.position()) >= FIRST_CUT_POSITION
        || Math.min(one.position(), other.position()) > sharedThrough;
  }

  /** Gives theirs and then ours, each with null for the other. */
  void forEachLeft(BiConsumer<@Nullable Settlement, @Nullable Settlement> action) {
    theirs.values().forEach(same -> same.forEach(one -> action.accept(one, null)));
    ours.values().forEach(same -> same.forEach(one -> action.accept(null, one)));
  }
}
