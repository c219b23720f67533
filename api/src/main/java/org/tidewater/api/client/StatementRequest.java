package org.tidewater.api.client;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Statement;

/**
 * Asks for a statement.
 *
 * @param account an account, a group or {@code @child}; null for all that the credential may see
 * @param from a date, or a date and time with an offset; null for all that is kept
 * @param to a date, which is included, or a date and time, which is not; null for now
 * @param day a business day, in place of those two
 */
public record StatementRequest(
    @Nullable String account,
    @Nullable String asset,
    @Nullable String from,
    @Nullable String to,
    Statement.Format format,
    Consistency consistency,
    @Nullable String day) {
  public StatementRequest(
      @Nullable String account,
      @Nullable String asset,
      @Nullable String from,
      @Nullable String to,
      Statement.Format format,
      Consistency consistency) {
    this(account, asset, from, to, format, consistency, null);
  }

  /** One business day of one account or group, fresh. */
  public static StatementRequest of(
      @Nullable String account, LocalDate day, Statement.Format format) {
    return new StatementRequest(
        account, null, null, null, format, Consistency.FRESH, day.toString());
  }

  /** All that is kept of one account or group, as fresh JSON. */
  public static StatementRequest of(@Nullable String account) {
    return new StatementRequest(
        account, null, null, null, Statement.Format.JSON, Consistency.FRESH);
  }
}
