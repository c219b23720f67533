package org.tidewater.files;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/** A file that cannot be used. The message has one line for each problem. */
public final class FileException extends IllegalArgumentException {
  private final transient List<Problem> problems;

  private transient SortedMap<Long, String> references = Collections.emptySortedMap();

  public FileException(String source, List<Problem> problems) {
    super(problems.stream().map(problem -> source + ": " + problem).collect(joining("\n")));
    this.problems = List.copyOf(problems);
  }

  /** Adds the reference of each row that was read and has one. */
  public FileException about(SortedMap<Long, String> byRow) {
    references = byRow;
    return this;
  }

  public SortedMap<Long, String> references() {
    return references;
  }

  public List<Problem> problems() {
    return problems;
  }
}
