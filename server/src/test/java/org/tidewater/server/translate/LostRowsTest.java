package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Parts;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.files.instruct.LostRows;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.protocol.value.Asset;

/** The file of what was lost instructs the same terms, under new references. */
class LostRowsTest {
  private static final Asset SHARES = Asset.of("US0378331005");
  private static final Asset CASH = Asset.of("USD");
  private static final Instant DEADLINE = Instant.parse("2030-01-31T12:00:00Z");
  private static final Map<String, Long> TWO_FUNDS = new TreeMap<>(Map.of("f/a", 1L, "f/b", 2L));
  private static final FileRules RULES = new FileRules(InstrumentList.NONE);

  @Test
  void everyKindOfInstructionComesBackWithItsTerms() throws IOException {
    List<InstructionRequest> lost =
        List.of(
            sale("by ticket").hold(true).build().with(InstructionField.PRIORITY, 7),
            sale("by name").byName("birch").commonId("NA").build(),
            sale("named only").build().with(InstructionField.COUNTERPARTY, "birch"),
            sale("inside").internal(0).build(),
            InstructionRequest.receive("payment", DEADLINE).leg(CASH, 1_234_567, "f/a").build(),
            block("one payer").leg(CASH, 100_00, "f/cash").build(),
            block("two payers").block(CASH, new TreeMap<>(Map.of("f/x", 5L, "f/y", 7L))).build(),
            InstructionRequest.receive("free", DEADLINE).block(SHARES, TWO_FUNDS).build());

    assertThat(throughAFile(lost))
        .isEqualTo(
            lost.stream()
                .map(old -> old.with(InstructionField.REFERENCE, old.reference() + "-anew"))
                .map(RULES::plainest)
                .toList());
  }

  @Test
  void aReferenceIsNoFormula() throws IOException {
    List<InstructionRequest> lost =
        List.of(sale("=1+1").build(), sale("'=1+1").byName("birch").build(), block("-7").build());

    assertThat(fileOf(lost).toString(UTF_8).lines().skip(1)).allMatch(row -> row.startsWith("'"));
    assertThat(throughAFile(lost))
        .extracting(InstructionRequest::reference)
        .containsExactly("=1+1-anew", "'=1+1-anew", "-7-anew");
  }

  @Test
  void anAmendedInstructionStartsAfresh() throws IOException {
    InstructionRequest first = sale("a").byName("birch").build();

    assertThat(throughAFile(List.of(first.amended()))).isEqualTo(throughAFile(List.of(first)));
  }

  @Test
  void theLongestReferencesStayApart() throws IOException {
    String stem = "r".repeat(127);

    assertThat(throughAFile(List.of(sale(stem + "1").build(), sale(stem + "2").build())))
        .extracting(InstructionRequest::reference)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aRestThatRoundsToNothingButInterestDoesNotStopTheFile() throws IOException {
    InstructionRequest whole =
        sale("bond").byName("birch").build().with(InstructionField.ACCRUED_INTEREST, "30.00");
    Parts parts = new Parts("999", "999", "2499.99", "1", "0.01", "0.01", null, List.of());

    assertThat(throughAFile(List.of(parts.remainderOf(whole))))
        .extracting(InstructionRequest::amount)
        .containsExactly("0.01");
  }

  /** The parts show that the seller's amount was 3,333.32 or 3,333.33. */
  @ParameterizedTest
  @CsvSource({"3332.00, 1909.38", "3333.33, 1909.39", "3335.00, 1909.39", "1400.00, 1909.38"})
  void aRestWhoseAmountWasLostIsPricedByItsParts(String own, String rest) throws IOException {
    InstructionRequest whole =
        sale("lost").byName("birch").build().with(InstructionField.AMOUNT, own);
    Parts parts = new Parts("11", "44", "1423.94", "59", null, null, null, List.of());

    assertThat(parts.remainderOf(whole).amount()).isNull();
    assertThat(throughAFile(List.of(parts.anew(whole))))
        .map(row -> row.quantity() + " for " + row.amount())
        .containsExactly("59 for " + rest);
  }

  @Test
  void aBlockThatRowsCannotSayStopsTheFile() {
    Map<String, Long> three = new TreeMap<>(Map.of("f/x", 5L, "f/y", 7L, "f/z", 9L));

    assertThatThrownBy(() -> throughAFile(List.of(block("b").block(CASH, three).build())))
        .isInstanceOf(FileException.class)
        .hasMessageContaining("account");
  }

  private static InstructionRequest.Builder sale(String reference) {
    return InstructionRequest.deliver(reference, DEADLINE)
        .leg(SHARES, 1_000, "f/a")
        .leg(CASH, 2_500_00, "f/b");
  }

  private static InstructionRequest.Builder block(String reference) {
    return InstructionRequest.deliver(reference, DEADLINE).block(SHARES, TWO_FUNDS);
  }

  private static ByteArrayOutputStream fileOf(List<InstructionRequest> lost) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    LostRows.write(lost.stream().map(terms -> new LostRows.Lost(terms, "a note")).toList(), file);
    return file;
  }

  private static List<InstructionRequest> throughAFile(List<InstructionRequest> lost)
      throws IOException {
    return InstructionFile.read(
            "lost.csv",
            fileOf(lost).toByteArray(),
            new Conventions(null, null, ZoneOffset.UTC, List.of(), List.of(), false),
            new Declared(Map.of(), null, false),
            RULES,
            InstructionFile.MAX_ROWS)
        .stream()
        .map(InstructionRow::instruction)
        .toList();
  }
}
