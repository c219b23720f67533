package org.tidewater.harness.check;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tidewater.api.json.BalancePage;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Read;
import org.tidewater.protocol.value.Tree;

/** Each read, fresh or not, is one consistent snapshot that agrees with the parent's. */
final class SnapshotChecks {
  private record Omnibus(String child, String asset) {}

  /** The parent's figure, which held from its key's link position up to this one. */
  private record Span(long until, BigDecimal balance) {}

  private final IndexedHistory facts;
  private final Verdict verdict;
  private final Map<Omnibus, NavigableMap<Long, Span>> parentFigures = new HashMap<>();
  private final Set<String> assets = new HashSet<>();

  SnapshotChecks(IndexedHistory facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    facts.operations().forEach(each -> each.postings().forEach(to -> assets.add(to.asset())));
  }

  void run() {
    List<Read> reads = facts.history().all(Read.class);
    for (Read read : reads) {
      if (read.page() != null) {
        Map<BookFigure, BalancePage.Holding> cells = BookFigure.of(read.request(), read.page());
        cells.forEach((cell, holding) -> isSound(read.call(), cell, holding));
        addsUp(read, cells, holding -> new BigDecimal(holding.balance()));
        addsUp(read, cells, holding -> new BigDecimal(holding.locked()));
        addsUp(read, cells, holding -> new BigDecimal(holding.expected()));
        addsUp(read, cells, holding -> new BigDecimal(holding.promised()));
        read.page().accounts().forEach(row -> noteOmnibus(read.call(), row));
      }
    }
    for (Read read : reads) {
      if (read.page() != null && read.request().account() == null) {
        agreesWithParents(read, read.page());
      }
    }
  }

  private void isSound(Call call, BookFigure cell, BalancePage.Holding holding) {
    BigDecimal locked = new BigDecimal(holding.locked());
    BigDecimal available = new BigDecimal(holding.available());
    verdict.check(
        Rule.NEVER_NEGATIVE,
        locked.signum() >= 0
            && available.signum() >= 0
            && locked.add(available).compareTo(BookFigure.balance(holding)) == 0,
        "%s gave %s as %s",
        call,
        cell,
        holding);
    if (facts.isFinal(call)) {
      verdict.check(
          Rule.NOTHING_LEFT,
          Stream.of(holding.locked(), holding.expected(), holding.promised())
              .allMatch(open -> new BigDecimal(open).signum() == 0),
          "%s still gives %s as %s",
          call,
          cell,
          holding);
    }
  }

  private void addsUp(
      Read read,
      Map<BookFigure, BalancePage.Holding> cells,
      Function<BalancePage.Holding, BigDecimal> figure) {
    String top = BookFigure.top(read.request());
    Set<String> leaves = new HashSet<>();
    requireNonNull(read.page()).accounts().stream()
        .filter(BalancePage.Account::leaf)
        .forEach(row -> leaves.add(row.account()));
    Map<BookFigure, BigDecimal> unexplained = new HashMap<>();
    cells.forEach((cell, holding) -> {
      boolean opened =
          BookFigure.depth(cell.row()) - BookFigure.depth(top) < read.request().levels();
      if (opened && !leaves.contains(cell.row())) {
        unexplained.merge(cell, figure.apply(holding), BigDecimal::add);
      }
      if (!cell.row().equals(top)) {
        BookFigure group = new BookFigure(BookFigure.above(cell.row()), cell.asset());
        unexplained.merge(group, figure.apply(holding).negate(), BigDecimal::add);
      }
    });
    unexplained.forEach((cell, rest) ->
        verdict.check(
            Rule.ROWS_ADD_UP,
            rest.signum() == 0,
            "%s gave %s as %s more than its rows",
            read.call(),
            cell,
            rest));
  }

  private void noteOmnibus(Call call, BalancePage.Account row) {
    Long position = row.linkPosition();
    if (position == null) {
      return;
    }
    for (BalancePage.Holding holding : row.holdings()) {
      Omnibus omnibus = new Omnibus(row.account().substring(1), holding.asset());
      long since = Objects.requireNonNullElse(holding.since(), 0L);
      NavigableMap<Long, Span> spans = parentFigures.computeIfAbsent(omnibus, _ -> new TreeMap<>());
      Span span = new Span(position, BookFigure.balance(holding));
      Span known = spans.getOrDefault(since, span);
      verdict.check(
          Rule.PARENT_AGREES,
          known.balance().compareTo(span.balance()) == 0,
          "%s gave %s as %s since position %d, and another read gave %s",
          call,
          omnibus,
          span.balance(),
          since,
          known.balance());
      spans.put(since, known.until() > position ? known : span);
    }
  }

  private void agreesWithParents(Read read, BalancePage page) {
    Map<String, BalancePage.Holding> totals = new HashMap<>();
    page.totals().forEach(holding -> totals.put(holding.asset(), holding));
    for (String asset : assets) {
      Long position =
          Posting.treeOf(asset) == Tree.CASH
              ? page.parentPositions().cash()
              : page.parentPositions().securities();
      NavigableMap<Long, Span> spans = parentFigures.get(new Omnibus(read.call().ledger(), asset));
      if (spans == null || !new BookFigure(BookFigure.TOTAL, asset).isAskedFor(read.request())) {
        continue;
      }
      Map.Entry<Long, Span> span = position == null ? null : spans.floorEntry(position);
      BigDecimal total = BookFigure.balance(totals.get(asset));
      if (position == null) {
        verdict.check(
            Rule.PARENT_AGREES, false, "%s states no position for %s", read.call(), asset);
      } else if (span != null && position <= span.getValue().until()) {
        verdict.check(
            Rule.PARENT_AGREES,
            total.compareTo(span.getValue().balance()) == 0,
            "%s holds %s %s at position %d, where its parent has %s",
            read.call(),
            total,
            asset,
            position,
            span.getValue().balance());
      }
    }
  }
}
