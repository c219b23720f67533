package org.tidewater.harness.csv;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** A table that cannot be used. The message has one line for each problem. */
public final class CsvException extends IllegalArgumentException {
  private final transient List<CsvProblem> problems;

  public CsvException(String source, List<CsvProblem> problems) {
    super(problems.stream().map(problem -> source + ": " + problem).collect(joining("\n")));
    this.problems = List.copyOf(problems);
  }

  public List<CsvProblem> problems() {
    return problems;
  }
}
