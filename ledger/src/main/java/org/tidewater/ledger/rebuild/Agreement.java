package org.tidewater.ledger.rebuild;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Compares a rebuilt ledger's totals with its omnibus at each parent, so that a fault in the
 * evidence freezes the ledger before it serves. One weighted sum stands for all of a tree's assets.
 */
final class Agreement {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private record Stored(Map<Tree, Long> stated) {}

  private final Context context;
  private final Book book;
  private final Suspense suspense;
  private final Map<Tree, Long> stated = new TreeMap<>();

  Agreement(Context context, Book book, Suspense suspense) {
    this.context = context;
    this.book = book;
    this.suspense = suspense;
  }

  /** What a child's omnibus holds once all that it is told of has been booked here. */
  List<Testimony.Item> stateTo(LedgerName child) {
    if (context.config().trusts(child) || context.levels().with(child) < Testimony.Total.LEVEL) {
      return List.of();
    }
    Map<Tree, Long> sums = new TreeMap<>();
    book.omnibusOf(child).forEachBalance((asset, units) -> add(sums, asset, units));
    suspense
        .unposted()
        .filter(posting -> posting.account().equals(AccountPath.omnibusOf(child)))
        .forEach(posting -> add(sums, posting.asset(), posting.amount()));
    return Stream.of(Tree.values())
        .<Testimony.Item>map(tree -> new Testimony.Total(tree, sums.getOrDefault(tree, 0L)))
        .toList();
  }

  void hear(LedgerName from, Testimony.Total total) {
    Branch branch = context.config().branch(total.tree());
    if (branch != null && from.equals(branch.parent())) {
      stated.put(total.tree(), total.weightedSum());
    }
  }

  void check() {
    Map<Tree, Long> sums = new TreeMap<>();
    book.forEachLockedTotal((asset, _) -> add(sums, asset, book.total(asset)));
    suspense.unposted().forEach(posting -> add(sums, posting.asset(), posting.amount()));
    stated.forEach((tree, sum) -> {
      if (!sum.equals(sums.getOrDefault(tree, 0L))) {
        context.raise(Alarm.OMNIBUS_MISMATCH);
      }
    });
    stated.clear();
  }

  /** Each weight is odd, so a difference in one asset always shows. The sum may wrap. */
  private static void add(Map<Tree, Long> sums, Asset asset, long units) {
    long spread = asset.packed() * GOLDEN_RATIO;
    sums.merge(asset.tree(), ((spread ^ (spread >>> Integer.SIZE)) | 1) * units, Long::sum);
  }

  Section section() {
    return Section.ofRecord(
        "stated-totals",
        Stored.class,
        () -> new Stored(new TreeMap<>(stated)),
        stored -> stated.putAll(stored.stated()));
  }
}
