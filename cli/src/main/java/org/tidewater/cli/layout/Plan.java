package org.tidewater.cli.layout;

import static java.util.stream.Collectors.groupingBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.protocol.value.LedgerName;

/** Every process of a network. An operator's processes are listed in the order of its replicas. */
public record Plan(int version, List<ProcessPlan> processes) {
  public static final int VERSION = 1;

  public Plan {
    processes = List.copyOf(processes);
  }

  public Stream<LedgerName> ledgers() {
    return processes.stream().flatMap(process -> process.ledgers().stream()).distinct();
  }

  /** Each operator's processes. */
  public Map<String, List<ProcessPlan>> byOperator() {
    return processes.stream()
        .collect(groupingBy(ProcessPlan::operator, LinkedHashMap::new, Collectors.toList()));
  }

  /** One line that says how ledgers share processes. */
  public String describe() {
    long ledgers = ledgers().count();
    long operators = processes.stream().map(ProcessPlan::operator).distinct().count();
    long loops = processes.stream().mapToLong(process -> process.loops().size()).sum();
    String whole = ledgers + " ledgers x " + processes.size() / operators + " replicas";
    if (operators == ledgers) {
      return whole + ", unpacked: each replica is a process, " + processes.size() + " in all";
    }
    List<List<Integer>> sizes =
        processes.stream()
            .filter(process -> process.replica() == 0)
            .map(process -> process.loops().stream().map(loop -> loop.ledgers().size()).toList())
            .toList();
    return "%s, packed into %d processes with %d loops; operators share processes, which only a rig may do (ledgers on each loop: %s)"
        .formatted(whole, processes.size(), loops, sizes);
  }
}
