package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.rulebook.InstrumentList;

/** Random instructions, spelt as in each locale and then damaged, are read as meant or refused. */
class RandomCsvTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2_000);
  private static final List<String> TERMS =
      List.of(
          "reference,side,isin,currency,deadline,securities_account,quantity,amount".split(","));
  private static final List<String> OPTIONAL = List.of("settlement_date", "hold", "priority");
  private static final List<String> DESCRIPTIVE =
      List.of("Notes", "Trade Date", "Trade ID", "Price", "Fund Name");

  private record Spelling(String separator, String mark, String gap, String date) {}

  private static final List<Spelling> LOCALES =
      List.of(
          new Spelling(",", ".", "", "yyyy-MM-dd"),
          new Spelling(",", ".", ",", "M/d/yyyy"),
          new Spelling(",", ".", ",", "dd-MMM-yy"),
          new Spelling(",", ".", ",", "yy-MMM-dd"),
          new Spelling(",", ",", "", "dd/MM/yyyy"),
          new Spelling(";", ",", ".", "dd.MM.yyyy"),
          new Spelling(";", ",", "\u202f", "dd/MM/yyyy"),
          new Spelling(";", ",", " ", "yy-MM-dd"),
          new Spelling(";", ".", "'", "dd.MM.yy"),
          new Spelling("\t", ",", "’", "d MMMM yyyy"),
          new Spelling("|", ".", " ", "yyyy/MM/dd"));

  @Test
  void aWholeFileIsReadAsMeantAndIsSeldomRefused() {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed);
      String text = sheet.text(true);
      if (read(text) == null) {
        refused++;
      } else {
        assertThat(read(text)).as("seed %d:%n%s", seed, text).isEqualTo(sheet.meant());
      }
    }
    // Those are the files that never show their order of day and month, or their decimal mark.
    assertThat(refused).isLessThan(SEEDS / 4);
  }

  @Test
  void aFileWithPlainValuesInQuotesIsNeverRefused() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed);
      assertThat(read(sheet.plain(true))).as("seed %d", seed).isNotNull().isEqualTo(sheet.meant());
    }
  }

  @Test
  void aFileThatHasLostItsQuotesIsReadAsMeantOrRefused() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed);
      String text = sheet.text(false);
      if (read(text) != null) {
        assertThat(read(text)).as("seed %d:%n%s", seed, text).isEqualTo(sheet.meant());
      }
    }
  }

  @Test
  void aFileThatIsCutOffGivesItsWholeRowsOrIsRefused() {
    for (int seed = 0; seed < SEEDS / 20; seed++) {
      Sheet sheet = new Sheet(seed);
      String text = sheet.text(true);
      List<InstructionRow> meant = sheet.meant();
      for (int length = text.indexOf('\n'); length < text.length(); length++) {
        String cut = text.substring(0, length);
        List<InstructionRow> rows = sheet.endsInAMatchedTerm(cut) ? null : read(cut);
        if (rows != null) {
          assertThat(rows).as("seed %d:%n%s", seed, cut).isEqualTo(meant.subList(0, rows.size()));
        }
      }
    }
  }

  private static @Nullable List<InstructionRow> read(String text) {
    try {
      return InstructionFile.read(
          "f",
          text.getBytes(UTF_8),
          Conventions.DEFAULT,
          Declared.NOTHING,
          new FileRules(InstrumentList.NONE, _ -> true),
          9);
    } catch (FileException _) {
      return null;
    }
  }

  /** A few sales, and the habits of whoever writes them down. */
  private static final class Sheet {
    private final Random random;
    private final Spelling locale;
    private final List<String> titles = new ArrayList<>(TERMS);
    private final List<Map<String, Object>> sales = new ArrayList<>();
    private final boolean leavesCellsOut;
    private final int leastDecimals;
    private final int shareDecimals;

    Sheet(int seed) {
      random = new Random(new Random(seed).nextLong());
      locale = LOCALES.get(random.nextInt(LOCALES.size()));
      leavesCellsOut = random.nextBoolean();
      // With commas between cells, a lone "1,500" is thousands by the reader's stated rule.
      int kinds = locale.separator.equals(locale.mark) ? 2 : 3;
      leastDecimals = List.of(0, 2, 3).get(random.nextInt(kinds));
      shareDecimals = random.nextInt(4) == 0 ? leastDecimals : 0;
      List<String> others = new ArrayList<>();
      Stream.concat(OPTIONAL.stream(), DESCRIPTIVE.stream())
          .filter(_ -> random.nextInt(3) == 0)
          .forEach(others::add);
      Collections.shuffle(others, random);
      titles.addAll(others);
      if (random.nextInt(3) == 0) {
        Collections.shuffle(titles, random);
      }
      IntStream.rangeClosed(0, random.nextInt(4)).forEach(row -> sales.add(sale(row)));
    }

    private Map<String, Object> sale(int row) {
      LocalDate day = LocalDate.of(2027, 1, 1).plusDays(random.nextInt(1_500));
      BigDecimal quantity = magnitude();
      BigDecimal amount =
          magnitude().add(BigDecimal.valueOf(random.nextBoolean() ? 0 : random.nextInt(100), 2));
      Map<String, Object> sale = new HashMap<>();
      sale.putAll(Map.of("reference", "T-" + row, "side", "sell", "isin", "US0378331005"));
      sale.putAll(Map.of("currency", "USD", "deadline", day + "T17:00:00Z"));
      sale.putAll(Map.of("securities_account", "fund", "quantity", quantity, "amount", amount));
      Map<String, Object> others =
          Map.of(
              "settlement_date",
              day,
              "hold",
              "yes",
              "priority",
              String.valueOf(random.nextInt(10)),
              "Notes",
              "rush",
              "Trade Date",
              day.minusDays(2),
              "Trade ID",
              String.valueOf(random.nextInt(10_000, 100_000)),
              "Price",
              amount.divide(quantity, 2, RoundingMode.HALF_UP),
              "Fund Name",
              "Growth");
      titles.stream()
          .filter(title -> others.containsKey(title) && random.nextBoolean())
          .forEach(title -> sale.put(title, others.get(title)));
      return sale;
    }

    private BigDecimal magnitude() {
      long digits = random.nextInt(1, 1_000);
      return BigDecimal.valueOf(digits * List.of(1, 1, 10, 1_000, 1_001).get(random.nextInt(5)));
    }

    List<InstructionRow> meant() {
      return InstructionFile.read(
          "f",
          plain(false).getBytes(UTF_8),
          Conventions.DEFAULT,
          Declared.NOTHING,
          new FileRules(InstrumentList.NONE, _ -> true),
          9);
    }

    /** As the API spells each value: in quotes between commas, or bare between bars. */
    String plain(boolean commas) {
      String quote = commas ? "\"" : "";
      String separator = commas ? "," : "|";
      return sales.stream()
          .map(sale ->
              titles.stream()
                  .map(title -> quote + sale.getOrDefault(title, "") + quote)
                  .collect(joining(separator)))
          .collect(joining("\n", String.join(separator, titles) + "\n", "\n"));
    }

    String text(boolean quotes) {
      StringBuilder text = new StringBuilder(String.join(locale.separator, titles)).append('\n');
      for (Map<String, Object> sale : sales) {
        List<String> cells = new ArrayList<>();
        for (String title : titles) {
          String cell = spell(title, sale.getOrDefault(title, ""));
          cells.add(quotes && cell.contains(locale.separator) ? '"' + cell + '"' : cell);
        }
        while (leavesCellsOut && cells.getLast().isEmpty()) {
          cells.removeLast();
        }
        text.append(String.join(locale.separator, cells)).append('\n');
      }
      return text.toString();
    }

    /** A cut there leaves a tenth of the number or less, which cannot match the other side's. */
    boolean endsInAMatchedTerm(String cut) {
      String row = cut.substring(cut.lastIndexOf('\n') + 1).replaceAll("\"[^\"]*\"?", "");
      boolean inFirstGroup = !locale.gap.isEmpty() && row.startsWith(locale.gap, row.length() - 3);
      return (titles.getLast().equals("quantity")
              || (titles.getLast().equals("amount") && inFirstGroup))
          && row.chars().filter(c -> c == locale.separator.charAt(0)).count() == titles.size() - 1;
    }

    private String spell(String title, Object value) {
      return switch (value) {
        case LocalDate day -> DateTimeFormatter.ofPattern(locale.date, Locale.US).format(day);
        case BigDecimal number -> {
          int least = title.equals("quantity") ? shareDecimals : leastDecimals;
          int decimals = Math.max(least, number.stripTrailingZeros().scale());
          yield String.format(Locale.US, "%,." + decimals + "f", number)
              .replace(",", "_")
              .replace(".", locale.mark)
              .replace("_", locale.gap);
        }
        default -> value.toString();
      };
    }
  }
}
