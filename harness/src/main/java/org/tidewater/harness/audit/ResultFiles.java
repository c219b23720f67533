package org.tidewater.harness.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.harness.audit.Books.Line;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.LedgerAccount;

/** The files that a run leaves in its folder. */
public record ResultFiles(Path folder) {
  private static final String OUTCOMES = "outcomes.csv";
  private static final String EXPIRED = "expired.csv";
  private static final String BALANCES = "balances.csv";
  private static final String OMNIBUS = "omnibus.csv";
  private static final String LOOPS = "loops.csv";
  private static final String TIMELINE = "timeline.csv";

  /** Makes the folder, and removes an earlier run's results so that they cannot pass for new. */
  public void clear() throws IOException {
    Files.createDirectories(folder);
    for (String name : List.of(OUTCOMES, EXPIRED, BALANCES, OMNIBUS, LOOPS, TIMELINE)) {
      Files.deleteIfExists(folder.resolve(name));
    }
  }

  public Path loops() {
    return folder.resolve(LOOPS);
  }

  public Path timeline() {
    return folder.resolve(TIMELINE);
  }

  public void writeOutcomes(Trades trades, FinalAnswers answers) throws IOException {
    CsvOutput.write(
        folder.resolve(OUTCOMES),
        CsvTable.of("id", "seller_outcome", "buyer_outcome", "seller_final_ms", "buyer_final_ms"),
        trades.size(),
        index ->
            List.of(
                trades.id(index),
                answers.answer(index, TradeSide.SELLER).label(),
                answers.answer(index, TradeSide.BUYER).label(),
                time(answers, index, TradeSide.SELLER),
                time(answers, index, TradeSide.BUYER)));
  }

  /** When each side was taken, of the trades that could have settled and then expired. */
  public void writeExpired(Trades trades, Ideal ideal, FinalAnswers answers) throws IOException {
    CsvOutput.write(
        folder.resolve(EXPIRED),
        CsvTable.of(
            "id",
            "seller_ledger",
            "buyer_ledger",
            "buyer_at_ms",
            "seller_accepted_ms",
            "buyer_accepted_ms",
            "deadline_ms"),
        ReplayFigures.expired(trades, ideal, answers).boxed().toList(),
        index ->
            List.of(
                trades.id(index),
                trades.sellerLedger(index),
                trades.buyerLedger(index),
                trades.buyerAtMillis(index),
                acceptance(answers, index, TradeSide.SELLER),
                acceptance(answers, index, TradeSide.BUYER),
                trades.deadlineMillis(index)));
  }

  private static Object acceptance(FinalAnswers answers, int trade, TradeSide party) {
    int millis = answers.acceptedMillis(trade, party);
    return millis == FinalAnswers.NEVER ? "" : millis;
  }

  /** The accounts that the workload names, and every omnibus account. */
  public void writeBooks(Workload workload, List<Books> books) throws IOException {
    Set<LedgerAccount> named = new HashSet<>(workload.holdings().accounts());
    CsvOutput.write(
        folder.resolve(BALANCES),
        CsvTable.of("ledger", "account", "asset", "balance", "locked"),
        lines(books, line -> named.contains(line.position().account())),
        line -> {
          LedgerAccount account = line.position().account();
          return List.of(
              account.ledger(),
              account.path(),
              line.position().asset(),
              line.balance(),
              line.locked());
        });
    CsvOutput.write(
        folder.resolve(OMNIBUS),
        CsvTable.of("ledger", "child", "asset", "balance"),
        lines(books, Line::isOmnibus),
        line ->
            List.of(
                line.position().account().ledger(),
                line.child(),
                line.position().asset(),
                line.balance()));
  }

  private static List<Line> lines(List<Books> books, Predicate<Line> wanted) {
    return books.parallelStream()
        .flatMap(ledger -> ledger.lines().stream())
        .filter(wanted)
        .toList();
  }

  private static Object time(FinalAnswers answers, int trade, TradeSide party) {
    return answers.answer(trade, party) == FinalAnswer.NONE ? "" : answers.millis(trade, party);
  }
}
