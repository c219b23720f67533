package org.tidewater.files;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A figure over a file's rows that its sender can state, so that damage shows. */
public enum Total {
  /** The rows of a table, or the messages. */
  COUNT(
      """
      count rows rowcount records recordcount totalrecords messagecount msgcount numberofrows
      numberofrecords numberoftrades numberofinstructions numberoftransactions numberofmessages
      nboftxs nbofdocs nbofmsgs nbofinstrs nbofrcrds\
      """),
  /** The sum of the amounts, whatever their currency and side. */
  CONTROL_TOTAL("controltotal controlsum ctrlsum totalamount"),
  /** The sum of the quantities, whatever their security and side. */
  QUANTITY_TOTAL("quantitytotal totalquantity");

  private static final Pattern WHOLE = Pattern.compile("\\d{1,30}");
  private static final Pattern DECIMAL = Pattern.compile("\\d{1,30}(\\.\\d{1,30})?");
  private static final Pattern FILLER = Pattern.compile("[\\h_-]");
  private static final Map<String, Total> LABELLED = new HashMap<>();

  static {
    for (Total total : values()) {
      for (String label : total.labels.split("\\s", -1)) {
        LABELLED.put(label, total);
      }
    }
  }

  private final String labels;

  Total(String labels) {
    this.labels = labels;
  }

  /** The one that a file means by this label or element, if any. */
  public static @Nullable Total labelled(String label) {
    return LABELLED.get(FILLER.matcher(label).replaceAll("").toLowerCase(Locale.ROOT));
  }

  /** Its name in the API. */
  public String parameter() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Refuses all but a plain number with an IllegalArgumentException. */
  public BigDecimal parse(String text) {
    if (!(this == COUNT ? WHOLE : DECIMAL).matcher(text).matches()) {
      throw new IllegalArgumentException(
          this == COUNT ? "must be a whole number" : "must be a plain decimal such as 1250.50");
    }
    return new BigDecimal(text);
  }
}
