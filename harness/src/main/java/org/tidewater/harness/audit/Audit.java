package org.tidewater.harness.audit;

import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Holdings;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Holds what the parties were told, and what the ledgers say, against the workload. */
public final class Audit {
  private static final int[] NONE = {};

  /** All that two instructions with no common id must agree on. */
  private record Terms(
      LedgerName seller,
      LedgerName buyer,
      Asset isin,
      long quantity,
      Asset currency,
      long amount) {}

  private final Workload workload;
  private final Pairing pairing;
  private final FinalAnswers answers;
  private final List<Books> books;

  private Audit(Workload workload, Pairing pairing, FinalAnswers answers, List<Books> books) {
    this.pairing = pairing;
    this.workload = workload;
    this.answers = answers;
    this.books = books;
  }

  /** The workload's holdings must be all that the network held before the replay. */
  public static List<Check> of(Workload workload, FinalAnswers answers, List<Books> books) {
    return checks(new Audit(workload, Pairing.BY_TICKET, answers, books), _ -> false);
  }

  /**
   * The same, but a party that was told late at an excused time counts only in that check's name.
   */
  public static List<Check> excusingLateness(
      LongPredicate excused,
      Workload workload,
      Pairing pairing,
      FinalAnswers answers,
      List<Books> books) {
    return checks(new Audit(workload, pairing, answers, books), excused);
  }

  private static List<Check> checks(Audit audit, LongPredicate excused) {
    Workload workload = audit.workload;
    List<Books> books = audit.books;
    return Stream.<Supplier<Check>>of(
            audit::neverOneLeg,
            () -> audit.told(excused),
            audit::balancesFollowFromTrades,
            audit::conservation,
            () -> BookChecks.totalsAddUp(books),
            () -> BookChecks.omnibusAccounts(workload.topology(), books),
            () -> BookChecks.nothingLocked(books))
        .parallel()
        .map(Supplier::get)
        .toList();
  }

  private Check neverOneLeg() {
    Check check = new Check("no trade is half done");
    Map<Object, Integer> excess = new HashMap<>();
    IntStream.range(0, workload.trades().size())
        .filter(index -> excessOfSales(index) != 0)
        .forEach(index -> excess.merge(partnersOf(index), excessOfSales(index), Integer::sum));
    for (int index = 0; index < workload.trades().size(); index++) {
      FinalAnswer seller = answers.outcome(index, TradeSide.SELLER);
      FinalAnswer buyer = answers.outcome(index, TradeSide.BUYER);
      if (excessOfSales(index) != 0 && excess.getOrDefault(partnersOf(index), 0) != 0) {
        check.fail(
            workload.trades().id(index)
                + ": the seller's answer is "
                + seller
                + " and the buyer's is "
                + buyer);
      } else if (excessOfSales(index) == 0
          && delivered(index, TradeSide.SELLER) != delivered(index, TradeSide.BUYER)) {
        check.fail(
            "%s: the seller is told that %d have settled, and the buyer %d"
                .formatted(
                    workload.trades().id(index),
                    delivered(index, TradeSide.SELLER),
                    delivered(index, TradeSide.BUYER)));
      } else if (answers.isContradicted(index)) {
        check.fail(workload.trades().id(index) + ": one party was given two different answers");
      }
    }
    return check;
  }

  private int excessOfSales(int index) {
    return Boolean.compare(
        answers.outcome(index, TradeSide.SELLER) == FinalAnswer.SETTLED,
        answers.outcome(index, TradeSide.BUYER) == FinalAnswer.SETTLED);
  }

  /** Equal for the trades whose sides may have settled with each other. */
  private Object partnersOf(int index) {
    Trade trade = workload.trades().get(index);
    LedgerName seller = trade.seller().ledger();
    LedgerName buyer = trade.buyer().ledger();
    return pairing == Pairing.WITHOUT_IDS && !workload.topology().scope(seller, buyer).isInternal()
        ? new Terms(seller, buyer, trade.isin(), trade.quantity(), trade.currency(), trade.amount())
        : index;
  }

  private long delivered(int trade, TradeSide party) {
    return answers.delivered(workload.trades(), trade, party);
  }

  private Check told(LongPredicate excused) {
    Check check = new Check("every party was told by the deadline");
    long late = 0;
    TradeSide[] parties = TradeSide.values();
    Trades trades = workload.trades();
    for (int index = 0; index < trades.size(); index++) {
      for (TradeSide party : parties) {
        FinalAnswer answer = answers.answer(index, party);
        long atMillis = party.atMillis(trades, index);
        long lateMillis = answers.millis(index, party) - trades.deadlineMillis(index);
        boolean cameTooLate =
            answer == FinalAnswer.REFUSED && atMillis >= trades.deadlineMillis(index);
        if (atMillis != Trade.ABSENT && answer == FinalAnswer.NONE) {
          FinalAnswer found = answers.outcome(index, party);
          check.fail(
              describe(trades.get(index), party)
                  + " was never told"
                  + (found == FinalAnswer.NONE ? "" : ", and a look-up finds it " + found.label()));
        } else if (answer != FinalAnswer.NONE && lateMillis > 0 && !cameTooLate) {
          late++;
          if (!excused.test(answers.millis(index, party))) {
            check.fail(describe(trades.get(index), party) + " was told " + lateMillis + " ms late");
          }
        }
      }
    }
    return late > 0 && check.holds()
        ? new Check("every party was told, " + late + " of them after the deadline")
        : check;
  }

  /** Ledger by ledger, because one table of a long run's balances would take gigabytes. */
  private Check balancesFollowFromTrades() {
    Holdings holdings = workload.holdings();
    Trades trades = workload.trades();
    Map<LedgerName, int[]> opening = byLedger(IntStream.range(0, holdings.size()), holdings::key);
    Map<LedgerName, int[]> sales = byLedger(settled(TradeSide.SELLER), trades::sellerShares);
    Map<LedgerName, int[]> purchases = byLedger(settled(TradeSide.BUYER), trades::buyerCash);
    Check check = new Check("every balance is its opening balance plus its settled trades");
    books.parallelStream()
        .forEach(ledger -> {
          LedgerName name = ledger.ledger();
          Map<AssetPosition, Long> expected = HashMap.newHashMap(ledger.lines().size());
          for (int index : opening.getOrDefault(name, NONE)) {
            expected.merge(holdings.get(index).position(), holdings.amount(index), Long::sum);
          }
          for (int index : sales.getOrDefault(name, NONE)) {
            Trade trade = trades.get(index);
            expected.merge(trade.sellerShares(), -delivered(index, TradeSide.SELLER), Long::sum);
            expected.merge(
                trade.sellerCash(), answers.paid(trades, index, TradeSide.SELLER), Long::sum);
          }
          for (int index : purchases.getOrDefault(name, NONE)) {
            Trade trade = trades.get(index);
            expected.merge(trade.buyerShares(), delivered(index, TradeSide.BUYER), Long::sum);
            expected.merge(
                trade.buyerCash(), -answers.paid(trades, index, TradeSide.BUYER), Long::sum);
          }
          check.compare(expected, Holding.tableOf(ledger.holdings()), AssetPosition::toString);
        });
    return check;
  }

  private IntStream settled(TradeSide party) {
    return IntStream.range(0, workload.trades().size())
        .filter(index -> delivered(index, party) > 0);
  }

  private Map<LedgerName, int[]> byLedger(IntStream indexes, IntToLongFunction key) {
    Catalogue catalogue = workload.trades().catalogue();
    Map<LedgerName, IntStream.Builder> found = new HashMap<>();
    indexes.forEach(index ->
        found
            .computeIfAbsent(
                catalogue.account(key.applyAsLong(index)).ledger(), _ -> IntStream.builder())
            .add(index));
    return found.entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().build().toArray()));
  }

  private Check conservation() {
    Check check = new Check("every asset is conserved");
    Map<Asset, Long> issued = totals(workload.holdings().stream());
    Map<Asset, Long> held = totals(books.stream().flatMap(ledger -> ledger.holdings().stream()));
    check.compare(issued, held, asset -> asset + " in all accounts");
    Map<Asset, Long> atRoots = new HashMap<>();
    for (Books ledger : books) {
      if (workload.topology().member(ledger.ledger()).kind().isRoot()) {
        atRoots.putAll(ledger.totals());
      }
    }
    check.compare(issued, atRoots, asset -> asset + " at its root");
    return check;
  }

  private static Map<Asset, Long> totals(Stream<Holding> holdings) {
    Map<Asset, Long> totals = new HashMap<>();
    holdings.forEach(holding -> totals.merge(holding.asset(), holding.amount(), Long::sum));
    return totals;
  }

  private static String describe(Trade trade, TradeSide party) {
    String side = party.name().toLowerCase(Locale.ROOT);
    return trade.id() + ": the " + side + " at " + party.account(trade).ledger();
  }
}
