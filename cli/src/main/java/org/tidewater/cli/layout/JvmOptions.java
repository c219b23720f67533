package org.tidewater.cli.layout;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.tidewater.server.config.Heap;
import org.tidewater.server.loop.SpareCores;
import org.tidewater.server.node.SelfWarming;

/**
 * The options of the nodes' JVMs on one machine. They share its memory by how much each has to do,
 * so that all fit even when every heap is full.
 */
public final class JvmOptions {
  private static final List<String> ALWAYS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          // Writing these counters to a mapped file can block a collection behind the log's syncs.
          "-XX:+PerfDisableSharedMem",
          // Otherwise loading classes and compiling them set off full collections.
          "-XX:MetaspaceSize=96m",
          "-XX:SweeperThreshold=80",
          // Otherwise an idle JVM wakes four times a second to look for unused monitors.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:AsyncDeflationInterval=0",
          // Hands back what the compilers borrowed.
          "-XX:TrimNativeHeapInterval=30000",
          "-Dio.netty.leakDetection.level=disabled");

  private static final String WARM_UP = "-D" + SelfWarming.PROPERTY + "=20";
  private static final String SPARE_CORES = "-D" + SpareCores.PROPERTY + "=true";
  private static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  /** A third less compiling, for code that is about a tenth slower once it is warm. */
  private static final List<String> SHORT_COMPILATIONS =
      List.of("-XX:FreqInlineSize=120", "-XX:InlineSmallCode=1000");

  /** The share of a machine's memory that its nodes together may grow to. */
  private static final int MEMORY_PERCENT = 80;

  /** What a JVM takes besides its heap: code, classes, stacks and buffers. */
  private static final long OVERHEAD_MIB = 96;

  private static final long LEAST_HEAP_MIB = 128;
  private static final long LEAST_LOCAL_MIB = 640;

  /** With less of a machine than this, optimising would swamp it just as a burst began. */
  private static final double CORES_TO_BE_BUSY = 0.5;

  /** One for its loop, and the rest for what that hands over, and for the collector. */
  private static final double CORES_TO_SPARE_SOME = 2;

  /** From here so many trades wait on a process that it may hold memory before it needs it. */
  private static final double STEPS_TO_BE_A_HUB = 1_000;

  /** A packed network of this many takes its heaps at once; a smaller one should start quickly. */
  private static final int LEDGERS_TO_BE_LARGE = 100;

  /**
   * A large ledger's accounts and filters are read at random, and small pages would double the
   * wait.
   */
  private static final long MIB_FOR_HUGE_PAGES = 2_000;

  /** In a burst much of it survives, and copying more would outlast a follower's patience. */
  private static final long YOUNG_MIB_A_COLLECTOR = 96;

  private static final long MAX_INITIAL_MIB = 4_096;
  private static final long INITIAL_MIB_A_LOOP = 768;

  /** Twice as many for a process that has more loops than this, since all stand still meanwhile. */
  private static final int MAX_COLLECTORS = 8;

  private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage");

  private final Machine machine;
  private final List<ProcessPlan> processes;
  private final ToDoubleFunction<ProcessPlan> weight;
  private final double totalWeight;
  private ToLongFunction<ProcessPlan> leastHeapMib = _ -> LEAST_HEAP_MIB;
  private boolean large;

  /** {@code processes} are all that run on the machine. */
  public JvmOptions(
      Machine machine, List<ProcessPlan> processes, ToDoubleFunction<ProcessPlan> weight) {
    this.machine = machine;
    this.processes = processes;
    this.weight = weight;
    totalWeight = processes.stream().mapToDouble(weight).sum();
  }

  /**
   * For a whole network on this machine, where each loop has an equal share. A rig cannot tell
   * which process will be busy, so on a machine that is too small it overcommits.
   */
  public static JvmOptions local(Plan plan) {
    Machine here = Machine.thisOne();
    long memoryMib = Math.max(here.memoryMib(), plan.processes().size() * LEAST_LOCAL_MIB);
    JvmOptions options =
        new JvmOptions(
            new Machine(here.name(), here.cores(), memoryMib, here.site()),
            plan.processes(),
            process -> process.loops().size());
    options.large = plan.ledgers().count() >= LEDGERS_TO_BE_LARGE;
    return options;
  }

  /** Gives each process a heap for at least its memory limit, or throws if they do not fit. */
  public void makeRoomFor(ToIntFunction<ProcessPlan> memoryMib) {
    leastHeapMib =
        process -> Math.max(LEAST_HEAP_MIB, Heap.neededMib(memoryMib.applyAsInt(process)));
    if (spareMib() < 0) {
      throw new IllegalArgumentException(
          "the %d processes on %s would need %d MiB, and it has %d to share; add machines or memory, or lower --memory-limit or --size"
              .formatted(
                  processes.size(),
                  machine.name(),
                  usableMib(machine) - spareMib(),
                  usableMib(machine)));
    }
  }

  /** What {@code provision} gives a replica on a machine of its own with room for this heap. */
  public static List<String> alone(ProcessPlan process, int heapMib) {
    Machine here = Machine.thisOne();
    long memoryMib = Math.ceilDiv((heapMib + OVERHEAD_MIB) * 100, MEMORY_PERCENT);
    Machine own = new Machine(here.name(), here.cores(), memoryMib, here.site());
    return new JvmOptions(own, List.of(process), _ -> 1).unpacked(process, 0);
  }

  /**
   * For the keeper of a replica that has these options. Its heap holds little but what waits to be
   * written, and comes out of the memory that the nodes leave.
   */
  public static List<String> keeperOf(List<String> replicaOptions, int ledgers) {
    return replicaOptions.contains(QUICK_COMPILER_ONLY)
        ? with(
            "-XX:+UseSerialGC", "-Xms16m", "-Xmx128m", QUICK_COMPILER_ONLY, "-XX:CICompilerCount=1")
        : with(
            "-XX:+UseG1GC",
            "-XX:ParallelGCThreads=2",
            // In a small heap, what waits to be written sets off one marking after another.
            replicaOptions.contains("-Xms32m") ? "-Xms32m" : "-Xms384m",
            // Its shared log's files are a sixteenth of this at most, and each syncs every ledger.
            ledgers >= LEDGERS_TO_BE_LARGE ? "-Xmx4g" : "-Xmx512m",
            "-XX:MaxGCPauseMillis=20");
  }

  static int mostKeepers(Machine machine) {
    return (int) ((machine.memoryMib() - usableMib(machine)) / (OVERHEAD_MIB + LEAST_HEAP_MIB));
  }

  static int mostProcesses(Machine machine) {
    return (int) (usableMib(machine) / (OVERHEAD_MIB + LEAST_HEAP_MIB));
  }

  /**
   * For a replica on its own, which is expected to take {@code steps} a second, as {@link
   * Traffic#stepsASecond} counts them. That is zero if nobody knows.
   */
  public List<String> unpacked(ProcessPlan process, double steps) {
    if (machine.cores() * share(process) < CORES_TO_BE_BUSY) {
      return small(process);
    }
    List<String> options =
        with(
            "-XX:+UseG1GC",
            collectors(process),
            "-XX:MaxGCPauseMillis=50",
            // A paced hub's methods get hot slowly, and it would compile for minutes into a burst.
            "-XX:CompileThresholdScaling=0.2");
    boolean hasSpareCores =
        steps >= STEPS_TO_BE_A_HUB && machine.cores() * share(process) >= CORES_TO_SPARE_SOME;
    options = join(options, hasSpareCores ? List.of(SPARE_CORES) : SHORT_COMPILATIONS);
    if (steps < STEPS_TO_BE_A_HUB) {
      // The heap starts small, grows early under load, and shrinks again when the load has gone.
      List<String> growing =
          join(
              options,
              List.of(
                  "-Xms32m",
                  "-Xmx" + heapMib(process) + "m",
                  "-XX:GCTimeRatio=49",
                  "-XX:G1PeriodicGCInterval=60000"));
      return heapMib(process) < MIB_FOR_HUGE_PAGES ? growing : onHugePages(growing);
    }
    // A heap grows within a pause, and a virtual machine can take seconds over a fresh gigabyte.
    // So it is all taken at the start, and is no larger than the ledger's memory limit can use.
    long usefulMib =
        Math.max(leastHeapMib.applyAsLong(process), Heap.neededMib(Heap.MOST_UNASKED_MIB));
    long fixedMib = Math.min(heapMib(process), usefulMib);
    return onHugePages(
        join(
            options,
            List.of(
                "-Xms" + fixedMib + "m", "-Xmx" + fixedMib + "m", "-XX:+AlwaysPreTouch", WARM_UP)));
  }

  /** For one of many on a machine: one collector thread, and only the quick compiler. */
  public List<String> small(ProcessPlan process) {
    return with(
        "-XX:+UseSerialGC",
        "-Xms32m",
        "-Xmn16m",
        "-Xmx" + heapMib(process) + "m",
        QUICK_COMPILER_ONLY,
        // At a few trades a second, most of a trade's code would be interpreted for minutes.
        "-XX:CompileThresholdScaling=0.2",
        "-XX:CICompilerCount=1");
  }

  /**
   * For a process that holds many ledgers. Left to meet a pause goal, G1 shrinks the young
   * generation until it copies the trades in flight over and over, so here its size is fixed.
   */
  public List<String> packed(ProcessPlan process) {
    long initialMib =
        Math.min(
            Math.max(MAX_INITIAL_MIB, INITIAL_MIB_A_LOOP * process.loops().size()),
            heapMib(process) * 3 / 5);
    List<String> options =
        with(
            "-XX:+UseG1GC",
            collectors(process),
            "-Xms" + initialMib + "m",
            "-Xmx" + heapMib(process) + "m",
            "-Xmn"
                + Math.min(initialMib / 2, YOUNG_MIB_A_COLLECTOR * collectorCount(process))
                + "m",
            "-XX:MaxTenuringThreshold=1",
            // G1 would answer long pauses with gigabytes more heap. That cannot shorten them here,
            // and its first touch, within a pause, outlasts a follower's patience.
            "-XX:GCTimeRatio=1");
    if (process.loops().stream().mapToInt(loop -> loop.ledgers().size()).sum() == 1) {
      options = join(options, List.of(SPARE_CORES));
    }
    // At its usual 40%, G1 would add and touch a quarter more heap in the pause that ends a
    // marking.
    List<String> touched = List.of("-XX:+AlwaysPreTouch", "-XX:MinHeapFreeRatio=20", WARM_UP);
    return onHugePages(large ? join(options, touched) : options);
  }

  private static List<String> onHugePages(List<String> options) {
    return Files.isDirectory(HUGE_PAGES)
        ? join(options, List.of("-XX:+UseTransparentHugePages"))
        : options;
  }

  private long heapMib(ProcessPlan process) {
    return leastHeapMib.applyAsLong(process) + (long) (Math.max(0, spareMib()) * share(process));
  }

  private long spareMib() {
    return usableMib(machine)
        - processes.size() * OVERHEAD_MIB
        - processes.stream().mapToLong(leastHeapMib).sum();
  }

  private double share(ProcessPlan process) {
    return weight.applyAsDouble(process) / totalWeight;
  }

  private String collectors(ProcessPlan process) {
    return "-XX:ParallelGCThreads=" + collectorCount(process);
  }

  private int collectorCount(ProcessPlan process) {
    return Math.min(
        process.loops().size() > MAX_COLLECTORS ? 2 * MAX_COLLECTORS : MAX_COLLECTORS,
        machine.cores());
  }

  private static long usableMib(Machine machine) {
    return machine.memoryMib() * MEMORY_PERCENT / 100;
  }

  private static List<String> with(String... options) {
    return join(ALWAYS, List.of(options));
  }

  private static List<String> join(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
