package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/**
 * Refuses a CSV file that may have been cut off in its last row. A line break shows that a row is
 * whole, but many programs write none after the last, so a row with all its cells is believed.
 */
final class Ending {
  /** What an empty row is made of. UTF-16 adds the zeros. */
  private static final String BLANKS = " \t,;|\0";

  private static final String ANY_CURRENCY = "";
  private static final int CODE_LENGTH = 3;
  private static final int MAX_CURRENCIES = 500;

  private static final String ADVICE =
      ", so the file may have been cut off; if it is whole, end it with a line break";

  /** The file's layout, until it has a row. */
  private @Nullable ColumnLayout rowless;

  /** By currency, how all its amounts so far have ended, such as ".00". Empty if they differ. */
  private final Map<String, String> endings = new HashMap<>();

  private @Nullable Problem doubt;

  void start(ColumnLayout layout) {
    rowless = layout;
  }

  void note(ColumnLayout layout, CsvRecord row, BitSet quoted) {
    rowless = null;
    long number = row.getStartingLineNumber();
    int last = row.getFieldCount() - 1;
    doubt = null;
    if (layout.endsEarly(row)) {
      Column column = layout.read(last + 1) == null ? layout.read(last) : layout.read(last + 1);
      doubt =
          new Problem(
              number,
              column == null ? "" : column.title(),
              "the row has fewer fields than the header" + ADVICE);
    } else if (layout.read(last) == Column.AMOUNT
        && breaksTheHabit(layout.text(row, Column.CURRENCY), layout.text(row, Column.AMOUNT))
        && !quoted.get(last)) {
      doubt =
          new Problem(
              number, Column.AMOUNT.title(), "lacks the decimals of all before it" + ADVICE);
    }
  }

  /** The first amount of a currency is compared with all others, or has all its own decimals. */
  private boolean breaksTheHabit(String currency, String amount) {
    if (amount.isEmpty() || currency.length() != CODE_LENGTH) {
      return false;
    }
    int decimals = RowShapes.decimals(amount);
    String ending =
        decimals < 2 ? "" : amount.charAt(amount.length() - decimals - 1) + "0".repeat(decimals);
    String usual = endings.getOrDefault(currency, endings.getOrDefault(ANY_CURRENCY, ""));
    boolean whole =
        usual.isEmpty()
            || usual.equals(ending)
            || (!endings.containsKey(currency) && ending.equals(inFull(currency, usual.charAt(0))));
    for (String key : List.of(currency, ANY_CURRENCY)) {
      if (endings.size() < MAX_CURRENCIES || endings.containsKey(key)) {
        endings.merge(key, ending, (before, now) -> before.equals(now) ? now : "");
      }
    }
    return !whole;
  }

  /** The ending of an amount that has all the decimals of its currency. */
  private static String inFull(String currency, char mark) {
    int scale = CsvInstructions.scale(currency);
    return scale == 0 ? "" : mark + "0".repeat(scale);
  }

  void check(byte[] bytes, Problems problems) {
    if (rowless != null) {
      rowless.checkLoneHeader();
    }
    int last = bytes.length - 1;
    while (last > 0 && BLANKS.indexOf(bytes[last]) >= 0) {
      last--;
    }
    if (doubt != null && bytes[last] != '\n' && bytes[last] != '\r') {
      problems.add(doubt);
    }
  }
}
