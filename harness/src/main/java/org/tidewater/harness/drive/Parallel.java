package org.tidewater.harness.drive;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs blocking calls on virtual threads, so many at a time. The first failure is thrown. */
public final class Parallel {
  private Parallel() {}

  public static <T, R> List<R> map(Collection<T> items, int width, Function<T, R> call) {
    return items.stream().gather(Gatherers.mapConcurrent(width, call)).toList();
  }

  public static <T> void forEach(Collection<T> items, int width, Consumer<T> call) {
    var _ =
        map(
            items,
            width,
            item -> {
              call.accept(item);
              return item;
            });
  }
}
