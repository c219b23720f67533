package org.tidewater.replica.member;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Whatever was taken from the books and waits for their {@link Confirmation}, oldest first. */
final class HeldAnswers {
  private static final long NEVER = Long.MAX_VALUE;

  private record Held(long index, long deadlineMillis, Consumer<Boolean> done) {}

  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** No deadline is earlier. */
  private long dueMillis = NEVER;

  void add(long index, long deadlineMillis, Consumer<Boolean> done) {
    held.add(new Held(index, deadlineMillis, done));
    dueMillis = Math.min(dueMillis, deadlineMillis);
  }

  /** The index that the newest waits for, or -1. */
  long lastIndex() {
    return held.isEmpty() ? -1 : held.getLast().index();
  }

  long dueMillis() {
    return held.isEmpty() ? NEVER : dueMillis;
  }

  void releaseThrough(long index) {
    releaseWhile(awaited -> awaited <= index);
  }

  void releaseWhile(LongPredicate isReached) {
    while (!held.isEmpty() && isReached.test(held.getFirst().index())) {
      held.removeFirst().done().accept(true);
    }
  }

  /** Fails those whose deadline is no later. */
  void expire(long nowMillis) {
    if (nowMillis >= dueMillis) {
      List<Held> late = held.stream().filter(one -> one.deadlineMillis() <= nowMillis).toList();
      held.removeIf(one -> one.deadlineMillis() <= nowMillis);
      dueMillis = held.stream().mapToLong(Held::deadlineMillis).min().orElse(NEVER);
      late.forEach(one -> one.done().accept(false));
    }
  }
}
