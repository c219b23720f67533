package org.tidewater.simulator.cheat;

import java.util.function.UnaryOperator;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.SimulatedMachine;

/** Rewrites one direction of a link on the wire. The oracle is not told. */
public final class Interception {
  private Interception() {}

  /** The two ledgers must not share a machine, or some of their frames would take no wire. */
  public static void place(
      Cluster cluster, LedgerName from, LedgerName to, UnaryOperator<LinkFrame> change) {
    UnaryOperator<Envelope> edit =
        envelope ->
            envelope.from().equals(from) && envelope.to().equals(to)
                ? new Envelope(to, from, envelope.replica(), rewrite(envelope.frame(), change))
                : envelope;
    UnaryOperator<byte[]> step =
        packet -> PacketCodec.encode(PacketCodec.decode(packet).stream().map(edit).toList());
    for (SimulatedMachine sender : cluster.group(from)) {
      for (SimulatedMachine receiver : cluster.group(to)) {
        cluster.world().wires().between(sender.id(), receiver.id()).tamper(step);
      }
    }
  }

  private static Frame rewrite(Frame frame, UnaryOperator<LinkFrame> change) {
    return switch (frame) {
      case LinkFrame direct -> change.apply(direct);
      case Frame.Detoured(int speaker, LinkFrame inner) ->
          new Frame.Detoured(speaker, change.apply(inner));
      case Frame.Hello _, Frame.Peer _, KeeperFrame _ -> frame;
    };
  }
}
