package org.tidewater.server.peer;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What a replica tells a peer that may have missed a switch. Every release reads it. */
final class Stops {
  private Stops() {}

  static byte[] encode(Map<LedgerName, Command.Stop> stops) {
    ByteWriter out = new ByteWriter().writeInt(stops.size());
    stops.forEach((ledger, stop) -> {
      ledger.write(out);
      stop.write(out);
    });
    return out.toArray();
  }

  static Map<LedgerName, Command.Stop> decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    Map<LedgerName, Command.Stop> stops = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      stops.put(LedgerName.read(in), Command.Stop.read(in));
    }
    return stops;
  }
}
