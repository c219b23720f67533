package org.tidewater.ledger.liquidity;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.section.Section;

/** The operator's choice of pause for each sub-tree. The nearest one above an account applies. */
public final class PausePolicies {
  public static final int MOST = 1_000;

  /** The key of the whole ledger's policy, which no account has for its path. */
  private static final String WHOLE = "";

  /** One sub-tree's own policy. */
  public record Setting(Subtree subtree, PausePolicy policy) {}

  private record Stored(long revision, NavigableMap<String, PausePolicy> policies) {}

  private final NavigableMap<String, PausePolicy> byPath = new TreeMap<>();
  private Revision revision = Revision.FIRST;

  /**
   * A late copy of an earlier change must not take a pause away again, so each names a revision.
   */
  public Result change(Command.SetPause change, Book book) {
    AccountPath top = change.subtree().top();
    String key = keyOf(top);
    PausePolicy policy = change.policy();
    Refusal unusable = top == null ? null : book.whyUnusable(top);
    if (unusable != null && unusable != Refusal.NOT_A_LEAF) {
      return refuse(change, unusable);
    }
    if (policy != null && byPath.size() >= MOST && !byPath.containsKey(key)) {
      return refuse(change, Refusal.TOO_MANY_POLICIES);
    }
    return revision.guard(
        change.revision(),
        byPath.get(key) == policy,
        Field.PAUSE_REVISION,
        () -> {
          byPath.compute(key, (_, _) -> policy);
          revision = revision.next();
        });
  }

  /** The refusal uses its revision up, so that no copy acts once the reason has gone. */
  private Result refuse(Command.SetPause change, Refusal reason) {
    revision = change.revision().equals(revision) ? revision.next() : revision;
    return new Result.Refused(reason, Field.ACCOUNT);
  }

  /** A block takes the longest pause of its accounts'. */
  PausePolicy of(ResolvedLeg stake) {
    PausePolicy strictest = byPath.isEmpty() ? PausePolicy.FULL : PausePolicy.OFF;
    for (int share = 0; strictest != PausePolicy.FULL && share < stake.shares(); share++) {
      PausePolicy policy = of(stake.account(share).path());
      strictest = policy.mostMillis() > strictest.mostMillis() ? policy : strictest;
    }
    return strictest;
  }

  public PausePolicy of(@Nullable AccountPath account) {
    for (AccountPath above = account; above != null; above = above.parent()) {
      PausePolicy policy = byPath.get(above.value());
      if (policy != null) {
        return policy;
      }
    }
    return byPath.getOrDefault(WHOLE, PausePolicy.FULL);
  }

  /** In order of path. */
  public List<Setting> settings() {
    return byPath.entrySet().stream()
        .map(one -> new Setting(subtreeOf(one.getKey()), one.getValue()))
        .toList();
  }

  public Revision revision() {
    return revision;
  }

  /** A restore may have lost a change, so it errs on the side of privacy. */
  public void forgetAll() {
    byPath.clear();
    revision = revision.next();
  }

  private static String keyOf(@Nullable AccountPath top) {
    return top == null ? WHOLE : top.value();
  }

  private static Subtree subtreeOf(String key) {
    return key.equals(WHOLE) ? Subtree.WHOLE : new Subtree(new AccountPath(key));
  }

  Section section() {
    return Section.ofRecord(
        "pause-policies",
        Stored.class,
        () -> new Stored(revision.number(), new TreeMap<>(byPath)),
        stored -> {
          revision = new Revision(stored.revision());
          byPath.putAll(stored.policies());
        });
  }
}
