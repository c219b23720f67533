package org.tidewater.ledger.rebuild;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.rebuild.Witnesses.Witness;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;

/**
 * Compares both ends of each link after a rebuild, so that a fault in the evidence cannot serve.
 * One weighted sum stands for all of a tree's assets.
 */
final class Agreement {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private record Stored(
      Map<LedgerName, Map<Tree, Long>> stated, Map<LedgerName, Revision> disputed) {}

  private final Context context;
  private final Book book;
  private final Suspense suspense;
  private final Map<LedgerName, Map<Tree, Long>> stated = new TreeMap<>();

  /** Each child that differed, with the revision of the suspension which that brought it. */
  private final Map<LedgerName, Revision> disputed = new TreeMap<>();

  Agreement(Context context, Book book, Suspense suspense) {
    this.context = context;
    this.book = book;
    this.suspense = suspense;
  }

  void begin() {
    stated.clear();
  }

  List<Testimony.Item> stateTo(LedgerName neighbour) {
    List<Testimony.Item> totals = new ArrayList<>();
    sumsWith(neighbour).forEach((tree, sum) -> totals.add(new Testimony.Total(tree, sum)));
    return totals;
  }

  /** What this end holds in each tree of that link, once all that waits in suspense is booked. */
  private Map<Tree, Long> sumsWith(LedgerName neighbour) {
    boolean isChild = !context.config().trusts(neighbour);
    Map<Tree, Long> sums = new TreeMap<>();
    for (Tree tree : Tree.values()) {
      Branch branch = context.config().branch(tree);
      if (branch != null && (isChild || neighbour.equals(branch.parent()))) {
        sums.put(tree, 0L);
      }
    }
    if (isChild) {
      book.omnibusOf(neighbour).forEachBalance((asset, units) -> add(sums, asset, units));
    } else {
      book.forEachLockedTotal((asset, _) -> add(sums, asset, book.total(asset)));
    }
    suspense
        .unposted()
        .filter(posting -> !isChild || posting.account().equals(AccountPath.omnibusOf(neighbour)))
        .forEach(posting -> add(sums, posting.asset(), posting.amount()));
    return sums;
  }

  void hear(LedgerName from, Testimony.Total total) {
    // A snapshot that is being written may hold the earlier map.
    Map<Tree, Long> sums = new TreeMap<>(stated.getOrDefault(from, Map.of()));
    sums.put(total.tree(), total.weightedSum());
    stated.put(from, sums);
  }

  boolean holdsWithParents() {
    return List.copyOf(stated.keySet()).stream()
        .filter(context.config()::trusts)
        .allMatch(parent -> holdsWith(parent, Stream::empty));
  }

  /** A child's word must not stop its parent, so only that child is stopped. */
  void compareWithChild(Witness child, Supplier<Stream<Settlement>> unknownToIt) {
    if (child.isChild && !holdsWith(child.name(), unknownToIt)) {
      context.closures().set(child.name(), true);
      disputed.put(child.name(), context.closures().of(child.name()).revision());
    }
  }

  /** A neighbour at level 1 states nothing. */
  private boolean holdsWith(LedgerName neighbour, Supplier<Stream<Settlement>> unknownToIt) {
    Map<Tree, Long> said = stated.remove(neighbour);
    if (said == null) {
      return true;
    }
    Map<Tree, Long> theirs = new TreeMap<>(said);
    unknownToIt.get().forEach(leg -> add(theirs, leg.leg().asset(), leg.signedUnits()));
    return theirs.equals(sumsWith(neighbour));
  }

  /** Until an operator resumes it. */
  boolean isDisputed(LedgerName child) {
    return context.closures().of(child).revision().equals(disputed.get(child));
  }

  long disputes() {
    return disputed.keySet().stream().filter(this::isDisputed).count();
  }

  /**
   * Each weight is odd, so a difference in one asset always shows. The sum may wrap. Vouchers are
   * left out, since rebuilt books get theirs again only once they serve.
   */
  private static void add(Map<Tree, Long> sums, Asset asset, long units) {
    if (Vouchers.isOne(asset)) {
      return;
    }
    long spread = asset.packed() * GOLDEN_RATIO;
    sums.computeIfPresent(
        asset.tree(), (_, sum) -> sum + ((spread ^ (spread >>> Integer.SIZE)) | 1) * units);
  }

  Section section() {
    return Section.ofRecord(
        "stated-totals",
        Stored.class,
        () -> new Stored(new TreeMap<>(stated), new TreeMap<>(disputed)),
        stored -> {
          stated.putAll(stored.stated());
          disputed.putAll(stored.disputed());
        });
  }
}
