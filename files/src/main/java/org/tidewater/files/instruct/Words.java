package org.tidewater.files.instruct;

import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.protocol.value.PartyName;

/** The short words of a file or a command line. */
public final class Words {
  private static final Pattern DIGIT = Pattern.compile("\\d([.,]0+)?");
  private static final Pattern COUNT = Pattern.compile("(\\d{1,4})([.,]00?)?");
  private static final Pattern MINOR_UNIT = Pattern.compile("[A-Za-z][A-Z][a-z]");

  private Words() {}

  /** Takes the words of trading desks and of ISO 20022 too. */
  public static Side side(String word) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "deliver", "sell", "deli" -> Side.DELIVER;
      case "receive", "buy", "rece" -> Side.RECEIVE;
      default ->
          throw new IllegalArgumentException(
              "expected deliver or receive (or sell, buy, DELI, RECE)");
    };
  }

  /** An asset's code in capitals. Case has a meaning in one place: GBp is pence, and ZAr cents. */
  static String code(String text) {
    if (MINOR_UNIT.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "a small last letter means a minor unit, such as pence; give the amount in the currency itself, with its code in capitals");
    }
    return text.toUpperCase(Locale.ROOT);
  }

  static String flag(String word) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "y", "1" -> "true";
      case "false", "no", "n", "0" -> "false";
      default -> throw new IllegalArgumentException("expected true or false (or yes, no, 1, 0)");
    };
  }

  static String digit(String text) {
    if (!DIGIT.matcher(text).matches()) {
      throw new IllegalArgumentException("expected one digit");
    }
    return text.substring(0, 1);
  }

  /**
   * The day of a date or a time in the API's spelling. Two desks may write one execution in two
   * zones, so a time counts for the calendar's day. Midnight is how databases spell a plain date.
   */
  static String tradeDay(String dateOrTime, boolean hasZone, ApiRules rules) {
    if (hasZone) {
      OffsetDateTime time = OffsetDateTime.parse(dateOrTime);
      if (!time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
        return rules.dayAt(time.toInstant()).toString();
      }
    }
    return dateOrTime.split("T", -1)[0];
  }

  static String count(String text) {
    Matcher whole = COUNT.matcher(text);
    if (!whole.matches()) {
      throw new IllegalArgumentException("expected a whole number of up to four digits");
    }
    return whole.group(1);
  }

  /** A party's name, which may have been wrapped over lines. */
  static String name(String text) {
    return new PartyName(text.replaceAll("\\s+", " ")).value();
  }
}
