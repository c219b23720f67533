package org.tidewater.server.translate;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;

/** Converts each row as it is read, so that a long answer is never on the heap in both forms. */
public final class ConvertedList<R, T> extends AbstractList<T> implements RandomAccess {
  private final List<R> rows;
  private final Function<R, T> convert;

  public ConvertedList(List<R> rows, Function<R, T> convert) {
    this.rows = rows;
    this.convert = convert;
  }

  @Override
  public T get(int index) {
    return convert.apply(rows.get(index));
  }

  @Override
  public int size() {
    return rows.size();
  }
}
