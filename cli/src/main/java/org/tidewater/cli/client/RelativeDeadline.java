package org.tidewater.cli.client;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A deadline that is counted from the first run of a command, such as 10m. */
public record RelativeDeadline(Duration length) {
  static final RelativeDeadline DEFAULT = new RelativeDeadline(Duration.ofHours(1));

  private static final Pattern SPELLING = Pattern.compile("(\\d{1,6})([smhd])");

  /** For rounding to a second, and for a client's clock that is not quite the ledger's. */
  private static final long LEAST_SLACK_MILLIS = 3_000;

  private static final int PARTS = 10;

  /** Null if the text is no term. */
  public static @Nullable RelativeDeadline parse(String text) {
    Matcher term = SPELLING.matcher(text);
    return term.matches()
        ? new RelativeDeadline(Duration.parse((term.group(2).equals("d") ? "P" : "PT") + text))
        : null;
  }

  public Instant from(Instant start) {
    return start.plus(length).plusMillis(999).truncatedTo(ChronoUnit.SECONDS);
  }

  /**
   * Whether an instruction got its deadline from this term. The ledger keeps only the deadline and
   * when the instruction arrived, which may have been as much as {@code timeout} after it was sent.
   */
  boolean gave(Instant deadline, Instant instructedAt, Duration timeout) {
    return Duration.between(instructedAt.plus(length), deadline).abs().toMillis()
        <= slackMillis(timeout);
  }

  /** Every deadline that it may have given, the likeliest first. */
  Stream<Instant> mayHaveGiven(Instant instructedAt, Duration timeout) {
    Instant likeliest = from(instructedAt);
    return LongStream.rangeClosed(0, slackMillis(timeout) / 1_000 + 1)
        .flatMap(seconds -> LongStream.of(-seconds, seconds))
        .distinct()
        .mapToObj(likeliest::plusSeconds)
        .filter(deadline -> gave(deadline, instructedAt, timeout));
  }

  private long slackMillis(Duration timeout) {
    return Math.max(
        LEAST_SLACK_MILLIS,
        Math.min(length.toMillis() / PARTS, timeout.toMillis() + LEAST_SLACK_MILLIS));
  }
}
