package org.tidewater.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.client.InstructionFieldsTest.fromOptions;
import static org.tidewater.cli.client.InstructionFieldsTest.given;
import static org.tidewater.cli.client.InstructionFieldsTest.read;
import static org.tidewater.cli.client.InstructionFieldsTest.row;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.Worksheets;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Orders;

/** Drawn requests, sound or not, give one order by every way in, or are refused by all. */
class OneOrderTest {
  @Test
  void jsonOptionsCsvAndSese023AgreeAndAWorksheetChangesNothing() throws IOException {
    SplittableRandom random = new SplittableRandom(49);
    int refused = 0;
    int byName = 0;
    for (int drawn = 0; drawn < 600; drawn++) {
      InstructionRequest request = draw(random);
      Optional<Order.Settle> meant = order(() -> fromJson(request));
      assertThat(order(() -> fromOptions(request))).as("options of %s", request).isEqualTo(meant);
      assertThat(order(() -> read(csv(request)))).as(csv(request)).isEqualTo(meant);
      assertThat(order(() -> read(sese023(request)))).as(sese023(request)).isEqualTo(meant);

      if (meant.isEmpty()) {
        refused++;
      } else if (meant.get().byName() != null) {
        byName++;
        InstructionRequest next =
            InstructionViews.request(request.reference(), meant.get()).amended();
        assertThat(read(worksheet(request.reference(), meant.get()))).isEqualTo(next);
      }
    }
    assertThat(List.of(refused, byName)).allMatch(count -> count > 50);
  }

  private static InstructionRequest draw(SplittableRandom random) {
    boolean isFree = random.nextInt(4) == 0;
    InstructionRequest request =
        InstructionRequest.of(field ->
            switch (field) {
              case REFERENCE -> any(random, "T-1", "+44", "'+44", "007");
              case SIDE ->
                  any(random, InstructionRequest.Side.DELIVER, InstructionRequest.Side.RECEIVE);
              case ISIN -> "US0378331005";
              case QUANTITY -> any(random, "1", "100", "2500", "1000000", "7", "10.5");
              case AMOUNT -> isFree ? null : any(random, "2500.00", "0.01", "99.5", "12", "1.2345");
              case CURRENCY -> isFree ? null : "USD";
              case SECURITIES_ACCOUNT -> "fund/a";
              case CASH_ACCOUNT -> isFree ? null : any(random, null, "fund/cash");
              case PRIORITY -> any(random, null, 1, 3);
              case SETTLEMENT_DATE ->
                  any(
                      random,
                      "2031-03-18",
                      "2031-03-18T09:00:00+09:00",
                      "2031-03-18T00:00:00Z",
                      "2031-03-18T21:00:00-05:00");
              case HOLD, BY_NAME -> any(random, null, true);
              case PARTY -> any(random, null, "ALDRGB2L");
              case COUNTERPARTY -> any(random, null, "BRCHGB2L", "birch", "VANGUARD");
              case ALLEGEMENT -> any(random, null, null, "12");
              case AMENDMENT -> any(random, null, null, 2);
              default -> null;
            });
    // In a file these two only describe a trade, unless it goes by name anyway.
    return !request.goesByName()
        ? request
        : request
            .with(InstructionField.COMMON_ID, any(random, null, "X-1", "-77"))
            .with(InstructionField.TRADE_DATE, any(random, null, "2031-03-17"));
  }

  private static Object any(SplittableRandom random, Object... values) {
    return values[random.nextInt(values.length)];
  }

  private static Optional<Order.Settle> order(Supplier<InstructionRequest> reading) {
    try {
      return Optional.of(
              Orders.settle(reading.get(), new LedgerName("alder"), Rulebook.UNPUBLISHED))
          // The ledger refuses any fraction of an ISIN that is not listed.
          .filter(order -> order.securities().asset().decimals() == 0);
    } catch (ApiException | FileException _) {
      return Optional.empty();
    }
  }

  private static InstructionRequest fromJson(InstructionRequest request) {
    return Json.STRICT.readValue(Json.MAPPER.writeValueAsString(request), InstructionRequest.class);
  }

  private static String csv(InstructionRequest request) {
    return given(request).stream().map(InstructionField::title).collect(joining(","))
        + (request.amount() == null ? ",amount,currency\n" : "\n")
        + row(request)
        + "\n";
  }

  private static String sese023(InstructionRequest terms) {
    boolean delivers = terms.side() == InstructionRequest.Side.DELIVER;
    String marks =
        (terms.byName() == null ? "" : "MATCH/NAME")
            + (terms.amendment() == null ? "" : " AMENDMENT/" + terms.amendment())
            + (terms.allegement() == null ? "" : " ALLEGEMENT/" + terms.allegement());
    return xml(
        "SctiesSttlmTxInstr",
        xml("TxId", terms.reference())
            + xml(
                "SttlmTpAndAddtlParams",
                xml("SctiesMvmntTp", delivers ? "DELI" : "RECE")
                    + xml("Pmt", terms.amount() == null ? "FREE" : "APMT")
                    + xml("CmonId", terms.commonId()))
            + xml(
                "TradDtls",
                xml("TradDt/Dt/Dt", terms.tradeDate())
                    + xml(
                        terms.settlementDate().contains("T") ? "SttlmDt/Dt/DtTm" : "SttlmDt/Dt/Dt",
                        terms.settlementDate())
                    + xml("SttlmInstrPrcgAddtlDtls", marks))
            + xml("FinInstrmId/ISIN", terms.isin())
            + xml(
                "QtyAndAcctDtls",
                xml("SttlmQty/Qty/Unit", terms.quantity())
                    + xml("SfkpgAcct/Id", terms.securitiesAccount())
                    + xml("CshAcct/Prtry", terms.cashAccount()))
            + xml(
                "SttlmParams",
                xml("HldInd/Ind", terms.hold())
                    + xml(
                        "Prty/Nmrc",
                        terms.priority() == null ? null : "000" + (4 - terms.priority()))
                    + xml("SctiesTxTp/Cd", "TRAD"))
            + xml(
                "DlvrgSttlmPties/Pty1/Id/NmAndAdr/Nm",
                delivers ? terms.party() : terms.counterparty())
            + xml(
                "RcvgSttlmPties/Pty1/Id/NmAndAdr/Nm",
                delivers ? terms.counterparty() : terms.party())
            + xml(
                "SttlmAmt",
                terms.amount() == null ? null : "<Amt Ccy='USD'>" + terms.amount() + "</Amt>"));
  }

  private static String xml(String path, Object content) {
    return content == null
        ? ""
        : List.of(path.split("/", -1)).reversed().stream()
            .reduce(
                content.toString(), (inner, name) -> "<" + name + ">" + inner + "</" + name + ">");
  }

  private static String worksheet(String reference, Order.Settle order) throws IOException {
    Standing standing =
        new Standing(
            order.held() ? Standing.Cause.HOLD : Standing.Cause.OTHER_SIDE,
            order.held(),
            Revision.FIRST,
            order.priority(),
            Revision.FIRST,
            null,
            0);
    Instruction open =
        new Instruction(
            new Reference(reference),
            order,
            null,
            Status.PENDING,
            false,
            0,
            0,
            0,
            new Milestones(1, 1, 0, 0, 0, 0, 0),
            standing);
    ByteArrayOutputStream sheet = new ByteArrayOutputStream();
    Worksheets.writeUnmatched(
        List.of(InstructionViews.state(new ClientId("desk"), open, 1)), sheet);
    return sheet.toString(UTF_8);
  }
}
