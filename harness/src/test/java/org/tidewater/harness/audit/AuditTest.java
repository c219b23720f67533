package org.tidewater.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.harness.workload.Workloads.ISIN;
import static org.tidewater.harness.workload.Workloads.USD;
import static org.tidewater.harness.workload.Workloads.cash;
import static org.tidewater.harness.workload.Workloads.sale;
import static org.tidewater.harness.workload.Workloads.shares;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.harness.audit.Books.Line;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.Workloads;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Starts from the true record of a run, and spoils one thing at a time. */
class AuditTest {
  private final Workload workload =
      Workloads.of(
          List.of(shares("a", 10), cash("b", 10)),
          sale("a", "b", 4, 100),
          sale("a", "b", 1, Trade.ABSENT));
  private final Map<AssetPosition, Line> lines = new LinkedHashMap<>();
  private final FinalAnswers answers = new FinalAnswers(2);

  @BeforeEach
  void bookTheFirstTrade() {
    post("alder", "a", ISIN, 6, 0);
    post("alder", "a", USD, 4, 0);
    post("birch", "b", ISIN, 4, 0);
    post("birch", "b", USD, 6, 0);
    post("harbor-custody", "@alder", ISIN, 6, 0);
    post("harbor-custody", "@birch", ISIN, 4, 0);
    post("granite-bank", "@alder", USD, 4, 0);
    post("granite-bank", "@birch", USD, 6, 0);
    post("meridian-csd", "@harbor-custody", ISIN, 10, 0);
    post("caldera-reserve", "@granite-bank", USD, 10, 0);
    answers.tell(1, TradeSide.SELLER, FinalAnswer.REFUNDED, 13_000);
  }

  @Test
  void aTrueRunPassesAndIsWrittenAsSpecified(@TempDir Path folder) throws IOException {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    assertThat(failures()).isEmpty();

    ResultFiles files = new ResultFiles(folder);
    files.writeOutcomes(workload.trades(), answers);
    files.writeBooks(workload, books());
    assertThat(folder.resolve("outcomes.csv"))
        .hasContent(
            """
            id,seller_outcome,buyer_outcome,seller_final_ms,buyer_final_ms
            a-b-4,settled,settled,120,150
            a-b-1,refunded,,13000,
            """);
    assertThat(folder.resolve("balances.csv"))
        .content()
        .startsWith("ledger,account,asset,balance,locked\nalder,a,XS0000000017,6,0\n")
        .hasLineCount(5);
    assertThat(folder.resolve("omnibus.csv"))
        .content()
        .startsWith("ledger,child,asset,balance\nmeridian-csd,harbor-custody,XS0000000017,10\n")
        .hasLineCount(7);
  }

  @Test
  void catchesAHalfDoneTrade() {
    tell(FinalAnswer.SETTLED, FinalAnswer.REFUNDED, 150);
    assertThat(failures()).contains("no trade is half done");
  }

  @Test
  void aSideThatSettledUnheardIsNeverToldButNotHalfDone() {
    answers.tell(0, TradeSide.SELLER, FinalAnswer.SETTLED, 120);
    answers.find(0, TradeSide.BUYER, FinalAnswer.SETTLED);
    assertThat(failures()).containsExactly("every party was told by the deadline");
  }

  @ParameterizedTest
  @CsvSource({"REFUNDED", "NONE"})
  void oneThatIsNotFoundSettledIsHalfDone(FinalAnswer found) {
    answers.tell(0, TradeSide.SELLER, FinalAnswer.SETTLED, 120);
    answers.find(0, TradeSide.BUYER, found);
    assertThat(failures()).contains("no trade is half done");
  }

  @Test
  void saysWhenEachSideOfAnExpiredTradeWasAccepted(@TempDir Path folder) throws IOException {
    answers.accept(0, TradeSide.SELLER, 40);
    answers.accept(0, TradeSide.BUYER, 9_000);
    tell(FinalAnswer.REFUNDED, FinalAnswer.REFUNDED, 13_000);

    new ResultFiles(folder).writeExpired(workload.trades(), IdealSettler.settle(workload), answers);

    assertThat(folder.resolve("expired.csv"))
        .content()
        .hasLineCount(2)
        .endsWith("\na-b-4,alder,birch,100,40,9000,20000\n");
  }

  @ParameterizedTest
  @CsvSource({"WITHOUT_IDS, 4, true", "WITHOUT_IDS, 3, false", "BY_NAME, 4, false"})
  void oneTradesSellerMaySettleWithAnothersBuyerOnlyOnEqualTermsWithNoIds(
      Pairing pairing, long otherQuantity, boolean holds) {
    Workload two =
        Workloads.of(
            List.of(shares("a", 10), cash("b", 10)),
            sale("a", "b", 4, 100),
            sale("a", "b", otherQuantity, 100));
    FinalAnswers swapped = new FinalAnswers(2);
    swapped.tell(0, TradeSide.SELLER, FinalAnswer.REFUSED, 10);
    swapped.tell(0, TradeSide.BUYER, FinalAnswer.SETTLED, 150);
    swapped.tell(1, TradeSide.SELLER, FinalAnswer.SETTLED, 150);
    swapped.tell(1, TradeSide.BUYER, FinalAnswer.REFUNDED, 13_000);

    List<Check> checks = Audit.excusingLateness(_ -> false, two, pairing, swapped, books());

    assertThat(checks.getFirst().holds()).as(checks.getFirst().name()).isEqualTo(holds);
    assertThat(checks.stream().allMatch(Check::holds)).isEqualTo(holds);
  }

  @Test
  void catchesAChangedAnswer() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    answers.tell(0, TradeSide.BUYER, FinalAnswer.REFUNDED, 160);
    assertThat(failures()).containsExactly("no trade is half done");
  }

  @Test
  void catchesALateAnswer() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 20_001);
    assertThat(failures()).containsExactly("every party was told by the deadline");
  }

  @Test
  void excusesALateAnswerOnlyAtAnExcusedTime() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 20_001);
    assertThat(
            Audit.excusingLateness(
                told -> told <= 20_001, workload, Pairing.BY_TICKET, answers, books()))
        .allMatch(Check::holds);
    assertThat(
            Audit.excusingLateness(
                told -> told <= 20_000, workload, Pairing.BY_TICKET, answers, books()))
        .anyMatch(check -> !check.holds());
  }

  @Test
  void catchesAMissingAnswer() {
    answers.tell(0, TradeSide.SELLER, FinalAnswer.REFUNDED, 120);
    assertThat(failures()).contains("every party was told by the deadline");
  }

  @Test
  void catchesARefundThatMovedValue() {
    tell(FinalAnswer.REFUNDED, FinalAnswer.REFUNDED, 150);
    assertThat(failures())
        .containsExactly("every balance is its opening balance plus its settled trades");
  }

  @Test
  void catchesValueMadeFromNothing() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    post("caldera-reserve", "stray", USD, 1, 0);
    assertThat(failures()).contains("every asset is conserved");
  }

  @Test
  void catchesAParentThatBookedToTheWrongChild() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    post("granite-bank", "@alder", USD, 0, 0);
    post("granite-bank", "@birch", USD, 10, 0);
    assertThat(failures()).containsExactly("every omnibus equals the sum of its child's accounts");
  }

  @Test
  void catchesALockLeftAtAMiddleLedger() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    post("harbor-custody", "@alder", ISIN, 6, 1);
    assertThat(failures()).containsExactly("nothing is left locked");
  }

  @Test
  void aWaitRunsFromTheBuyersTimeToTheLaterAnswer() {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    assertThat(figures().waits()).hasToString("p50 50 ms, p99 50 ms, worst 50 ms");
    assertThat(figures().percentOfIdeal()).isEqualTo(100);
  }

  @Test
  void aTradeThatCouldHaveSettledAndDidNotWaitsForEver() {
    tell(FinalAnswer.REFUNDED, FinalAnswer.REFUNDED, 150);
    assertThat(figures().waits().percentileMillis(99)).isEqualTo(WaitTimes.FOR_EVER);
    assertThat(figures().percentOfIdeal()).isZero();
  }

  /** The buyer instructs at 100 ms, and is told at 150 that its 10 dollars have become 6. */
  @ParameterizedTest
  @CsvSource({
    "50, 99, 10, true",
    "50, 99, 6, false",
    "50, 100, 6, true",
    "150, 160, 10, true",
    "151, 160, 10, false",
    "151, 160, 6, true",
    "120, 130, 5, false",
    "120, 130, 11, false",
    "120, 130, -1, false"
  })
  void aReadMustShowWhatItsAccountWasToldAndNothingFromTheFuture(
      long sentMillis, long answeredMillis, long balance, boolean holds) {
    tell(FinalAnswer.SETTLED, FinalAnswer.SETTLED, 150);
    AssetPosition cash = workload.trades().getFirst().buyerCash();
    TimedRead reading = new TimedRead(cash, sentMillis, sentMillis, answeredMillis, balance);

    assertThat(ReadAudit.of(workload, Pairing.BY_TICKET, answers, List.of(reading)).holds())
        .isEqualTo(holds);
  }

  private ReplayFigures figures() {
    return ReplayFigures.of(workload.trades(), IdealSettler.settle(workload), answers);
  }

  private void tell(FinalAnswer seller, FinalAnswer buyer, long buyerMillis) {
    answers.tell(0, TradeSide.SELLER, seller, 120);
    answers.tell(0, TradeSide.BUYER, buyer, buyerMillis);
  }

  private void post(String ledger, String path, Asset asset, long balance, long locked) {
    AssetPosition position =
        new AssetPosition(new LedgerAccount(new LedgerName(ledger), path), asset);
    lines.put(position, new Line(position, balance, locked));
  }

  private List<Books> books() {
    List<Books> books = new ArrayList<>();
    for (LedgerName ledger : workload.topology().names()) {
      List<Line> own =
          lines.values().stream()
              .filter(line -> line.position().account().ledger().equals(ledger))
              .toList();
      Map<Asset, Long> totals = new HashMap<>();
      own.forEach(line -> totals.merge(line.position().asset(), line.balance(), Long::sum));
      books.add(new Books(ledger, totals, own));
    }
    return books;
  }

  private List<String> failures() {
    return Audit.of(workload, answers, books()).stream()
        .filter(check -> !check.holds())
        .map(Check::name)
        .toList();
  }
}
