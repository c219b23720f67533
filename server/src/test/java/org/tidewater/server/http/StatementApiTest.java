package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.StatementRequest;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Statement;
import org.tidewater.api.text.Tokens;
import org.tidewater.files.iso.StatementPage.Shares;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.server.statement.Period;
import org.tidewater.server.statement.StatementIso;
import org.tidewater.server.statement.StatementViews;
import org.tidewater.server.translate.PublishedMarket;

/** Statements through the API, as JSON and CSV, for the whole ledger and for one desk. */
@Timeout(120)
class StatementApiTest {
  private static final Asset SHARES = Asset.of(ApiRig.ISIN);
  private static final long DAY_MILLIS = 24 * 3_600_000L;

  private ApiRig rig;
  private LedgerClient client;
  private int references;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException, GeneralSecurityException {
    rig = new ApiRig(folder, Limits.DEFAULT);
    client = rig.connector.client(rig.profile());
    for (String account : List.of("fund/a", "fund/b", "other")) {
      apply(0, new Command.Open(new AccountPath(account)));
    }
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aPeriodOpensWhereTheOneBeforeClosed() throws Exception {
    instruct("2026-03-01T09:00:00Z", "in", new Order.Issue(new AccountPath("fund/a"), leg(100)));
    instruct("2026-03-02T00:00:00Z", "across", move("fund/a", "fund/b", 30));
    instruct("2026-03-02T23:59:59.999Z", "=out", move("fund/b", "other", 5));
    instruct("2026-03-03T00:00:00Z", "late", move("fund/a", "other", 1));

    Statement day = json(ApiRig.DESK, "account=fund&from=2026-03-02&to=2026-03-02");
    assertThat(day.opening()).isEqualTo(json(ApiRig.DESK, "account=fund&to=2026-03-01").closing());
    assertThat(day.movements()).map(Statement.Movement::amount).containsExactly("-30", "30", "-5");
    assertThat(day.heading().provisional()).isFalse();
    assertThat(json(ApiRig.DESK, "").heading().provisional()).isTrue();
    assertThat(
            get(
                    ApiRig.DESK,
                    "account=fund&from=2026-03-02T13:00:00%2B01:00&to=2026-03-02&format=csv")
                .body()
                .lines())
        .containsExactly(
            "row,time,sequence,account,asset,amount,balance,kind,client,reference,hash,parent_position,child_position",
            "start,2026-03-02T12:00:00.000Z,,fund,,,,,,,,,",
            "opening,2026-03-02T12:00:00.000Z,,fund,US0378331005,,100,,,,,,",
            "movement,2026-03-02T23:59:59.999Z,4,fund/b,US0378331005,-5,25,move,desk,'=out,,,",
            "closing,2026-03-03T00:00:00.000Z,,fund,US0378331005,,95,,,,,,",
            "end,2026-03-03T00:00:00.000Z,,fund,,,,final,,,,,");
    assertThat(get(ApiRig.DESK, "account=@child&format=csv").body()).contains(",'@child,");
  }

  @Test
  void theWidestPeriodIsCutToWhatHasHappened() throws Exception {
    instruct("2026-03-01T09:00:00Z", "in", new Order.Issue(new AccountPath("fund/a"), leg(100)));

    for (String period :
        List.of(
            "to=9999-12-31",
            "to=9999-12-31T23:59:59Z",
            "to=9999-12-31T23:59:59.999999-12:00",
            "from=0001-01-01&to=9999-12-31",
            "from=1900-01-01T00:00:00Z")) {
      Statement all = json(ApiRig.DESK, period);
      assertThat(all.movements()).as(period).hasSize(1);
      assertThat(all.heading().provisional()).isTrue();
      assertThat(Instant.parse(all.heading().to())).isBefore(Instant.now().plusSeconds(60));
    }
  }

  @Test
  void aPeriodIsFinalOnlyOnceTheLogHasPassedIt() throws Exception {
    Instant end = Instant.now().minusSeconds(300);
    String period = "to=" + end;
    assertThat(json(ApiRig.DESK, period).heading().provisional()).isFalse();

    Order late = new Order.Issue(new AccountPath("other"), leg(1));
    instruct(end.minusSeconds(1).toString(), "dated by a slow clock", late);
    assertThat(json(ApiRig.DESK, period).movements()).isEmpty();
  }

  @Test
  void aFastClockHereCallsNoOpenPeriodFinal() throws Exception {
    rig.replicas.getFirst().clockErrorMillis = 600_000;
    Statement.Heading heading =
        json(ApiRig.DESK, "to=" + Instant.now().minusSeconds(300)).heading();

    assertThat(heading.provisional()).isTrue();
    assertThat(Instant.parse(heading.to())).isBefore(Instant.now().minusSeconds(590));
  }

  @Test
  void aSlowClockHereRefusesNoPeriodThatHasBegun() throws Exception {
    rig.replicas.getFirst().clockErrorMillis = -600_000;

    assertThat(get(ApiRig.DESK, "from=" + Instant.now().plusSeconds(300)).statusCode())
        .isEqualTo(200);
  }

  @Test
  void aPeriodThatIsNotKeptOrMakesNoSenseIsRefusedByField() throws Exception {
    Instant start = Instant.now().minus(Duration.ofDays(600));
    for (int day = 0; day < 600; day++) {
      instruct(
          start.plusMillis(day * DAY_MILLIS).toString(),
          "r" + day,
          new Order.Issue(new AccountPath("other"), leg(1)));
    }
    String old = start.plus(Duration.ofDays(100)).toString();

    assertRefused("from=" + old, ErrorCode.PERIOD_NOT_KEPT, "from");
    assertRefused("to=" + old, ErrorCode.PERIOD_NOT_KEPT, "to");
    assertRefused("from=2999-01-01", ErrorCode.INVALID_VALUE, "from");
    assertRefused("from=2026-03-02&to=2026-03-01", ErrorCode.INVALID_VALUE, "to");
    assertRefused("from=01/03/2026", ErrorCode.INVALID_VALUE, "from");
    assertRefused("format=pdf", ErrorCode.INVALID_VALUE, "format");
    assertRefused("account=nobody", ErrorCode.UNKNOWN_ACCOUNT, "account");
    Statement kept = json(ApiRig.DESK, "");
    assertThat(kept.movements().size()).isBetween(400, 460);
    assertThat(Long.parseLong(kept.opening().getFirst().balance()) + kept.movements().size())
        .isEqualTo(600);
    assertThat(kept.closing()).containsExactly(new Statement.Balance(ApiRig.ISIN, "600"));
  }

  @Test
  void aDeskSeesItsOwnMovementsAndNothingOfOthersWork() throws Exception {
    instruct(
        "2026-03-01T09:00:00Z", "hidden-1", new Order.Issue(new AccountPath("other"), leg(100)));
    instruct("2026-03-01T09:00:01Z", "hidden-2", move("other", "fund/a", 30));
    instruct("2026-03-01T09:00:02Z", "inside", move("fund/a", "fund/b", 10));
    String token = Tokens.draw();
    String grant =
        Json.MAPPER.writeValueAsString(
            new CredentialRequest(
                "fund", null, CredentialRole.READER, "fund", Tokens.sha256(token)));
    assertThat(rig.send(ApiRig.OPERATOR, "POST", "credentials", grant).statusCode()).isIn(200, 201);

    assertThat(json(token, "").movements())
        .map(Statement.Movement::reference)
        .containsExactly(null, "inside", "inside");
    assertThat(get(token, "").body()).doesNotContain("hidden", "other", "sequence");
    assertThat(get(token, "account=other").body())
        .isEqualTo(get(token, "account=absent").body())
        .contains("forbidden");
    assertThat(rig.send(ApiRig.DESK, "GET", "audit", "").statusCode()).isEqualTo(403);
  }

  @Test
  void aMillionMovementsWaitForTheirReaderAndABrokenStreamIsAnError() throws Exception {
    instruct(
        "2026-03-01T09:00:00Z", "in", new Order.Issue(new AccountPath("fund/a"), leg(1_000_000)));
    for (int i = 0; i < 500_000; i++) {
      apply(
          0,
          new Command.Instruct(
              new ClientId("desk"),
              new Reference("m" + references++),
              move("fund/a", "fund/b", 1),
              null));
    }
    try (InputStream unread = client.history().statement(StatementRequest.of("fund")).join();
        InputStream whole = client.history().statement(StatementRequest.of("fund")).join()) {
      assertThat(
              new BufferedReader(new InputStreamReader(whole, StandardCharsets.UTF_8))
                  .lines()
                  .filter(line -> line.contains("\"move\""))
                  .count())
          .isEqualTo(1_000_000);
      assertThat(
              client
                  .move(MoveRequest.of("meanwhile", "fund/a", "other", SHARES, 1))
                  .join()
                  .status())
          .isEqualTo(InstructionStatus.SETTLED);

      // Had either end buffered the first statement, which began earlier, it would now be whole.
      rig.loops.getFirst().close();
      assertThatThrownBy(() -> unread.transferTo(OutputStream.nullOutputStream()))
          .hasMessageContaining("cut short");
    }
  }

  @Test
  void aBusinessDayTakesInTheClosedDaysBeforeIt() {
    BusinessCalendar weekdaysInTokyo =
        new BusinessCalendar(
            "Asia/Tokyo",
            List.of(new BusinessCalendar.Offset(0, 9 * 3_600)),
            0x1f,
            List.of(),
            BusinessCalendar.ALWAYS_OPEN.hours());

    assertThat(Period.ofDay("2026-03-02", weekdaysInTokyo))
        .isEqualTo(
            new Period(
                Instant.parse("2026-02-27T15:00:00Z"), Instant.parse("2026-03-02T15:00:00Z")));
    assertThatThrownBy(() -> Period.ofDay("2026-03-01", weekdaysInTokyo))
        .hasMessageContaining("belong to 2026-03-02");
  }

  @Test
  void aLongStatementInIsoComesInPagesThatEachBeginWhereTheLastEnded() throws Exception {
    instruct("2026-03-01T09:00:00Z", "in", new Order.Issue(new AccountPath("fund/a"), leg(20_000)));
    for (int i = 0; i < 12_000; i++) {
      instruct("2026-03-02T09:00:00Z", "m" + i, move("fund/a", "other", 1));
    }

    String all = get(ApiRig.DESK, "account=fund/a&day=2026-03-02&format=semt017").body();

    assertThat(textsOf(all, "<PgNb>(\\d+)")).containsExactly("1", "2", "3");
    assertThat(textsOf(all, "<LastPgInd>(\\w+)")).containsExactly("false", "false", "true");
    assertThat(textsOf(all, "<(?:Opng|Clsg)Bal><ShrtLngInd>.*?<Unit>(\\d+)"))
        .containsExactly("20000", "15000", "15000", "10000", "10000", "8000");
    assertThat(textsOf(all, "<AcctOwnrTxId>(\\w+)")).doesNotHaveDuplicates().hasSize(12_000);
    assertRefused("day=2026-03-02&to=2026-03-02", ErrorCode.INVALID_VALUE, "day");
  }

  @Test
  void eachHoldingsBalancesAreFirstAndFinalOnItsOwnFirstAndLastPage() throws Exception {
    instruct("2026-03-01T09:00:00Z", "in", new Order.Issue(new AccountPath("other"), leg(20_000)));
    instruct("2026-03-02T08:00:00Z", "early", move("other", "fund/a", 1));
    for (int i = 0; i < 5_100; i++) {
      instruct("2026-03-02T09:00:00Z", "m" + i, new Order.Issue(new AccountPath("other"), leg(1)));
    }
    instruct("2026-03-02T10:00:00Z", "late", move("other", "fund/b", 1));

    String all = get(ApiRig.DESK, "day=2026-03-02&format=semt017").body();

    // Page 1 has fund/a and other, and page 2 fund/b and other.
    assertThat(String.join(" ", textsOf(all, "<(Frst|Intrmy|Fnl)>")))
        .isEqualTo("Frst Fnl Frst Intrmy Frst Fnl Intrmy Fnl");
  }

  @Test
  void aTradeThatIsNoLongerKeptHasTheCashThatItsAccountBooked() {
    var query = new StatementQuery(null, null, 0, 1);
    var heading =
        StatementViews.heading(rig.csd.config().name(), query, 1, 1, Consistency.FRESH, null);
    ByteArrayOutputStream xml = new ByteArrayOutputStream();
    Writer.many(
        xml,
        out -> {
          StatementIso pages =
              new StatementIso(
                  out,
                  Statement.Format.SEMT017,
                  new PublishedMarket(Rulebook.UNPUBLISHED),
                  Instant.EPOCH,
                  (movements, _) -> Collections.nCopies(movements.size(), Shares.NONE),
                  () -> new StatementReader(rig.csd.postings(), query));
          pages.open(heading, List.of());
          pages.addOfOneAccount(traded("sale-1", "fund/a", ApiRig.ISIN, "-210"));
          pages.add(traded("sale-2", "fund/a", ApiRig.ISIN, "-1"));
          pages.add(traded("sale-2", "fund/a", "USD", "31.50"));
          pages.addOfOneAccount(traded("sale-1", "fund/a", "USD", "6615.00"));
          pages.close(heading, List.of());
        });

    assertThat(textsOf(xml.toString(UTF_8), "<(?:Amt Ccy=\"USD\"|TxAddtlDtls)>([^<]+)"))
        .containsExactly("6615.00", "This statement does not have its amount");
  }

  private static Statement.Movement traded(
      String reference, String account, String asset, String amount) {
    return new Statement.Movement(
        "2026-03-02T09:00:00.000Z",
        null,
        account,
        asset,
        amount,
        "0",
        "trade",
        "desk",
        reference,
        reference,
        null,
        null,
        null,
        null);
  }

  private static List<String> textsOf(String xml, String pattern) {
    return Pattern.compile(pattern).matcher(xml).results().map(found -> found.group(1)).toList();
  }

  private void assertRefused(String query, ErrorCode code, String field) throws Exception {
    ApiError error =
        Json.MAPPER.readValue(get(ApiRig.DESK, query).body(), ApiError.Reply.class).error();
    assertThat(List.of(error.code(), error.field()))
        .as(error.message())
        .containsExactly(code, field);
  }

  private HttpResponse<String> get(String token, String query) throws Exception {
    return rig.send(token, "GET", "statement?" + query, "");
  }

  private Statement json(String token, String query) throws Exception {
    HttpResponse<String> response = get(token, query);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readValue(response.body(), Statement.class);
  }

  private void instruct(String time, String reference, Order order) {
    apply(
        Instant.parse(time).toEpochMilli(),
        new Command.Instruct(new ClientId("desk"), new Reference(reference), order, null));
  }

  private void apply(long timeMillis, Command command) {
    synchronized (rig.csd) {
      assertThat(rig.csd.apply(timeMillis, command) instanceof Result.Refused).isFalse();
    }
  }

  private static Order move(String from, String to, long units) {
    return new Order.Move(new AccountPath(from), new AccountPath(to), leg(units));
  }

  private static Leg leg(long units) {
    return new Leg(SHARES, new Amount(units));
  }
}
