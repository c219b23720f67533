package org.tidewater.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.api.json.InstructionField.Form.ALLOCATIONS;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.Json;
import org.tidewater.api.rows.InstructionRows;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.server.console.ConsoleFile;
import org.tidewater.server.translate.FileRules;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Orders;
import picocli.CommandLine;

/** Every field goes by every way into a ledger, and comes back. A new one needs a value here. */
class InstructionFieldsTest {
  private static final Asset SHARES = Asset.of("US0378331005");
  private static final Asset CASH = Asset.of("USD");
  private static final HashLock HASH = new HashLock(1, 2, 3, 4);
  private static final Instant DEADLINE = Instant.parse("2031-03-18T17:00:00Z");

  private static final InstructionRequest PLAIN =
      purchase().leg(SHARES, 30, "fund/a").leg(CASH, 300_00, "fund/cash").build();

  private static final InstructionRequest BLOCK =
      purchase()
          .block(SHARES, new TreeMap<>(Map.of("fund/a", 10L, "fund/b", 20L)))
          .block(CASH, new TreeMap<>(Map.of("cash/a", 100_00L, "cash/b", 200_00L)))
          .build();

  private static final InstructionRequest DIVISIBLE =
      PLAIN.with(InstructionField.WHOLE, null).with(InstructionField.LEAST_PART, "3");

  static final List<InstructionRequest> REQUESTS = List.of(PLAIN, BLOCK, DIVISIBLE);

  private static InstructionRequest.Builder purchase() {
    Ticket ticket =
        new Ticket(
            HASH,
            true,
            new Leg(SHARES, new Amount(30)),
            new Leg(CASH, new Amount(300_00)),
            new Deadline(DEADLINE.toEpochMilli()));
    return InstructionRequest.receive("buy-1", DEADLINE)
        .ticket(ticket.text())
        .priority(7)
        .internal(2)
        .settlementDate("2031-03-18")
        .hold(true)
        .party("Birch Asset")
        .byName("ALDRGB2L")
        .commonId("EXEC-1")
        .tradeDate("2031-03-17")
        .allegement("12")
        .amendment(3)
        .reallocation(2)
        .whole(true)
        .accruedInterest(CASH, 12_34);
  }

  @Test
  void theDescriptionHasEveryFieldAndTheseRequestsUseThemAll() {
    assertThat(
            Stream.of(InstructionRequest.class.getRecordComponents())
                .map(RecordComponent::getName)
                .map(InstructionFieldsTest::letters))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(InstructionField.values()).map(field -> letters(field.title())).toList());
    assertThat(InstructionField.values())
        .allMatch(field -> REQUESTS.stream().anyMatch(one -> field.of(one) != null));
  }

  @ParameterizedTest
  @FieldSource("REQUESTS")
  void throughJson(InstructionRequest request) {
    String json = Json.MAPPER.writeValueAsString(request);
    assertThat(Json.STRICT.readValue(json, InstructionRequest.class)).isEqualTo(request);
    for (InstructionField field : given(request)) {
      assertThat(json)
          .contains(
              "\"%s\":%s"
                  .formatted(field.title(), Json.MAPPER.writeValueAsString(field.of(request))));
    }
  }

  @ParameterizedTest
  @FieldSource("REQUESTS")
  void throughTheLogAndTheStore(InstructionRequest request) {
    ByteWriter log = new ByteWriter();
    OrderCodec.write(Orders.settle(request), log);
    Order logged = OrderCodec.read(new ByteReader(log.toArray()));
    byte[] stored = StoredOrder.encode(new Reference(request.reference()), logged, log);

    assertThat(
            InstructionViews.request(
                request.reference(), StoredOrder.order(stored, HASH, Abridgement.NONE)))
        .isEqualTo(request);
  }

  /** Alone, an option cannot ride on a flag that another has set. */
  @Test
  void eachOptionalFieldSurvivesTheLogAlone() {
    InstructionRequest bare =
        InstructionRequest.receive("buy-1", DEADLINE)
            .leg(SHARES, 30, "fund/a")
            .leg(CASH, 300_00, "fund/cash")
            .build();
    InstructionRequest named =
        bare.with(InstructionField.BY_NAME, true).with(InstructionField.COUNTERPARTY, "alder");
    given(PLAIN).stream()
        .map(field ->
            (field.compareTo(InstructionField.BY_NAME) < 0 ? bare : named)
                .with(field, field.of(PLAIN)))
        .forEach(request ->
            throughTheLogAndTheStore(request.with(InstructionField.TICKET, PLAIN.ticket())));
  }

  @Test
  void throughRows() {
    assertThat(InstructionRows.read(ByteBuffer.wrap(InstructionRows.write(List.of(PLAIN)))))
        .containsExactly(PLAIN);
    assertThat(InstructionRows.read(ByteBuffer.wrap(InstructionRows.write(List.of(DIVISIBLE)))))
        .containsExactly(DIVISIBLE);
    assertThat(InstructionRows.write(REQUESTS)).as("a block goes as JSON").isNull();
  }

  @Test
  void throughCsv() {
    String header = given(PLAIN).stream().map(InstructionField::title).collect(joining(","));
    assertThat(read(header + "\n" + row(PLAIN) + "\n")).isEqualTo(PLAIN);
    assertThat(read(header.replace("whole", "least_part") + "\n" + row(DIVISIBLE) + "\n"))
        .isEqualTo(DIVISIBLE);

    StringBuilder block = new StringBuilder(header + ",block\n");
    for (int place = 0; place < 2; place++) {
      Share shares = BLOCK.securitiesAllocations().get(place);
      Share cash = BLOCK.cashAllocations().get(place);
      InstructionRequest share =
          PLAIN
              .with(InstructionField.SECURITIES_ACCOUNT, shares.account())
              .with(InstructionField.QUANTITY, shares.amount())
              .with(InstructionField.CASH_ACCOUNT, cash.account())
              .with(InstructionField.AMOUNT, cash.amount())
              .with(InstructionField.ACCRUED_INTEREST, "6.17");
      block.append(row(share)).append(",true\n");
    }
    assertThat(read(block.toString())).isEqualTo(BLOCK);
  }

  @ParameterizedTest
  @FieldSource("REQUESTS")
  void throughTheOptions(InstructionRequest request) {
    assertThat(fromOptions(request)).isEqualTo(request);
  }

  static InstructionRequest fromOptions(InstructionRequest request) {
    List<String> arguments = new ArrayList<>();
    for (InstructionField field : given(request)) {
      if (field.form() == ALLOCATIONS) {
        String option =
            field == InstructionField.CASH_ALLOCATIONS ? "--allocate-cash=" : "--allocate=";
        Stream.of(field.textOf(request).split(" ")).forEach(share -> arguments.add(option + share));
      } else {
        arguments.add("--" + field.title().replace('_', '-') + "=" + field.textOf(request));
      }
    }
    InstructCommand command = new InstructCommand();
    new CommandLine(command).parseArgs(arguments.toArray(String[]::new));

    return InstructionRequest.of(command.terms::value)
        .with(InstructionField.REFERENCE, command.reference());
  }

  /** The form spells the side as an action, and a block in its account's box. */
  @Test
  void theConsolesFormHasEveryField() throws IOException {
    for (InstructionField field : given(PLAIN)) {
      if (field != InstructionField.SIDE) {
        assertThat(console("index.html")).contains("name=\"" + field.title() + "\"");
        assertThat(
                console(field == InstructionField.REALLOCATION ? "reallocation.js" : "instruct.js"))
            .containsPattern("('|typed\\.)" + field.title() + "\\b");
      }
    }
  }

  private static String console(String name) throws IOException {
    try (InputStream in = ConsoleFile.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  static InstructionRequest read(String csv) {
    List<InstructionRow> rows =
        InstructionFile.read(
            "a.csv",
            csv.getBytes(UTF_8),
            Conventions.DEFAULT,
            Declared.NOTHING,
            new FileRules(),
            10);
    assertThat(rows).hasSize(1);
    return rows.getFirst().instruction();
  }

  static String row(InstructionRequest request) {
    return given(request).stream().map(field -> field.textOf(request)).collect(joining(","));
  }

  static List<InstructionField> given(InstructionRequest request) {
    return Stream.of(InstructionField.values()).filter(field -> field.of(request) != null).toList();
  }

  private static String letters(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }
}
