package org.tidewater.files.csv;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tidewater.files.FileException;
import org.tidewater.files.Problems;

/** Parses a long table's rows on other threads, and keeps them in order on the reader's. */
final class ParsedAhead<T> {
  private static final int ROWS_A_TASK = 1_024;
  private static final int TASKS_AHEAD = 16;

  final Problems problems;
  private final Function<CsvRow, T> parse;
  private final BiConsumer<CsvRow, T> keep;
  private final Queue<CompletableFuture<List<Runnable>>> tasks = new ArrayDeque<>();
  private List<CsvRow> rows = new ArrayList<>();
  private boolean keeping;

  ParsedAhead(String source, Function<CsvRow, T> parse, BiConsumer<CsvRow, T> keep) {
    this.parse = parse;
    this.keep = keep;
    problems = new Problems(source, this::catchUp);
  }

  void add(CsvRow row) {
    rows.add(row);
    if (rows.size() == ROWS_A_TASK) {
      handOn(TASKS_AHEAD);
    }
  }

  void catchUp() {
    // A problem that is found while keeping has no earlier row to wait for.
    if (!keeping) {
      handOn(0);
    }
  }

  private void handOn(int mostLeft) {
    List<CsvRow> batch = rows;
    rows = new ArrayList<>(ROWS_A_TASK);
    tasks.add(CompletableFuture.supplyAsync(() -> batch.stream().map(this::parsed).toList()));
    keeping = true;
    while (tasks.size() > mostLeft) {
      tasks.remove().join().forEach(Runnable::run);
    }
    keeping = false;
  }

  /** What is left to do for the row, in its turn. */
  private Runnable parsed(CsvRow row) {
    try {
      T value = parse.apply(row);
      return () -> CsvTable.noting(problems, () -> keep.accept(row, value));
    } catch (FileException e) {
      return () -> e.problems().forEach(problems::add);
    }
  }
}
