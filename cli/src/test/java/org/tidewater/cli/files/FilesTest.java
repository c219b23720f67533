package org.tidewater.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import com.prowidesoftware.swift.model.mx.MxSemt00200111;
import com.prowidesoftware.swift.model.mx.MxSese02400113;
import com.prowidesoftware.swift.model.mx.MxSese02500112;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesSettlementTransactionStatusAdviceV13;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.files.iso.Aliases;

/** Files through the CLI and the API of a running network, with its answers read by Prowide. */
@Timeout(180)
class FilesTest {
  private static final String FUNDED = LiveNetwork.ACCOUNT;
  private static final String LONG_PATH = "growth-fund/emea-desk/momentum-strategy/long-book";
  private static final String HEADER =
      "reference,side,isin,quantity,amount,currency,deadline,securities_account,ticket,block,hold\n";

  @TempDir static Path folder;
  private static LiveNetwork live;
  private static String deadline;

  /** Today, unless its cut-off is so near that the test must wait for tomorrow. */
  private static LocalDate today;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("open --ledger birch empty block/a block/b", LONG_PATH);
    live.succeed("open --ledger alder empty");
    deadline = Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS).toString();
    today = SettlementDay.of(Instant.now().plusSeconds(90));
  }

  @AfterAll
  static void stop() throws IOException {
    live.close();
  }

  @Test
  void everyReplicaDemandsATotalOnceItsOperatorHasSaidSo() throws Exception {
    String bare = write("bare.csv", HEADER);
    String trial = "instruct --ledger alder --dry-run --replica ";
    live.succeed("require-totals --ledger alder");
    try {
      NodeProcess wiped = live.network().processesOf(LiveNetwork.ALDER).getLast();
      wiped.kill();
      NetworkFolder.deleteTree(wiped.dataDirectory());
      wiped.start();
      for (int replica : List.of(2, 1, 0)) {
        assertThat(live.fail(trial + replica + " --timeout 60", bare))
            .contains("takes a file only with");
        live.succeed(trial + replica + " --control-total 0", bare);
      }
      assertThat(live.succeed("condition --ledger alder")).contains("needs a control total");
    } finally {
      live.awaitWhole();
      live.succeed("require-totals --off --ledger alder");
    }
    live.succeed("instruct --ledger alder", bare);
  }

  @Test
  void noCommandWritesOverItsOwnProfile() throws Exception {
    Path profile = folder.resolve("network/clients/alder.json");
    String before = Files.readString(profile);
    String file = write("none.csv", HEADER);

    for (String command :
        List.of("statement --out", "backup --to", "audit export", "instruct " + file + " --out")) {
      assertThat(live.fail(command + " " + profile + " --ledger alder"))
          .contains("would overwrite");
    }
    assertThat(profile).hasContent(before);
  }

  @Test
  void aFileThatLacksARowOfItsTotalsIsNotCarriedOut() throws Exception {
    String first = row("counted-1", "sell", 10, FUNDED) + "\n";
    String cut = write("cut.csv", HEADER + first);
    String whole = write("whole.csv", HEADER + first + first.replace("counted-1", "counted-2"));

    for (String total : List.of("--count 2", "--quantity-total 20")) {
      assertThat(live.fail("instruct --check " + total, cut)).contains("cut off");
      assertThat(live.fail("instruct --ledger alder " + total, cut)).contains("cut off");
    }
    assertThat(live.fail("instruct --ledger alder --control-total 0.01", whole))
        .contains("control_total: the sender gives 0.01");
    assertThat(live.fail("lookup --ledger alder counted-1")).contains("unknown_reference");
    live.succeed("instruct --ledger alder --count 2 --quantity-total 20", whole);
    live.succeed("cancel --ledger alder counted-1");
    live.succeed("cancel --ledger alder counted-2");
  }

  @Test
  void aSellersTicketsComeBackAsAFileAndABuyerSettlesABlock() throws Exception {
    String sales =
        write(
            "sales.csv",
            HEADER
                + row("=1+1", "sell", 100, FUNDED)
                + "\n"
                + row("lost", "sell", 1, "closed")
                + "\n");
    assertThat(live.fail("instruct --ledger alder --dry-run", sales))
        .contains(
            "=1+1  would be accepted",
            "row 3, securities_account",
            "1 would be accepted, 1 refused");
    assertThat(live.fail("instruct --ledger alder --out", folder + "/absent/tickets.csv", sales))
        .contains("nothing was sent");
    assertThat(live.fail("lookup --ledger alder =1+1")).contains("unknown_reference");

    Path tickets = folder.resolve("tickets.csv");
    live.fail("instruct --ledger alder --out", tickets.toString(), sales);
    assertThat(Files.getPosixFilePermissions(tickets))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    List<String> first = Files.readAllLines(tickets);
    assertThat(first.get(1)).startsWith("2,'=1+1,accepted,pending,");
    assertThat(first.get(2)).startsWith("3,lost,refused,").contains("unknown_account");
    live.fail("instruct --ledger alder --out", tickets.toString(), sales);
    assertThat(Files.readAllLines(tickets).get(1))
        .isEqualTo(first.get(1).replace("accepted", "sent_before"));

    String ticket = first.get(1).split(",", -1)[9];
    String block =
        (HEADER.strip() + ",cash_account\n")
            + (row("block", "buy", 60, "block/a") + "," + ticket + ",yes,," + FUNDED + "\n")
            + (row("block", "buy", 40, "block/b") + "," + ticket + ",yes,," + FUNDED + "\n");
    live.succeed("instruct --ledger birch", write("block.csv", block));
    awaitSettled("block");

    var statement =
        MxSemt00200111.parse(live.succeed("holdings --ledger birch block")).getSctiesBalCtdyRpt();
    assertThat(statement.getSubAcctDtls())
        .extracting(sub ->
            sub.getSfkpgAcct().getId()
                + "="
                + sub.getBalForSubAcct()
                    .getFirst()
                    .getAggtBal()
                    .getQty()
                    .getQty()
                    .getQty()
                    .getUnit())
        .containsExactly("block/a=60", "block/b=40");
    FileClient.Answer whole = live.client(BIRCH).files().holdings(Map.of()).join();
    var all = MxSemt00200111.parse(whole.text()).getSctiesBalCtdyRpt();
    assertThat(all.getPgntn().isLastPgInd()).isTrue();
    assertThat(all.getSubAcctDtls())
        .map(sub -> sub.getSfkpgAcct().getId())
        .contains("block/a", "block/b", FUNDED);
    assertThat(whole.next()).isNull();
  }

  @Test
  void aTradeGoesFromSese023ToSese025ThroughAnAlias() throws Exception {
    LiveNetwork.await("the day opens", () -> !Instant.now().isBefore(SettlementDay.opens(today)));
    Path answer = folder.resolve("answer.xml");
    live.succeed(
        "instruct --ledger alder --out",
        answer.toString(),
        write("sale.xml", sese023("iso-sale", today, FUNDED, null)));
    var advice = MxSese02400113.parse(Files.readString(answer)).getSctiesSttlmTxStsAdvc();
    assertThat(advice.getPrcgSts().getAckdAccptd()).isNotNull();
    assertThat(advice.getMtchgSts().getPrtry().getPrtrySts().getId()).isEqualTo("UNKN");
    String ticket = advice.getTxDtls().getSttlmInstrPrcgAddtlDtls();
    assertThat(live.fail("advice --ledger alder --confirmation iso-sale")).contains("have settled");

    String alias = live.succeed("alias", LONG_PATH).strip();
    live.fail(
        "instruct --ledger birch --out",
        answer.toString(),
        write("late.xml", sese023("iso-buy", today.plusDays(1), alias, ticket)));
    var rejected =
        MxSese02400113.parse(Files.readString(answer)).getSctiesSttlmTxStsAdvc().getPrcgSts();
    assertThat(rejected.getRjctd().getRsn().getFirst().getCd().getCd().value()).isEqualTo("DDAT");
    live.succeed(
        "instruct --ledger birch", write("buy.xml", sese023("iso-buy", today, alias, ticket)));
    awaitSettled("iso-buy");

    String xml = live.succeed("advice --ledger birch --confirmation iso-buy");
    var confirmation = MxSese02500112.parse(xml).getSctiesSttlmTxConf();
    assertThat(confirmation.getQtyAndAcctDtls().getSfkpgAcct().getId()).isEqualTo(alias);
    assertThat(confirmation.getQtyAndAcctDtls().getSttldQty().getQty().getUnit()).isEqualTo("7");
    assertThat(confirmation.getSttlmParams().getSctiesTxTp().getCd().value()).isEqualTo("TRAD");
    assertThat(confirmation.getSttlmParams().getSctiesTxTp().getPrtry()).isNull();
    assertThat(advice(live.client(BIRCH).files(), "iso-buy").getMtchgSts().getMtchd()).isNotNull();
    assertThat(confirmation.getSttldAmt().getAmt().getValue()).isEqualTo("70.50");
    assertThat(confirmation.getSttldAmt().getCdtDbtInd().value()).isEqualTo("DBIT");
    assertThat(live.succeed("advice --ledger birch --after 0"))
        .contains(xml.lines().toList().getLast());
    var holdings =
        MxSemt00200111.parse(live.succeed("holdings --ledger birch", LONG_PATH))
            .getSctiesBalCtdyRpt();
    assertThat(holdings.getSfkpgAcct().getNm()).isEqualTo(LONG_PATH);
    assertThat(holdings.getBalForAcct().getFirst().getAvlblBal().getQty().getQty().getUnit())
        .isEqualTo("7");
  }

  @Test
  void aRepoIsTakenOnlyFromASenderThatHasAgreedItsTypeElsewhere() throws IOException {
    String repo =
        write("repo.xml", sese023("repo", today.plusDays(2), FUNDED, null).replace("TRAD", "REPU"));

    assertThat(live.fail("instruct --ledger alder", repo)).contains("SctiesTxTp", "REPU");
    assertThat(live.fail("lookup --ledger alder repo")).contains("unknown_reference");
    live.succeed("instruct --ledger alder --ignore-elements SctiesTxTp", repo);
  }

  @Test
  void eachPartyHearsOnlyOfItsOwnShortfall() {
    FileClient seller = live.client(ALDER).files();
    FileClient buyer = live.client(BIRCH).files();
    FileReport sales =
        upload(
            seller,
            HEADER
                + (row("no-shares", "sell", 1, "empty") + "\n")
                + (row("no-cash", "sell", 1, FUNDED) + "\n")
                + (row("held", "sell", 1, FUNDED) + ",,,yes\n"));
    upload(
        buyer,
        HEADER
            + (row("no-shares", "buy", 1, FUNDED) + "," + sales.rows().get(0).ticket() + "\n")
            + (row("no-cash", "buy", 1, "empty") + "," + sales.rows().get(1).ticket() + "\n"));
    upload(seller, sese023("later", today.plusDays(2), FUNDED, null));

    assertThat(reason(seller, "no-shares")).isEqualTo("LACK");
    assertThat(reason(buyer, "no-cash")).isEqualTo("MONY");
    assertThat(reason(buyer, "no-shares")).isEqualTo("OTHR");
    assertThat(reason(seller, "no-cash")).isEqualTo("OTHR");
    assertThat(reason(seller, "held")).isEqualTo("PREA");
    assertThat(reason(seller, "later")).isEqualTo("FUTU");
    // The buyer is not told that its seller has gone, so it was never told that they match.
    live.succeed("cancel --ledger alder no-shares");
    var forsaken = advice(buyer, "no-shares");
    assertThat(forsaken.getMtchgSts().getPrtry().getPrtrySts().getId()).isEqualTo("TCKT");
    assertThat(forsaken.getTxDtls().getSttlmParams().getSctiesTxTp().getPrtry().getId())
        .isEqualTo("UNKN");
    assertThat(advice(seller, "no-cash").getMtchgSts().getPrtry().getPrtrySts().getId())
        .isEqualTo("UNKN");
    live.succeed("cancel --ledger alder held");
    var cancelled =
        MxSese02400113.parse(live.succeed("advice --ledger alder held")).getSctiesSttlmTxStsAdvc();
    assertThat(cancelled.getPrcgSts().getCanc().getRsn().getFirst().getCd().getCd().value())
        .isEqualTo("CANI");
  }

  @Test
  void aDeskCannotTellAnothersAliasFromOneThatIsMadeUp() throws IOException {
    String token = Tokens.draw();
    live.client(BIRCH)
        .credentials()
        .issue("desk", null, CredentialRole.TRADER, "block", token)
        .join();
    ClientProfile whole = live.network().folder().readProfile(BIRCH);
    String file =
        HEADER
            + (row("own", "sell", 1, Aliases.of("block/a")) + "\n")
            + (row("other", "sell", 1, Aliases.of(LONG_PATH)) + "\n")
            + (row("none", "sell", 1, Aliases.of("made/up")) + "\n");
    try (Connector connector = new Connector(1)) {
      FileClient desk =
          connector
              .client(new ClientProfile(whole.ledger(), whole.addresses(), whole.caFile(), token))
              .files();
      for (String dryRun : List.of("true", "false")) {
        List<FileReport.Line> rows = upload(desk, file, Map.of("dry_run", dryRun)).rows();
        assertThat(rows.get(0).created()).isTrue();
        assertThat(rows.get(1).error()).isNotNull().isEqualTo(rows.get(2).error());
      }
      assertThat(desk.holdings(Map.of()).join().text()).doesNotContain(FUNDED);
      assertThatThrownBy(() -> desk.holdings(Map.of("account", FUNDED)).join())
          .hasMessageContaining("forbidden");
    }
  }

  @Test
  void aMalformedFileChangesNothingAndALongOneIsAnsweredRowByRow() throws IOException {
    String rows =
        IntStream.range(0, 12_000)
            .mapToObj(i -> row("a-reference-that-is-long-enough-" + i, "sell", 1, "empty"))
            .collect(Collectors.joining("\n", HEADER, "\n"));
    assertThat(
            live.fail(
                "instruct --ledger alder", write("bad.csv", rows + "x,swap,,,1,USD,soon,,,,")))
        .contains("row 12002, side", "row 12002, deadline");

    FileReport report = upload(live.client(ALDER).files(), rows);
    assertThat(report.rows()).hasSize(12_000).allMatch(FileReport.Line::created);
    assertThat(upload(live.client(ALDER).files(), rows).rows())
        .noneMatch(FileReport.Line::created)
        .extracting(FileReport.Line::ticket)
        .isEqualTo(report.rows().stream().map(FileReport.Line::ticket).toList());
    String advices =
        live.client(ALDER)
            .files()
            .upload(rows.getBytes(UTF_8), Map.of("format", "sese024"))
            .join()
            .text();
    assertThat(advices.lines().filter(line -> line.contains("TICKET/"))).hasSize(12_000);
    FileReport changed = upload(live.client(ALDER).files(), rows.replaceFirst(",1,", ",2,"));
    assertThat(changed.refused()).isEqualTo(1);
    assertThat(changed.rows().getFirst().error().code()).isEqualTo(ErrorCode.REFERENCE_CONFLICT);
  }

  @Test
  void aFileIsCarriedOutOnceThoughTheLeaderChangesUnderIt() throws Exception {
    String rows =
        IntStream.range(0, 20_000)
            .mapToObj(i -> row("moving-" + i, "sell", 1, "empty"))
            .collect(Collectors.joining("\n", HEADER, "\n"));
    var first = CompletableFuture.supplyAsync(() -> upload(live.client(BIRCH).files(), rows));
    LiveNetwork.await(
        "the first row is in",
        () -> live.client(BIRCH).lookUp("moving-0").handle((state, _) -> state != null).join());
    live.succeed("hand-over --ledger birch");
    List<String> tickets = first.join().rows().stream().map(FileReport.Line::ticket).toList();
    assertThat(tickets).hasSize(20_000).doesNotContainNull();
    assertThat(upload(live.client(BIRCH).files(), rows).rows())
        .noneMatch(FileReport.Line::created)
        .extracting(FileReport.Line::ticket)
        .isEqualTo(tickets);
  }

  private static String reason(FileClient files, String reference) {
    return advice(files, reference)
        .getSttlmSts()
        .getPdg()
        .getRsn()
        .getFirst()
        .getCd()
        .getCd()
        .value();
  }

  private static SecuritiesSettlementTransactionStatusAdviceV13 advice(
      FileClient files, String reference) {
    return MxSese02400113.parse(files.advice(reference).join().text()).getSctiesSttlmTxStsAdvc();
  }

  private static FileReport upload(FileClient files, String text) {
    return upload(files, text, Map.of());
  }

  private static FileReport upload(FileClient files, String text, Map<String, String> options) {
    return Json.MAPPER.readValue(
        files.upload(text.getBytes(UTF_8), options).join().bytes(), FileReport.class);
  }

  private static void awaitSettled(String purchase) throws InterruptedException {
    LiveNetwork.await(
        purchase + " settles",
        () -> live.client(BIRCH).lookUp(purchase).join().status() == InstructionStatus.SETTLED);
  }

  private static String row(String reference, String side, int shares, String account) {
    return String.join(
        ",", reference, side, SHARES.code(), "" + shares, shares + ".00", "USD", deadline, account);
  }

  /** A purchase if it has the seller's {@code TICKET/} line, and otherwise a sale. */
  private static String sese023(String reference, LocalDate day, String account, String ticket) {
    return """
    <Envelope><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"/>
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.12"><SctiesSttlmTxInstr>
      <TxId>%s</TxId>
      <SttlmTpAndAddtlParams><SctiesMvmntTp>%s</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
      <TradDtls><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt>%s</TradDtls>
      <FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
      <QtyAndAcctDtls>
        <SttlmQty><Qty><Unit>7</Unit></Qty></SttlmQty>
        <SfkpgAcct><Id>%s</Id></SfkpgAcct><CshAcct><Prtry>%s</Prtry></CshAcct>
      </QtyAndAcctDtls>
      <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
      <SttlmAmt><Amt Ccy="USD">70.5</Amt></SttlmAmt>
    </SctiesSttlmTxInstr></Document></Envelope>
    """
        .formatted(
            reference,
            ticket == null ? "DELI" : "RECE",
            day,
            ticket == null
                ? ""
                : "<SttlmInstrPrcgAddtlDtls>" + ticket + "</SttlmInstrPrcgAddtlDtls>",
            SHARES.code(),
            account,
            FUNDED);
  }

  private static String write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text).toString();
  }
}
