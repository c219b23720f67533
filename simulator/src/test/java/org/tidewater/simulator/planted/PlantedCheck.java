package org.tidewater.simulator.planted;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tidewater.simulator.seed.Aim;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * One of the JVMs of {@code planted/check}. Each takes the next bug that no other has taken, and
 * prints a line with its verdict.
 */
public final class PlantedCheck {
  private static final int MOST_CHARACTERS = 200;
  private static final Path REMEMBERED = Path.of("planted/seeds.txt");

  private final Path scratch = Path.of(System.getProperty("scratch"));
  private final int threads = Integer.getInteger("threads");
  private final long firstSeed = Long.getLong("first");
  private final long lastSeed = Long.getLong("last");
  private final boolean usesRemembered = Boolean.getBoolean("remembered");
  private final boolean rates = Boolean.getBoolean("rate");
  private final List<Catch> catches = new ArrayList<>();

  private record Catch(PlantedBug bug, long seed, String failure) {}

  private PlantedCheck() {}

  public static void main(String[] patches) throws Exception {
    PlantedCheck check = new PlantedCheck();
    for (String patch : patches) {
      PlantedBug bug = PlantedBug.read(Path.of(patch));
      if (check.takes(bug.name())) {
        check.plant(bug);
      }
    }
    check.catches.parallelStream().forEach(check::control);
  }

  private void plant(PlantedBug bug) throws Exception {
    try {
      requireHeader(bug);
      try (Planting planting = Planting.of(bug.compile(scratch.resolve(bug.name())))) {
        if (rates) {
          rate(bug, planting);
        } else {
          hunt(bug, planting);
        }
      }
    } catch (PlantedBug.Stale e) {
      report(bug, "STALE", e.getMessage());
    }
  }

  private void requireHeader(PlantedBug bug) throws PlantedBug.Stale {
    if (!rates && !Search.isPromise(bug.promise())) {
      throw new PlantedBug.Stale(
          "it needs 'Promise:' and one of " + Arrays.toString(Promise.values()));
    }
    try {
      var _ = Aim.parse(bug.aim());
    } catch (IllegalArgumentException e) {
      throw new PlantedBug.Stale("it needs 'Aim:', and " + e.getMessage());
    }
  }

  private void hunt(PlantedBug bug, Planting planting) throws Exception {
    Map<Long, String> failures = new TreeMap<>();
    long likely = usesRemembered ? remembered(bug).orElse(firstSeed) : firstSeed;
    failures.putAll(search(planting, bug, likely, likely, bug.promise()));
    if (firstCatch(bug, failures).isEmpty()) {
      long next = likely == firstSeed ? firstSeed + 1 : firstSeed;
      failures.putAll(search(planting, bug, next, lastSeed, bug.promise()));
    }
    Optional<Catch> found = firstCatch(bug, failures);
    if (found.isPresent()) {
      catches.add(found.get());
      report(bug, "caught", "seed " + found.get().seed() + " " + found.get().failure());
    } else {
      String seeds = "seeds " + firstSeed + "-" + lastSeed;
      report(
          bug, "MISSED", seeds + " keep " + bug.promise() + "; they fail as " + byKind(failures));
    }
  }

  private void rate(PlantedBug bug, Planting planting) throws Exception {
    long began = System.nanoTime();
    Map<Long, String> failures = search(planting, bug, firstSeed, lastSeed, "");
    long seconds = (System.nanoTime() - began) / 1_000_000_000;
    String slow = planting.isSlow() ? ", slowly, as it changes more than methods' bodies" : "";
    report(bug, "rated", byKind(failures) + " in " + seconds + " s" + slow);
    byKind(failures).values().forEach(seeds -> report(bug, "", failures.get(seeds.getFirst())));
  }

  /** A seed that fails without the bug would prove nothing. */
  private void control(Catch found) {
    PlantedBug bug = found.bug();
    if (takes("control " + found.seed() + " " + bug.aim())) {
      try {
        Search.run(bug.aim(), found.seed(), found.seed(), 1, "")
            .forEach(
                (seed, how) -> report(bug, "BROKEN", "seed " + seed + " fails unplanted: " + how));
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private Map<Long, String> search(
      Planting planting, PlantedBug bug, long first, long last, String promise)
      throws ReflectiveOperationException {
    return (Map<Long, String>)
        planting
            .loader()
            .loadClass(Search.class.getName())
            .getMethod("run", String.class, long.class, long.class, int.class, String.class)
            .invoke(null, bug.aim(), first, last, threads, promise);
  }

  private static Optional<Catch> firstCatch(PlantedBug bug, Map<Long, String> failures) {
    return failures.entrySet().stream()
        .filter(failure -> Search.breaks(failure.getValue(), bug.promise()))
        .map(failure -> new Catch(bug, failure.getKey(), failure.getValue()))
        .findFirst();
  }

  private static Map<String, List<Long>> byKind(Map<Long, String> failures) {
    return failures.keySet().stream()
        .collect(Collectors.groupingBy(seed -> Search.kindOf(failures.get(seed))));
  }

  private static Optional<Long> remembered(PlantedBug bug) throws IOException {
    return Files.readAllLines(REMEMBERED).stream()
        .filter(line -> line.startsWith(bug.name() + " "))
        .map(line -> Long.parseLong(line.substring(bug.name().length() + 1)))
        .findFirst();
  }

  /** True in only one of the JVMs, and only once. */
  private boolean takes(String job) {
    try {
      Files.createDirectory(scratch.resolve(job));
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void report(PlantedBug bug, String verdict, String detail) {
    String line = detail.lines().findFirst().orElse("");
    int most = verdict.equals("STALE") ? line.length() : Math.min(line.length(), MOST_CHARACTERS);
    System.out.println("%-34s %-7s %s".formatted(bug.name(), verdict, line.substring(0, most)));
  }
}
