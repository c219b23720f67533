package org.tidewater.cli.layout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tidewater.server.config.Address;

/** Spreads a network's processes over named machines. */
public final class Machines {
  private static final class Machine {
    final String name;
    int nextPort;
    long work;

    Machine(String name, int firstPort) {
      this.name = name;
      nextPort = firstPort;
    }

    Address nextAddress() {
      return Address.parse(name + ":" + nextPort++);
    }
  }

  private Machines() {}

  /**
   * Puts each operator's replicas on different machines, the busiest operators first and each on
   * the machines that have least to do. Each machine's ports count up from {@code firstPort}.
   */
  public static Plan place(Packing packing, List<String> names, int firstPort, Traffic traffic) {
    if (Set.copyOf(names).size() != names.size() || names.size() < packing.replicas()) {
      throw new IllegalArgumentException(
          "list at least " + packing.replicas() + " hosts, one for each replica, and none twice");
    }
    List<Machine> machines = new ArrayList<>();
    names.forEach(name -> machines.add(new Machine(name, firstPort)));
    List<Packing.Operator> operators = new ArrayList<>(packing.operators());
    operators.sort(Comparator.comparingLong(operator -> -work(operator, traffic)));
    Map<String, List<Machine>> chosen = new HashMap<>();
    for (Packing.Operator operator : operators) {
      machines.sort(Comparator.comparingLong(machine -> machine.work));
      List<Machine> idlest = List.copyOf(machines.subList(0, packing.replicas()));
      idlest.forEach(machine -> machine.work += work(operator, traffic));
      chosen.put(operator.name(), idlest);
    }
    return packing.plan((operator, replica) ->
        Objects.requireNonNull(chosen.get(operator.name())).get(replica).nextAddress());
  }

  private static long work(Packing.Operator operator, Traffic traffic) {
    return operator.loops().stream().flatMap(List::stream).mapToLong(traffic::at).sum();
  }
}
