package org.tidewater.cli.client;

import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.statement.Period;
import picocli.CommandLine.Option;

/** The period of a statement or a listing. */
final class PeriodOptions {
  @Option(
      names = "--from",
      paramLabel = "WHEN",
      description = "A UTC date, or a time with an offset (default: all that is kept).")
  @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "WHEN",
      description = "The last date, or the first time after the period (default: now).")
  @Nullable String to;

  void check(Function<String, RuntimeException> misuse) {
    try {
      Stream.of(from, to).filter(Objects::nonNull).forEach(Period::start);
    } catch (IllegalArgumentException _) {
      throw misuse.apply(
          "--from and --to are each a date, such as 2030-01-31, or a time with an offset");
    }
  }
}
