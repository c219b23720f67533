package org.tidewater.simulator.world;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.keeper.Keeper;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.simulator.world.Violation.Promise;

/** A machine with a vault, and at most one running {@link Keeper}. */
public final class KeeperMachine {
  private static final HostId INSPECTOR = new HostId("inspector");

  private final World world;
  private final HostId id;
  private final Map<LedgerName, List<HostId>> hosts;
  private final SimulatedVault vault;
  private @Nullable Keeper keeper;
  private boolean isEarlierRelease;
  private byte[] toldInspector = {};

  public KeeperMachine(World world, HostId id, Map<LedgerName, List<HostId>> hosts) {
    this.hosts = hosts;
    this.world = world;
    this.id = id;
    this.vault = new SimulatedVault(world.timeline(), world.dice().fork("vault " + id));
    world.wires().attach(id, new Endpoint(this::receive, () -> true, _ -> {}, _ -> {}));
  }

  public HostId id() {
    return id;
  }

  public SimulatedVault vault() {
    return vault;
  }

  /** A keeper of 0.5.0 answers whoever sent it a frame, even one that was passed on. */
  public void setEarlierRelease(boolean earlier) {
    isEarlierRelease = earlier;
  }

  /** Unless one is running. */
  public void start() {
    if (keeper == null) {
      Surroundings around = new Surroundings();
      keeper = new Keeper(around, around, vault, around, around);
    }
  }

  /** Closes every run, and syncs. */
  public void stop() {
    if (keeper != null) {
      keeper.stop();
      vault.close();
    }
    keeper = null;
  }

  public void crash() {
    keeper = null;
    vault.crash();
  }

  private void receive(HostId from, byte[] packet) {
    if (keeper != null) {
      keeper.receive(from, packet);
    }
  }

  /** The run that a start of this ledger would be given now. */
  public Optional<KeptRun> namedRun(LedgerName ledger) {
    if (keeper == null) {
      return Optional.empty();
    }
    receive(
        INSPECTOR,
        PacketCodec.encode(List.of(new Envelope(ledger, ledger, 0, new KeeperFrame.Survey(0)))));
    Frame answer = PacketCodec.decode(toldInspector).getFirst().frame();
    return Optional.ofNullable(((KeeperFrame.Holdings) answer).named());
  }

  @Override
  public String toString() {
    return id.toString();
  }

  private final class Surroundings implements Clock, Network, Observer, Keeper.Replicas {
    @Override
    public boolean includes(HostId host, LedgerName ledger) {
      return true;
    }

    @Override
    public @Nullable HostId hostOf(LedgerName ledger, int replica) {
      List<HostId> group = hosts.get(ledger);
      return group == null || isEarlierRelease ? null : group.get(replica);
    }

    @Override
    public long monotonicMillis() {
      return world.timeline().micros() / 1_000;
    }

    @Override
    public long wallMillis() {
      return world.timeline().wallMillis();
    }

    @Override
    public void send(HostId to, byte[] packet) {
      if (to.equals(INSPECTOR)) {
        toldInspector = packet;
      } else {
        world.trace().absorb(packet);
        world.wires().between(id, to).send(packet, world.timeline().micros());
      }
    }

    @Override
    public void notice(String text) {
      world.trace().note(() -> id + ": " + text);
    }

    @Override
    public void warn(String text) {
      notice("warning: " + text);
    }

    @Override
    public void halted(Exception cause) {
      world
          .timeline()
          .soon(() -> {
            throw Promise.NO_HALT.broken(id + " halted: " + cause).causedBy(cause);
          });
    }
  }
}
