package org.tidewater.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ThreadBehindTest {
  @AutoClose private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final ThreadBehind behind = new ThreadBehind(thread, failures::add);
  private final List<Integer> done = new ArrayList<>();

  @Test
  void allIsDoneInOrderOnceItIsAwaited() {
    for (int work : IntStream.range(0, 1_000).toArray()) {
      behind.add(() -> {
        behind.await(); // As a shelf does before each page.
        done.add(work);
      });
    }
    behind.await();

    assertThat(done).isEqualTo(IntStream.range(0, 1_000).boxed().toList());
  }

  @Test
  void aFailureHaltsTheHostAndNoLaterWorkIsDone() {
    RuntimeException failure = new IllegalStateException("the disk has failed");
    CompletableFuture<Void> added = new CompletableFuture<>();
    behind.add(() -> {
      added.join();
      throw failure;
    });
    behind.add(() -> done.add(1));
    added.complete(null);

    assertThatThrownBy(behind::await).hasCause(failure);
    assertThat(failures).containsExactly(failure);
    assertThat(done).isEmpty();
  }
}
