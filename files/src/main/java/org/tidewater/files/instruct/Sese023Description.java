package org.tidewater.files.instruct;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Description;
import org.tidewater.files.iso.Element;

/**
 * What a ledger gives back of a settlement instruction, beside its terms. None of it bears on
 * settlement, so a value that an answer's schema would not allow is only left out.
 */
final class Sese023Description {
  private static final Pattern ID = Pattern.compile("[^\\p{Cc}\\p{Cs}\\x{fffe}\\x{ffff}]{1,35}");
  private static final Pattern UTI = Pattern.compile("[A-Z0-9]{18}[0-9]{2}[A-Z0-9]{0,32}");
  private static final Pattern CODE = Pattern.compile("[A-Z]{4}");
  private static final int MOST_CODES = 20;

  private Sese023Description() {}

  /** {@link Sese023Elements} has judged its codes. */
  static Description of(Element message, boolean isByTicket) {
    return new Description(
        first(message, "SttlmParams/SctiesTxTp/Cd", CODE),
        first(message, "TradDtls/TradId", ID),
        first(message, "TradDtls/UnqTxIdr", UTI),
        isByTicket ? first(message, "SttlmTpAndAddtlParams/CmonId", ID) : null,
        isByTicket ? tradeDate(message) : null,
        codes(message, "TradDtls/TradTxCond/Cd"),
        codes(message, "SttlmParams/SttlmTxCond/Cd"));
  }

  private static @Nullable String first(Element message, String path, Pattern form) {
    List<String> texts = message.texts(path);
    return !texts.isEmpty() && form.matcher(texts.getFirst()).matches() ? texts.getFirst() : null;
  }

  private static @Nullable String tradeDate(Element message) {
    List<String> texts = message.texts("TradDtls/TradDt/Dt/Dt");
    try {
      int year = texts.isEmpty() ? 0 : LocalDate.parse(texts.getFirst()).getYear();
      return year > 0 && year <= 9_999 ? texts.getFirst() : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static @Nullable List<String> codes(Element message, String path) {
    List<String> texts = message.texts(path);
    return texts.isEmpty()
        ? null
        : texts.stream().filter(CODE.asMatchPredicate()).distinct().limit(MOST_CODES).toList();
  }
}
