package org.tidewater.replica;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.KeeperConfig;
import org.tidewater.replica.keeper.Keeper;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PacketCodec;

/** One keeper for all the ledgers of a {@link Rig}, a millisecond from each. */
final class RigKeeper implements Clock, Observer {
  static final HostId ID = new HostId("keeper");

  final MemoryVault vault = new MemoryVault();

  /** The ledgers that cannot reach it. */
  final Set<LedgerName> cutOff = new HashSet<>();

  /** It hears these, but they do not hear it. */
  final Set<LedgerName> unanswered = new HashSet<>();

  /** It takes no part of a base, as if its line were slow. */
  boolean takesNoParts;

  /** The runs that each ledger has asked it to open. */
  final Map<LedgerName, Set<CoverTag>> opened = new HashMap<>();

  private final Rig rig;
  private final Map<HostId, Machine> askers = new HashMap<>();
  private final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();
  private Keeper keeper;

  RigKeeper(Rig rig) {
    this.rig = rig;
    start();
  }

  /** Each process has a sealer of its own. */
  KeeperConfig config(String key) {
    LedgerKey drawn = LedgerKey.draw(new Random(key.hashCode()));
    return new KeeperConfig(
        ID, drawn.sealer(LedgerKey.Use.KEEP, new Random(rig.random.nextLong())));
  }

  void start() {
    keeper = new Keeper(this, this::reply, vault, this, (_, _) -> true);
  }

  void stop() {
    keeper.stop();
    keeper = null;
  }

  void kill() {
    keeper = null;
  }

  void carry(Machine from, byte[] sent) {
    byte[] packet = takesNoParts ? withoutParts(sent) : sent;
    inFlight.add(() -> {
      if (keeper != null && !cutOff.contains(from.ledger())) {
        askers.put(from.config.id(), from);
        for (Envelope envelope : PacketCodec.decode(packet)) {
          if (envelope.frame() instanceof KeeperFrame.Open open) {
            opened.computeIfAbsent(envelope.to(), _ -> new HashSet<>()).add(open.run());
          }
        }
        keeper.receive(from.config.id(), packet);
      }
    });
  }

  private static byte[] withoutParts(byte[] packet) {
    return PacketCodec.encode(
        PacketCodec.decode(packet).stream()
            .filter(one -> !(one.frame() instanceof KeeperFrame.Put))
            .toList());
  }

  private void reply(HostId to, byte[] packet) {
    Machine asker = askers.get(to);
    inFlight.add(() -> {
      if (asker.isRunning() && !unanswered.contains(asker.ledger())) {
        asker.receive(ID, packet);
      }
    });
  }

  void tick() {
    for (int left = inFlight.size(); left > 0; left--) {
      inFlight.remove().run();
    }
  }

  @Override
  public long monotonicMillis() {
    return rig.nowMillis;
  }

  @Override
  public long wallMillis() {
    return rig.wallMillis();
  }

  @Override
  public void notice(String text) {}

  @Override
  public void warn(String text) {}

  @Override
  public void halted(Exception cause) {
    throw new AssertionError("the keeper halted", cause);
  }
}
