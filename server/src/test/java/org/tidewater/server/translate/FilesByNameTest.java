package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.files.instruct.LostRows;
import org.tidewater.files.instruct.Worksheets;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;

/** Which rows go by name. One that got a ticket from 0.3.0 must get one still. */
class FilesByNameTest {
  private static final String HEADER =
      "reference,side,isin,quantity,amount,currency,settlement_date,account,Counterparty,Trade ID,Trade Date";
  private static final String SALE =
      "a,sell,US0378331005,10,100.00,USD,2030-01-31,f/a,Birch,77,29-Jan-2030";
  private static final String MESSAGE =
      """
      <SctiesSttlmTxInstr>
        <TxId>a</TxId>
        <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>X-1</CmonId></SttlmTpAndAddtlParams>
        <TradDtls>
          <TradDt><Dt><DtTm>2030-01-29T23:30:00</DtTm></Dt></TradDt>
          <SttlmDt><Dt><Dt>2030-01-31</Dt></Dt></SttlmDt>
          <SttlmInstrPrcgAddtlDtls>NOTES</SttlmInstrPrcgAddtlDtls>
        </TradDtls>
        <FinInstrmId><ISIN>US0378331005</ISIN></FinInstrmId>
        <QtyAndAcctDtls><SttlmQty><Qty><Unit>10</Unit></Qty></SttlmQty><SfkpgAcct><Id>f/a</Id></SfkpgAcct></QtyAndAcctDtls>
        <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
        <RcvgSttlmPties><Pty1><Id><AnyBIC>BRCHGB2L</AnyBIC></Id></Pty1></RcvgSttlmPties>
        <SttlmAmt><Amt Ccy="USD">100</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt>
      </SctiesSttlmTxInstr>
      """;

  @Test
  void aSaleThatOnlyNamesItsCounterpartyGoesByTicketWhateverDescribesIt() {
    for (String file : List.of(csv(HEADER, SALE.replace("29-Jan-2030", "last week")), MESSAGE)) {
      assertThat(read(file, false))
          .containsKey("counterparty")
          .doesNotContainKeys("by_name", "common_id", "trade_date", "amendment");
    }
  }

  @Test
  void theOptionAColumnOrAPurchaseWithNoTicketSelectsIt() {
    assertThat(
            List.of(
                read(csv(HEADER, SALE), true),
                read(csv(HEADER + ",common_id", SALE + ","), false),
                read(csv(HEADER + ",By Name", SALE + ",Y"), false),
                read(csv(HEADER, SALE.replace("sell", "buy")), false)))
        .allSatisfy(row ->
            assertThat(row)
                .containsEntry("by_name", "true")
                .containsEntry("trade_date", "2030-01-29")
                .doesNotContainKey("common_id"));
    assertThat(read(csv(HEADER + ",Common Trade ID", SALE + ",X-1"), false))
        .containsEntry("by_name", "true")
        .containsEntry("common_id", "X-1");
    assertThat(read(csv(HEADER + ",by_name", SALE + ",no"), true)).doesNotContainKey("by_name");
  }

  @Test
  void aMessageByNameGivesItsIdItsTradeDateAndItsMarks() {
    assertThat(read(MESSAGE.replace("NOTES", "RUSH MATCH/NAME"), false))
        .isEqualTo(read(MESSAGE, true))
        .containsEntry("common_id", "X-1")
        .containsEntry("trade_date", "2030-01-29");
    assertThat(
            read(
                MESSAGE.replace("NOTES", "AMENDMENT/2\n ALLEGEMENT/15").replace("X-1", "NONREF"),
                true))
        .containsEntry("amendment", "2")
        .containsEntry("allegement", "15")
        .doesNotContainKey("common_id");
  }

  @Test
  void aRowThatCouldNeverMatchIsRefusedByItsField() {
    assertThatThrownBy(() -> read(csv(HEADER, SALE.replace("Birch", "N/A")), true))
        .hasMessageContaining("counterparty");
    assertThatThrownBy(() -> read(csv(HEADER, SALE.replace("29-Jan-2030", "last week")), true))
        .hasMessageContaining("trade_date");
    assertThatThrownBy(() -> read(csv(HEADER + ",common_id", SALE + ",1.23457E+11"), true))
        .hasMessageContaining("common_id");
    assertThatThrownBy(() -> read(HEADER + ",common_id\n" + SALE + ",X-1", true))
        .hasMessageContaining("cut off");
  }

  @Test
  void aDayWhosePurchasesWouldMatchAndWhoseSalesWouldNotIsRefused() {
    String day = csv(HEADER, SALE + "\n" + SALE.replace("a,sell", "b,buy"));
    assertThatThrownBy(() -> read(day, false)).hasMessageContaining("give --by-name");
    assertThat(read(day, true)).containsEntry("by_name", "true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NA", "n/a", "NONE", "null", "NONREF", "NOTPROVIDED", "--", "'NA", "=NA"})
  void aWorksheetKeepsAnIdThatAFileWouldTakeForNone(String id) throws IOException {
    InstructionRequest sale =
        InstructionRequest.deliver("a", Instant.parse("2030-01-31T17:00:00Z"))
            .leg(Asset.of("US0378331005"), 10, "f/a")
            .byName("birch")
            .commonId(id)
            .build();
    InstructionState state =
        Json.MAPPER.convertValue(
            Map.of(
                "reference",
                "a",
                "client",
                "desk",
                "status",
                "pending",
                "cancel_requested",
                false,
                "held",
                false,
                "instruction",
                sale),
            InstructionState.class);
    ByteArrayOutputStream sheet = new ByteArrayOutputStream();

    Worksheets.writeUnmatched(List.of(state), sheet);

    assertThat(read(sheet.toString(UTF_8), false)).containsEntry("common_id", id);
    sheet.reset();
    LostRows.write(List.of(new LostRows.Lost(sale, "")), sheet);
    assertThat(read(sheet.toString(UTF_8), false)).containsEntry("common_id", id);
  }

  @ParameterizedTest
  @CsvSource({
    "2030-01-29T20:41:07-05:00, 2030-01-29",
    "2030-01-30T01:41:07Z, 2030-01-29",
    "2030-01-30T10:41:07+09:00, 2030-01-29",
    "2030-01-30T05:00:00Z, 2030-01-30",
    // With no offset, or at midnight, it only spells a day.
    "2030-01-30T01:41:07, 2030-01-30",
    "2030-01-30T00:00:00Z, 2030-01-30"
  })
  void aTradesTimeCountsForItsDayInTheCalendarsZone(String time, String day) {
    BusinessCalendar open = BusinessCalendar.ALWAYS_OPEN;
    BusinessCalendar newYork =
        new BusinessCalendar(
            "America/New_York",
            List.of(new BusinessCalendar.Offset(0, -5 * 3_600)),
            open.weekdays(),
            List.of(),
            open.hours());
    FileRules rules =
        new FileRules(
            InstrumentList.NONE, newYork, _ -> false, () -> new Directory(0, 0, List.of()));
    Conventions byName = new Conventions(null, null, ZoneOffset.UTC, List.of(), List.of(), true);

    for (String file :
        List.of(
            csv(HEADER, SALE.replace("29-Jan-2030", time)),
            MESSAGE.replace("2030-01-29T23:30:00", time))) {
      assertThat(
              InstructionFile.read("day", file.getBytes(UTF_8), byName, Declared.NOTHING, rules, 1))
          .map(row -> row.instruction().tradeDate())
          .containsExactly(day);
    }
  }

  @Test
  void aWorksheetsGuardsAndAPlaceholderAreNoPartOfAnId() {
    assertThat(read(csv(HEADER + ",common_id,amendment", "'-" + SALE + ",'-77,1"), false))
        .containsEntry("reference", "-a")
        .containsEntry("common_id", "-77");
    assertThat(read(csv(HEADER + ",common_id", SALE + ",n/a"), false))
        .containsEntry("by_name", "true")
        .doesNotContainKey("common_id");
    assertThatThrownBy(() -> read(HEADER + "\n" + SALE.replace("29-Jan-2030", "2030-01-2"), true))
        .hasMessageContaining("cut off");
  }

  @Test
  void aRowThatSaysItIsNotByNameStaysSo() {
    assertThat(read(csv(HEADER + ",by_name", SALE.replace("sell", "buy") + ",false"), false))
        .containsEntry("by_name", "false");
  }

  @ParameterizedTest
  @CsvSource({
    "BARCGB22, BARCLAYS, '', true",
    "Barclays, '', BARCGB22, true",
    "Barclays Bank PLC, '', BARCGB22, true",
    "birch, OTHRGB2L, OTHRGB2L, false"
  })
  void aFirmsNameIsToldFromItsBic(String party, String name, String bic, boolean isOne) {
    Directory cards = new Directory(1, 1, List.of(entry("birch", "BARCGB22")));
    FileRules rules =
        new FileRules(InstrumentList.NONE, BusinessCalendar.ALWAYS_OPEN, _ -> false, () -> cards);
    byte[] file =
        csv(
                HEADER + ",Counterparty Name,Counterparty BIC,common_id",
                String.join(",", SALE.replace("Birch", party), name, bic, "X"))
            .getBytes(UTF_8);
    Supplier<String> counterparty =
        () ->
            InstructionFile.read("day", file, Conventions.DEFAULT, Declared.NOTHING, rules, 1)
                .getFirst()
                .instruction()
                .counterparty();

    if (isOne) {
      assertThat(counterparty.get()).isEqualTo("BARCGB22");
    } else {
      assertThatThrownBy(counterparty::get).hasMessageContaining("not one party");
    }
  }

  @Test
  void aBlocksLaterRowsTakeTheNameAndTheBicOfItsFirst() {
    Directory cards = new Directory(1, 1, List.of(entry("birch", "BRCHGB2L")));
    FileRules rules =
        new FileRules(InstrumentList.NONE, BusinessCalendar.ALWAYS_OPEN, _ -> false, () -> cards);
    String rows =
        SALE.replace("Birch", "Birch Capital Ltd")
            + ",BRCHGB2L,X,y\n"
            + SALE.replace("f/a,Birch", "f/b,")
            + ",,X,y";
    byte[] file =
        csv(
                HEADER.replace("Counterparty", "Counterparty Name")
                    + ",Counterparty BIC,common_id,block",
                rows)
            .getBytes(UTF_8);

    assertThat(InstructionFile.read("day", file, Conventions.DEFAULT, Declared.NOTHING, rules, 2))
        .map(row -> row.instruction().counterparty() + " " + row.instruction().quantity())
        .containsExactly("BRCHGB2L 20");
  }

  @Test
  void aSellersMarkSelectsIt() {
    assertThat(read(MESSAGE.replace("NOTES", "ALLEGEMENT/15"), false))
        .containsEntry("allegement", "15")
        .containsEntry("common_id", "X-1");
    assertThat(read(MESSAGE.replace("NOTES", "AMENDMENT/2"), false))
        .containsEntry("amendment", "2");
  }

  @Test
  void onlyABlocksFirstRowNeedNameTheCounterparty() {
    String rows = SALE + ",y,\n" + SALE.replace("f/a,Birch", "f/b,") + ",y,";
    assertThat(
            List.of(
                read(csv(HEADER + ",block,notes", rows), true),
                read(csv(HEADER + ",block,common_id", rows), false),
                read(csv(HEADER + ",block,notes", rows.replace("sell", "buy")), false)))
        .allSatisfy(row ->
            assertThat(row).containsEntry("by_name", "true").containsEntry("quantity", "20"));
  }

  @ParameterizedTest
  @CsvSource({
    "birch, CEDRGB2L, true",
    "birch, OTHRGB2L, true",
    "birch, brchgb2lxxx, false",
    "birch, BRCHGB2L123, false",
    "Birch Asset Management, BRCHGB2L, false",
    "birch, N/A, false",
    "oak, OAKKGB2L, false"
  })
  void twoNamesForTheCounterpartyAreComparedByTheCards(String name, String bic, boolean differ) {
    Directory cards =
        new Directory(1, 1, List.of(entry("birch", "BRCHGB2L"), entry("cedar", "CEDRGB2L")));
    FileRules rules =
        new FileRules(InstrumentList.NONE, BusinessCalendar.ALWAYS_OPEN, _ -> false, () -> cards);
    byte[] file =
        csv(HEADER + ",Counterparty BIC", SALE.replace("Birch", name) + "," + bic).getBytes(UTF_8);

    Throwable refusal =
        catchThrowable(() ->
            InstructionFile.read("day", file, Conventions.DEFAULT, Declared.NOTHING, rules, 1));
    if (differ) {
      assertThat(refusal).hasMessageContainingAll("counterparty", name, bic);
    } else {
      assertThat(refusal).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "birch, CEDRGB2L, true",
    "birch, OTHRGB2L, true",
    "birch, BRCHGB2L123, false",
    "oak, OAKKGB2L, false",
    "oak, OAKKGB2LTRS, false",
    "OAKKGB2LSEC, OAKKGB2LXXX, false",
    "oak, BRCHGB2L, true",
    "Birch Asset Management, CEDRGB2L, false"
  })
  void soIsTheBicOfWhoeverPaysBesideAMessagesName(String name, String bic, boolean differ) {
    Directory cards =
        new Directory(
            1,
            1,
            List.of(
                entry("birch", "BRCHGB2L"),
                entry("cedar", "CEDRGB2L"),
                entry("oak", "OAKKGB2LSEC"),
                entry("oak-group", "OAKKGB2L")));
    FileRules rules =
        new FileRules(InstrumentList.NONE, BusinessCalendar.ALWAYS_OPEN, _ -> false, () -> cards);
    byte[] file =
        MESSAGE
            .replace("NOTES", "MATCH/NAME")
            .replace("<AnyBIC>BRCHGB2L</AnyBIC>", "<NmAndAdr><Nm>" + name + "</Nm></NmAndAdr>")
            .replace(
                "<SttlmAmt>",
                "<CshPties><Dbtr><Id><BICFI>" + bic + "</BICFI></Id></Dbtr></CshPties><SttlmAmt>")
            .getBytes(UTF_8);
    Supplier<List<InstructionRow>> rows =
        () -> InstructionFile.read("day", file, Conventions.DEFAULT, Declared.NOTHING, rules, 1);

    if (differ) {
      assertThatThrownBy(rows::get).hasMessageContainingAll("not one party", name, bic);
    } else {
      assertThat(rows.get().getFirst().instruction().counterparty()).isEqualTo(name);
    }
  }

  private static Directory.Entry entry(String ledger, String bic) {
    Card card = new Card(new PartyName(ledger), List.of(new PartyName(bic)), 1, null);
    return new Directory.Entry(card.name(), List.of(card), Directory.State.IDLE, 0);
  }

  private static String csv(String header, String row) {
    return header + "\n" + row + "\n";
  }

  private static Map<String, String> read(String text, boolean byName) {
    return InstructionFile.read(
            "day",
            text.getBytes(UTF_8),
            new Conventions(null, null, ZoneOffset.UTC, List.of(), List.of(), byName),
            Declared.NOTHING,
            new FileRules(),
            10)
        .getFirst()
        .columns();
  }
}
