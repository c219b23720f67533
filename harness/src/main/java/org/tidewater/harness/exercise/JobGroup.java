package org.tidewater.harness.exercise;

import java.io.IOException;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking jobs on virtual threads, and keeps the first failure for whoever waits for them.
 */
public final class JobGroup implements AutoCloseable {
  /** A job that may block. */
  public interface Job {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  /** Runs a job for each item at once, and waits for them all. */
  public static <T> void forEach(Collection<T> items, Function<T, Job> job)
      throws IOException, InterruptedException {
    try (JobGroup jobGroup = new JobGroup()) {
      items.forEach(item -> jobGroup.start(job.apply(item)));
      jobGroup.finish();
    }
  }

  public void start(Job job) {
    threads.execute(() -> {
      try {
        job.run();
      } catch (IOException | InterruptedException | RuntimeException e) {
        failure.compareAndSet(null, e);
      }
    });
  }

  /** Takes no more jobs, and waits for those that it has. */
  public void finish() throws IOException, InterruptedException {
    threads.shutdown();
    threads.awaitTermination(Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    Exception first = failure.get();
    if (first != null) {
      throw new IOException(Objects.requireNonNullElse(first.getMessage(), "" + first), first);
    }
  }

  /** Interrupts the jobs that are left, and waits for them. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
