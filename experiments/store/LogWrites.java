import com.sun.nio.file.ExtendedOpenOption;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * The log's writes alone, through the page cache and past it: loops that each fill 8 MiB segments,
 * and then overwrite them with one synced batch at a time.
 *
 * <p>java LogWrites.java FOLDER LOOPS BATCH_KIB
 */
public class LogWrites {
  static final int SEGMENT = 8 << 20;
  static final int SEGMENTS = 8;

  record Cost(long fillCpu, long cpu, long[] waits) {}

  public static void main(String[] args) throws Exception {
    Path folder = Files.createDirectories(Path.of(args[0]));
    int loops = Integer.parseInt(args[1]);
    int batch = Integer.parseInt(args[2]) << 10;
    for (boolean direct : List.of(false, true, false, true)) {
      List<Future<Cost>> runs = new ArrayList<>();
      long start = System.nanoTime();
      try (var threads = Executors.newFixedThreadPool(loops)) {
        for (int loop = 0; loop < loops; loop++) {
          Path file = folder.resolve("log-" + loop);
          runs.add(threads.submit(() -> run(file, batch, direct)));
        }
      }
      double mib = (double) loops * SEGMENTS * (SEGMENT >> 20);
      List<Cost> costs = runs.stream().map(Future::resultNow).toList();
      long[] waits = costs.stream().flatMapToLong(c -> Arrays.stream(c.waits)).sorted().toArray();
      System.out.printf(
          "%-8s %4d KiB: CPU us a MiB %5.0f (filling %5.0f); wait us p50 %6d p99 %7d; %5.0f MiB/s%n",
          direct ? "direct" : "buffered",
          batch >> 10,
          costs.stream().mapToLong(Cost::cpu).sum() / 1e3 / mib,
          costs.stream().mapToLong(Cost::fillCpu).sum() / 1e3 / mib,
          waits[waits.length / 2] / 1000,
          waits[waits.length * 99 / 100] / 1000,
          2 * mib / ((System.nanoTime() - start) / 1e9));
    }
  }

  static Cost run(Path path, int batch, boolean direct) throws Exception {
    Set<OpenOption> options = new HashSet<>(Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    if (direct) {
      options.add(ExtendedOpenOption.DIRECT);
    }
    var clock = ManagementFactory.getThreadMXBean();
    long size = (long) SEGMENTS * SEGMENT;
    long[] waits = new long[(int) (size / batch)];
    byte[] bytes = new byte[Math.max(batch, 256 << 10)];
    new Random().nextBytes(bytes);
    try (FileChannel file = FileChannel.open(path, options)) {
      long start = clock.getCurrentThreadCpuTime();
      for (long at = 0; at < size; at += 256 << 10) {
        file.write(ByteBuffer.wrap(bytes, 0, 256 << 10), at);
        if ((at + (256 << 10)) % SEGMENT == 0) {
          file.force(false);
        }
      }
      long filled = clock.getCurrentThreadCpuTime();
      for (int i = 0; i < waits.length; i++) {
        long before = System.nanoTime();
        file.write(ByteBuffer.wrap(bytes, 0, batch), (long) i * batch);
        file.force(false);
        waits[i] = System.nanoTime() - before;
      }
      return new Cost(filled - start, clock.getCurrentThreadCpuTime() - filled, waits);
    } finally {
      Files.delete(path);
    }
  }
}
