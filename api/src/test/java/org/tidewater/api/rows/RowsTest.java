package org.tidewater.api.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;

class RowsTest {
  private static final Instant NOON = Instant.parse("2031-03-18T12:00:00.250Z");

  @Test
  void rowsThatUseDifferentFieldsKeepTheirOwn() {
    List<InstructionRequest> batch =
        List.of(
            InstructionRequest.deliver("\"Zürich\" 007", NOON).priority(3).hold(true).build(),
            InstructionRequest.receive("true", NOON).byName("alder").build());

    assertThat(InstructionRows.read(ByteBuffer.wrap(InstructionRows.write(batch))))
        .isEqualTo(batch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a\tb", "a\nb", "a\ud800"})
  void aTextThatACellWouldChangeIsNotWritten(String party) {
    InstructionRequest request = InstructionRequest.deliver("r", NOON).party(party).build();

    assertThat(InstructionRows.write(List.of(request))).isNull();
  }

  /** A bar stands for a tab, a slash for a line feed and a tilde for a carriage return. */
  @ParameterizedTest
  @CsvSource({
    "'', MALFORMED_REQUEST,",
    "reference|quantity/r|10, MALFORMED_REQUEST,",
    "reference~/r~/, MALFORMED_REQUEST,",
    "reference/Zürich/, MALFORMED_REQUEST,",
    "reference|quantity/r|1/r/, MALFORMED_REQUEST, items[1]",
    "reference/r|/, MALFORMED_REQUEST, items[0]",
    "reference|colour/, UNKNOWN_FIELD,",
    "reference|reference/, UNKNOWN_FIELD,",
    "cash_allocations/a=1/, UNKNOWN_FIELD,",
    "side/sell/, INVALID_VALUE, items[0].side",
    "hold/yes/, INVALID_VALUE, items[0].hold",
    "priority/1.5/, INVALID_VALUE, items[0].priority"
  })
  void theWrongShapeRefusesTheWholeBatch(String body, ErrorCode code, String field) {
    ApiError error = refusalOf(body.replace('|', '\t').replace('/', '\n').replace('~', '\r'));

    assertThat(error.code()).isEqualTo(code);
    assertThat(error.field()).isEqualTo(field);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+1", "٣", "３", "1٣", "01", "1 ", "1e0", "-", "4294967297"})
  void aNumberIsSpeltAsInJson(String cell) {
    for (String title : List.of("priority", "internal", "amendment")) {
      assertThatThrownBy(() -> InstructionRows.read(UTF_8.encode(title + "\n" + cell + "\n")))
          .isInstanceOfSatisfying(
              ApiException.class,
              e -> assertThat(e.error().field()).isEqualTo("items[0]." + title));
    }
  }

  @Test
  void soDoTooManyRows() {
    assertThat(refusalOf("reference\n" + "r\n".repeat(1_001)).code())
        .isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
  }

  @Test
  void receiptsAndErrorsComeBackInOrder() {
    List<ItemResult<Receipt>> results =
        List.of(
            ItemResult.of(new Receipt("é", InstructionStatus.PENDING, true, "tw2.x", null)),
            ItemResult.failed(ApiError.of(ErrorCode.INVALID_VALUE, "isin", "a\tb\n")),
            ItemResult.failed(ApiError.of(ErrorCode.OVERLOADED, null, "later")),
            ItemResult.of(
                new Receipt("b", InstructionStatus.SETTLED, false, null, 7L, Matching.MATCHED)));

    assertThat(ReceiptRows.read(ReceiptRows.write(results))).isEqualTo(results);
    assertThatThrownBy(() -> ReceiptRows.read("<html>\n".getBytes(UTF_8)))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void outcomesAreOneEventWithTheLastOnesId() {
    List<Outcome> outcomes =
        List.of(
            new Outcome(1, "a", InstructionStatus.SETTLED, NOON, Matching.MATCHED),
            new Outcome(2, "b", InstructionStatus.EXPIRED, NOON.plusSeconds(1)));
    String event = OutcomeRows.write(outcomes);

    assertThat(event)
        .startsWith("data: 1\ta\tsettled\t2031-03-18T12:00:00.250Z\tmatched\n")
        .endsWith("\nid: 2\n\n");
    assertThat(OutcomeRows.read(":\n\n" + event)).isEqualTo(outcomes);
  }

  private static ApiError refusalOf(String body) {
    return catchThrowableOfType(
            ApiException.class, () -> InstructionRows.read(ISO_8859_1.encode(body)))
        .error();
  }
}
