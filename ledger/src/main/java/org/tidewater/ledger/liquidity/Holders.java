package org.tidewater.ledger.liquidity;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Those who have a lien on one asset in one account. Most accounts have one, and need no tree. */
sealed interface Holders {
  /** Returns whatever now takes this one's place. */
  Holders with(Waiter holder);

  /** The same, and null if nobody is left. */
  @Nullable Holders without(Waiter holder);

  /** What they keep from this priority. */
  long above(int priority);

  /** The first whose need is more than this. */
  @Nullable Waiter firstAbove(long balance);

  /** In the order of a line. */
  Stream<Waiter> stream();

  record One(Waiter only) implements Holders {
    @Override
    public Holders with(Waiter holder) {
      return new Several(new TreeSet<>(), new NeedsByPriority()).with(only).with(holder);
    }

    @Override
    public @Nullable Holders without(Waiter holder) {
      return null;
    }

    @Override
    public long above(int priority) {
      return only.priority() > priority ? only.need() : 0;
    }

    @Override
    public @Nullable Waiter firstAbove(long balance) {
      return only.need() > balance ? only : null;
    }

    @Override
    public Stream<Waiter> stream() {
      return Stream.of(only);
    }
  }

  record Several(NavigableSet<Waiter> all, NeedsByPriority needs) implements Holders {
    @Override
    public Holders with(Waiter holder) {
      all.add(holder);
      needs.add(holder);
      return this;
    }

    @Override
    public Holders without(Waiter holder) {
      all.remove(holder);
      needs.remove(holder);
      return all.size() == 1 ? new One(all.first()) : this;
    }

    @Override
    public long above(int priority) {
      return needs.above(priority);
    }

    @Override
    public @Nullable Waiter firstAbove(long balance) {
      return Waiter.firstAbove(balance, all);
    }

    @Override
    public Stream<Waiter> stream() {
      return all.stream();
    }
  }
}
