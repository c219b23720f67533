package org.tidewater.ledger.liquidity;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;

/** An operator's choice for each sub-tree. The nearest one above an account applies. */
public class SubtreeSettings<V> {
  public static final int MOST = 1_000;

  /** The key of the whole ledger's, which no account has for its path. */
  private static final String WHOLE = "";

  /** One sub-tree's own. */
  public record Setting<V>(Subtree subtree, V policy) {}

  private final NavigableMap<String, V> byPath = new TreeMap<>();
  private final V mostPrivate;
  private final Field revisionField;
  private Revision revision = Revision.FIRST;

  /** {@code mostPrivate} applies where none is set. */
  protected SubtreeSettings(V mostPrivate, Field revisionField) {
    this.mostPrivate = mostPrivate;
    this.revisionField = revisionField;
  }

  /**
   * A late copy of an earlier change must not give privacy away again, so each names a revision.
   *
   * @param policy or null to follow the sub-tree above it again
   */
  protected final Result change(Subtree subtree, @Nullable V policy, Revision seen, Book book) {
    AccountPath top = subtree.top();
    String key = top == null ? WHOLE : top.value();
    Refusal unusable = top == null ? null : book.whyUnusable(top);
    if (unusable != null && unusable != Refusal.NOT_A_LEAF) {
      return refuse(seen, unusable);
    }
    if (policy != null && byPath.size() >= MOST && !byPath.containsKey(key)) {
      return refuse(seen, Refusal.TOO_MANY_POLICIES);
    }
    return revision.guard(
        seen,
        Objects.equals(byPath.get(key), policy),
        revisionField,
        () -> {
          byPath.compute(key, (_, _) -> policy);
          revision = revision.next();
        });
  }

  /** The refusal uses its revision up, so that no copy acts once the reason has gone. */
  private Result refuse(Revision seen, Refusal reason) {
    revision = seen.equals(revision) ? revision.next() : revision;
    return new Result.Refused(reason, Field.ACCOUNT);
  }

  public final boolean isEmpty() {
    return byPath.isEmpty();
  }

  public final V of(@Nullable AccountPath account) {
    for (AccountPath above = account; above != null; above = above.parent()) {
      V policy = byPath.get(above.value());
      if (policy != null) {
        return policy;
      }
    }
    return byPath.getOrDefault(WHOLE, mostPrivate);
  }

  /** In order of path. */
  public final List<Setting<V>> settings() {
    return byPath.entrySet().stream()
        .map(one -> new Setting<>(subtreeOf(one.getKey()), one.getValue()))
        .toList();
  }

  private static Subtree subtreeOf(String key) {
    return key.equals(WHOLE) ? Subtree.WHOLE : new Subtree(new AccountPath(key));
  }

  public final Revision revision() {
    return revision;
  }

  /** A restore may have lost a change, so it errs on the side of privacy. */
  public final void forgetAll() {
    byPath.clear();
    revision = revision.next();
  }

  protected final NavigableMap<String, V> copy() {
    return new TreeMap<>(byPath);
  }

  protected final void restore(long storedRevision, Map<String, V> policies) {
    revision = new Revision(storedRevision);
    byPath.putAll(policies);
  }
}
