package org.tidewater.simulator.world;

import java.util.LinkedHashMap;
import java.util.Map;
import org.tidewater.replica.port.HostId;

/** The simulated network: a one-way wire from each host to each other. */
public final class Wires {
  private record Ends(HostId from, HostId to) {}

  private final Scheduler timeline;
  private final Dice dice;
  private final Map<Ends, OneWayWire> wires = new LinkedHashMap<>();
  private final Map<HostId, Endpoint> machines = new LinkedHashMap<>();

  Wires(Scheduler timeline, Dice dice) {
    this.timeline = timeline;
    this.dice = dice;
  }

  public OneWayWire between(HostId from, HostId to) {
    Endpoint receiver = machines.get(to);
    if (receiver == null) {
      throw new IllegalArgumentException("no machine is called " + to);
    }
    return wires.computeIfAbsent(
        new Ends(from, to),
        _ ->
            new OneWayWire(
                timeline,
                dice.fork(from + ">" + to),
                p -> receiver.receiver().accept(from, p),
                () -> callBack(from, to, receiver)));
  }

  /** A host that is hung up on calls back, and is refused if nothing listens. */
  private void callBack(HostId from, HostId to, Endpoint receiver) {
    receiver.onHangUp().accept(from);
    Endpoint sender = machines.get(from);
    if (sender != null && !sender.listens().getAsBoolean() && !isBlocked(to, from)) {
      receiver.onRefusal().accept(from);
    }
  }

  /** Whether it is cut or clogged. Asking lays no wire, which would change a run. */
  public boolean isBlocked(HostId from, HostId to) {
    OneWayWire wire = wires.get(new Ends(from, to));
    return wire != null && wire.isBlocked();
  }

  void hangUp(HostId from) {
    wires.forEach((ends, wire) -> {
      if (ends.from().equals(from)) {
        wire.hangUp();
      }
    });
  }

  void attach(HostId id, Endpoint machine) {
    machines.put(id, machine);
  }
}
