package org.tidewater.cli.client;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.FileReport.Format;
import org.tidewater.api.json.Json;
import org.tidewater.files.Total;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.DateOrder;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.FileRules;
import picocli.CommandLine.Option;

/** How {@code instruct} is to read a file, and what it is to do with it. */
final class FileOptions {
  static final List<String> NAMES =
      List.of(
          "--check",
          "--dry-run",
          "--out",
          "--instruments",
          "--decimal-mark",
          "--date-order",
          "--zone",
          "--ignore-columns",
          "--ignore-elements",
          "--count",
          "--control-total",
          "--quantity-total");

  private static final int AFTER_ONE_INSTRUCTION = 70;

  @Option(
      names = "--check",
      order = AFTER_ONE_INSTRUCTION,
      description = "Needs no network: prints FILE's instructions as JSON lines, or its errors.")
  boolean check;

  @Option(
      names = "--dry-run",
      order = AFTER_ONE_INSTRUCTION,
      description = "Asks the ledger what it would say to each row of FILE, and changes nothing.")
  boolean dryRun;

  @Option(
      names = "--out",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "ANSWER",
      description =
          "Writes each row's status, ticket or error to a .csv, .xml (sese.024) or .json file.")
  @Nullable Path out;

  @Option(
      names = "--decimal-mark",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "point|comma",
      description = "If FILE does not show which it uses.")
  private @Nullable DecimalMark decimalMark;

  @Option(
      names = "--date-order",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "dmy|mdy",
      description = "If FILE does not show which it uses.")
  private @Nullable DateOrder dateOrder;

  @Option(
      names = "--zone",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "ZONE",
      description = "Of FILE's times that state none, such as Europe/London (default: UTC).")
  private ZoneId zone = ZoneOffset.UTC;

  @Option(
      names = "--ignore-columns",
      order = AFTER_ONE_INSTRUCTION,
      split = ",",
      paramLabel = "TITLE",
      description = "Columns of FILE that have no bearing on settlement.")
  private List<String> ignored = new ArrayList<>();

  @Option(
      names = "--ignore-elements",
      order = AFTER_ONE_INSTRUCTION,
      split = ",",
      paramLabel = "NAME",
      description = "Likewise, elements in a sese.023's wrapper, or its terms agreed elsewhere.")
  private List<String> ignoredElements = new ArrayList<>();

  @Option(
      names = "--count",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "ROWS",
      description = "Refuses FILE unless it has this many rows or messages.")
  private @Nullable String count;

  @Option(
      names = "--control-total",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "DECIMAL",
      description = "Refuses FILE unless its amounts add up to this, whatever their currency.")
  private @Nullable String controlTotal;

  @Option(
      names = "--quantity-total",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "SHARES",
      description = "Likewise, its quantities.")
  private @Nullable String quantityTotal;

  @Option(
      names = "--instruments",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "CSV",
      description = "With --check: what 'instruments --out' wrote, for face amounts and fractions.")
  @Nullable Path instruments;

  /** From the option that it shares with a single instruction. */
  boolean byName;

  Conventions conventions() {
    return new Conventions(decimalMark, dateOrder, zone, ignored, ignoredElements, byName);
  }

  Map<Total, BigDecimal> totals() {
    Map<Total, BigDecimal> totals = new EnumMap<>(Total.class);
    for (Total total : Total.values()) {
      String text =
          switch (total) {
            case COUNT -> count;
            case CONTROL_TOTAL -> controlTotal;
            case QUANTITY_TOTAL -> quantityTotal;
          };
      if (text != null) {
        totals.put(total, Fields.required(total.parameter(), text, total::parse));
      }
    }
    return totals;
  }

  List<InstructionRow> read(Path file, byte[] bytes) {
    return read(
        file,
        bytes,
        instruments == null ? InstrumentList.NONE : InstrumentFile.readAsList(instruments));
  }

  List<InstructionRow> read(Path file, byte[] bytes, InstrumentList listed) {
    return InstructionFile.read(
        file.toString(),
        bytes,
        conventions(),
        new Declared(totals(), null, false),
        new FileRules(listed),
        InstructionFile.MAX_ROWS);
  }

  /** The same choices, as the API takes them. */
  Map<String, String> parameters() {
    Map<String, String> parameters = new HashMap<>();
    parameters.put("dry_run", String.valueOf(dryRun));
    parameters.put("format", Json.name(format()));
    parameters.put("zone", zone.getId());
    if (byName) {
      parameters.put("by_name", "true");
    }
    if (decimalMark != null) {
      parameters.put("decimal_mark", Json.name(decimalMark));
    }
    if (dateOrder != null) {
      parameters.put("date_order", Json.name(dateOrder));
    }
    if (!ignored.isEmpty()) {
      parameters.put("ignore_columns", String.join(",", ignored));
    }
    if (!ignoredElements.isEmpty()) {
      parameters.put("ignore_elements", String.join(",", ignoredElements));
    }
    totals().forEach((total, figure) -> parameters.put(total.parameter(), figure.toPlainString()));
    return parameters;
  }

  Format format() {
    String name = out == null ? ".json" : out.toString().toLowerCase(Locale.ROOT);
    return name.endsWith(".json")
        ? Format.JSON
        : name.endsWith(".xml") ? Format.SESE024 : Format.CSV;
  }
}
