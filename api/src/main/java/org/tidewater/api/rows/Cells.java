package org.tidewater.api.rows;

import org.jspecify.annotations.Nullable;

/** Reads rows cell by cell. Nothing is quoted, and an empty cell is an absent value. */
final class Cells {
  private final String text;
  private int at;
  private int rowEnd = -1;

  Cells(String text) {
    this.text = text;
  }

  /** Skips what is left of this row. False unless another follows, with its line feed. */
  boolean nextRow() {
    at = rowEnd + 1;
    rowEnd = text.indexOf('\n', at);
    return rowEnd >= 0;
  }

  boolean hasCell() {
    return at <= rowEnd;
  }

  /** Throws an {@link IllegalStateException} past the end of the row. */
  @Nullable String next() {
    if (!hasCell()) {
      throw new IllegalStateException("a row has too few cells");
    }
    int start = at;
    while (at < rowEnd && text.charAt(at) != '\t') {
      at++;
    }
    return at++ == start ? null : text.substring(start, at - 1);
  }
}
