package org.tidewater.files;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gathers what is wrong with one file, so that a user can mend it all at once. */
public final class Problems {
  /** Reading stops once this many are known. */
  public static final int MAX = 1_000;

  /** A longer value is cut short in a message. */
  public static final int MAX_QUOTED = 40;

  private final String source;
  private final Runnable catchUp;
  private final List<Problem> found = new ArrayList<>();

  /** {@code source} is what the messages call the file. */
  public Problems(String source) {
    this(source, () -> {});
  }

  /** {@code catchUp} adds the problems of earlier rows whose checks are still under way. */
  public Problems(String source, Runnable catchUp) {
    this.source = source;
    this.catchUp = catchUp;
  }

  public String source() {
    return source;
  }

  /** A value from the file, made fit to stand in a message. */
  public static String quote(String text) {
    String start = text.length() > MAX_QUOTED ? text.substring(0, MAX_QUOTED) + "..." : text;
    return "'" + start.replaceAll("[\\p{Cc}\\p{Cs}]", "?") + "'";
  }

  /** Throws a {@link FileException} if there are now too many to go on. */
  public void add(Problem problem) {
    catchUp.run();
    found.add(problem);
    if (found.size() >= MAX) {
      throw stop(problem.row(), "that is " + MAX + " problems, so the rest was not read");
    }
  }

  /** For the caller to throw: all that is known, and last why reading ends here. */
  public FileException stop(long row, String message) {
    catchUp.run();
    List<Problem> all = new ArrayList<>(byRow());
    all.add(new Problem(row, "", message));
    return new FileException(source, all);
  }

  /** Those of rows that are still being checked are not among them. */
  public int count() {
    return found.size();
  }

  public void throwIfAny() {
    if (!found.isEmpty()) {
      throw new FileException(source, byRow());
    }
  }

  private List<Problem> byRow() {
    return found.stream().sorted(Comparator.comparingLong(Problem::row)).toList();
  }
}
