package org.tidewater.harness.check;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Read;

/** Holds every figure of every fresh read against the settlements that clients were told of. */
final class BalanceChecks {
  private static final Bounds UNTOUCHED = new Bounds(List.of());

  private record Place(String ledger, BookFigure cell) {}

  private final IndexedHistory facts;
  private final Verdict verdict;
  private final Map<String, Map<BookFigure, Bounds>> books = new HashMap<>();
  private final Map<String, BigDecimal> supply = new HashMap<>();

  BalanceChecks(IndexedHistory facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    Map<Place, List<Bounds.Change>> changes = new HashMap<>();
    for (Operation operation : facts.operations()) {
      if (operation.isSettled()) {
        Operation other = Objects.requireNonNullElse(operation.counterparty(), operation);
        long possible = Math.max(operation.firstSent(), other.firstSent());
        long certain = Math.min(operation.told(), other.told());
        effects(operation)
            .forEach((place, amount) ->
                changes
                    .computeIfAbsent(place, _ -> new ArrayList<>())
                    .add(new Bounds.Change(amount, possible, certain)));
        if (operation.instruction() == null) {
          operation
              .postings()
              .forEach(to -> supply.merge(to.asset(), to.change(), BigDecimal::add));
        }
      }
    }
    changes.forEach((place, list) -> book(place.ledger()).put(place.cell(), new Bounds(list)));
  }

  void run() {
    List<Read> closing = new ArrayList<>();
    for (Read read : facts.history().all(Read.class)) {
      BalancePage page = read.page();
      if (page == null) {
        continue;
      }
      verdict.check(
          Rule.FRESH_BALANCE,
          page.consistency() == read.request().consistency(),
          "%s is marked %s",
          read.call(),
          page.consistency());
      if (read.request().consistency() == Consistency.FRESH) {
        withinBounds(read, BookFigure.of(read.request(), page));
      }
      if (facts.isFinal(read.call()) && read.request().equals(History.WHOLE_LEDGER)) {
        closing.add(read);
      }
    }
    facts.requireEveryReplica(
        verdict, Rule.BOOKS_MATCH_OUTCOMES, "balances", closing.stream().map(Read::call));
    holdingsEqualSupply(closing);
  }

  /** The net change to each figure, from the party's own accounts up to the ledger that decides. */
  private Map<Place, BigDecimal> effects(Operation operation) {
    boolean instructed = operation.instruction() != null;
    Map<Place, BigDecimal> effects = new HashMap<>();
    for (Posting posting : operation.postings()) {
      List<String> route =
          instructed
              ? facts.shape().route(operation.ledger(), posting.tree(), operation.internal())
              : List.of(operation.ledger());
      String account = posting.account();
      for (String ledger : route) {
        List<String> rows = new ArrayList<>();
        for (String row = account; !row.isEmpty(); row = BookFigure.above(row)) {
          rows.add(row);
        }
        // The ledger that decides books both parties in one step, so its total never moves.
        if (!instructed || !ledger.equals(route.getLast())) {
          rows.add(BookFigure.TOTAL);
        }
        for (String row : rows) {
          effects.merge(
              new Place(ledger, new BookFigure(row, posting.asset())),
              posting.change(),
              BigDecimal::add);
        }
        account = "@" + ledger;
      }
    }
    return effects;
  }

  private void withinBounds(Read read, Map<BookFigure, BalancePage.Holding> shown) {
    Call call = read.call();
    Map<BookFigure, Bounds> book = book(call.ledger());
    Set<BookFigure> cells = new HashSet<>(shown.keySet());
    book.keySet().stream().filter(cell -> cell.isAskedFor(read.request())).forEach(cells::add);
    for (BookFigure cell : cells) {
      Bounds bounds = book.getOrDefault(cell, UNTOUCHED);
      BigDecimal least = bounds.least(call);
      BigDecimal most = bounds.most(call);
      BigDecimal balance = BookFigure.balance(shown.get(cell));
      Rule rule = Rule.FRESH_BALANCE;
      if (cell.row().equals(BookFigure.TOTAL) && facts.shape().isRoot(call.ledger())) {
        rule = Rule.CONSERVED;
      } else if (facts.isFinal(call)) {
        rule = Rule.BOOKS_MATCH_OUTCOMES;
      } else if (least.compareTo(most) == 0
          && bounds.changedBetween(call.sent() - IndexedHistory.SECOND, call.sent())) {
        rule = Rule.FRESH_JUST_AFTER;
      }
      verdict.check(
          rule,
          least.compareTo(balance) <= 0 && balance.compareTo(most) <= 0,
          "%s gave %s as %s, where settlements allow %s to %s",
          call,
          cell,
          balance,
          least,
          most);
    }
  }

  /** At the end, the own accounts of all ledgers together hold all that exists. */
  private void holdingsEqualSupply(List<Read> closing) {
    Map<String, BalancePage> pages = new HashMap<>();
    closing.forEach(read -> pages.put(read.call().ledger(), requireNonNull(read.page())));
    Map<String, BigDecimal> missing = new HashMap<>(supply);
    pages.values().stream()
        .flatMap(page -> page.accounts().stream())
        .filter(row -> row.leaf() && !row.account().startsWith("@"))
        .flatMap(row -> row.holdings().stream())
        .forEach(held ->
            missing.merge(held.asset(), BookFigure.balance(held).negate(), BigDecimal::add));
    missing.forEach((asset, amount) ->
        verdict.check(
            Rule.CONSERVED, amount.signum() == 0, "%s %s is in no account", amount, asset));
  }

  private Map<BookFigure, Bounds> book(String ledger) {
    return books.computeIfAbsent(ledger, _ -> new HashMap<>());
  }
}
