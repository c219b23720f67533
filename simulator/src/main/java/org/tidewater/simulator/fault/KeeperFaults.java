package org.tidewater.simulator.fault;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.port.HostId;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.OneWayWire;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.WireConditions;

/** The faults of keepers, and the disasters that they are there for. */
public final class KeeperFaults {
  private final Cluster cluster;
  private final Faults faults;

  KeeperFaults(Cluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
  }

  /** Its open runs are broken, and it loses any part of its last second. */
  public Fault crash(KeeperMachine keeper) {
    keeper.crash();
    return track(FaultKind.KEEPER_CRASH, keeper, keeper::start);
  }

  public Fault stop(KeeperMachine keeper) {
    keeper.stop();
    return track(FaultKind.KEEPER_STOP, keeper, keeper::start);
  }

  public Fault fill(KeeperMachine keeper) {
    return track(FaultKind.KEEPER_FULL, keeper, keeper.vault().fill());
  }

  public Fault slowDisk(KeeperMachine keeper, int extraMicros) {
    return track(FaultKind.KEEPER_SLOW, keeper, keeper.vault().slow(extraMicros));
  }

  /** Loses what a ledger sends its keeper, what it is answered, or both. */
  public Fault cut(LedgerName ledger, boolean out, boolean in) {
    List<OneWayWire> wires = wires(ledger, out, in);
    wires.forEach(OneWayWire::cut);
    return track(FaultKind.KEEPER_PARTITION, ledger, () -> wires.forEach(OneWayWire::mend));
  }

  /** Holds what a ledger sends its keeper, and delivers it all on healing. */
  public Fault clog(LedgerName ledger) {
    List<OneWayWire> wires = wires(ledger, true, false);
    wires.forEach(OneWayWire::clog);
    return track(FaultKind.KEEPER_PARTITION, ledger, () -> wires.forEach(OneWayWire::free));
  }

  public Fault spoil(LedgerName ledger, WireConditions weather) {
    List<OneWayWire> wires = wires(ledger, true, true);
    wires.forEach(wire -> wire.setWeather(weather));
    return track(
        FaultKind.LOSS_DELAY_AND_DUPLICATES,
        ledger + "'s keeper",
        () -> wires.forEach(wire -> wire.setWeather(WireConditions.CLEAR)));
  }

  /** Every replica's machine loses all that it has. */
  public Fault wipe(LedgerName ledger) {
    return disaster(FaultKind.GROUP_WIPE, ledger, machine -> machine.drive().wipe());
  }

  /** Every replica's machine goes back to a snapshot. */
  public Fault rollBack(LedgerName ledger, Function<SimulatedMachine, Drive.Moment> moments) {
    return disaster(
        FaultKind.GROUP_ROLLBACK,
        ledger,
        machine -> machine.drive().rollBack(moments.apply(machine)));
  }

  /** Every machine loses all that it has, and an operator writes this backup into the first. */
  public Fault restore(LedgerName ledger, byte[] backup) {
    Fault outage = disaster(FaultKind.OLD_BACKUP, ledger, machine -> machine.drive().wipe());
    try {
      new BackupReader(new ByteArrayInputStream(backup))
          .restore(cluster.layout().config(ledger), cluster.group(ledger).getFirst().mount());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return outage;
  }

  private Fault disaster(FaultKind kind, LedgerName ledger, Consumer<SimulatedMachine> damage) {
    for (SimulatedMachine machine : cluster.group(ledger)) {
      machine.cutPower();
      damage.accept(machine);
      machine.suspectDisk();
    }
    return faults.down(kind, cluster.group(ledger));
  }

  private Fault track(FaultKind kind, Object what, Runnable cure) {
    faults.count(kind);
    return faults.track(kind.label() + ": " + what, List.of(), cure);
  }

  List<OneWayWire> wires(List<LedgerName> ledgers) {
    return ledgers.stream().flatMap(ledger -> wires(ledger, true, true).stream()).toList();
  }

  private List<OneWayWire> wires(LedgerName ledger, boolean out, boolean in) {
    HostId keeper = cluster.keeper(ledger).id();
    List<OneWayWire> wires = new ArrayList<>();
    for (SimulatedMachine machine : cluster.group(ledger)) {
      if (out) {
        wires.add(cluster.world().wires().between(machine.id(), keeper));
      }
      if (in) {
        wires.add(cluster.world().wires().between(keeper, machine.id()));
      }
    }
    return wires;
  }
}
