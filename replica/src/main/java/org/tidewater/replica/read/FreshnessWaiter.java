package org.tidewater.replica.read;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** A read or a child's SYNC, waiting for this ledger to be fresh in some trees. */
final class FreshnessWaiter {
  /** Bounds the waiters of one asker, so that it cannot crowd out the others. */
  static final class Quota {
    private int left;

    Quota(int size) {
      this.left = size;
    }

    boolean isSpent() {
      return left == 0;
    }
  }

  private final Set<Tree> trees;
  private final Scope scope;
  private final boolean toTheRoot;
  private final @Nullable LedgerName asker;
  private final Quota quota;
  private final Runnable reply;

  /** The confirmation of leadership, and then each SYNC that it needs. */
  private int steps = 1;

  private boolean abandoned;

  FreshnessWaiter(
      Set<Tree> trees,
      Scope scope,
      boolean toTheRoot,
      @Nullable LedgerName asker,
      Quota quota,
      Runnable reply) {
    this.trees = trees;
    this.scope = scope;
    this.toTheRoot = toTheRoot;
    this.asker = asker;
    this.quota = quota;
    this.reply = reply;
    quota.left--;
  }

  /** The neighbour whose SYNC this is, or null for a read. */
  @Nullable LedgerName asker() {
    return asker;
  }

  Set<Tree> trees() {
    return trees;
  }

  Scope scope() {
    return scope;
  }

  boolean goesToTheRoot() {
    return toTheRoot;
  }

  /** Whether it needs news of that tree from above this ledger. */
  boolean covers(Tree tree) {
    return trees.contains(tree) && scope.stepsUp() != 0;
  }

  void addStep() {
    steps++;
  }

  void completeStep() {
    if (--steps == 0) {
      quota.left++;
      if (!abandoned) {
        reply.run();
      }
    }
  }

  /** The asker hears nothing, and asks again if it still cares. */
  void abandonStep() {
    abandoned = true;
    completeStep();
  }
}
