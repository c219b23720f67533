package org.tidewater.replica.log;

import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** A client's batch, encoded once where it was submitted and known to decode. */
public final class Requests {
  private final int count;
  private final byte[] encoded;

  private Requests(int count, byte[] encoded) {
    this.count = count;
    this.encoded = encoded;
    // A logged request that did not decode would halt every replica, at every restart.
    ByteReader in = new ByteReader(encoded);
    for (int i = 0; i < count; i++) {
      if (!(CommandCodec.read(in) instanceof Command.Request)) {
        throw new MalformedException("not a client's request");
      }
    }
    in.expectEnd();
  }

  public static Requests of(List<? extends Command.Request> requests) {
    ByteWriter out = new ByteWriter();
    requests.forEach(request -> CommandCodec.write(request, out));
    return new Requests(requests.size(), out.toArray());
  }

  public int count() {
    return count;
  }

  public int bytes() {
    return encoded.length;
  }

  public void write(ByteWriter out) {
    out.writeInt(count).writeBytes(encoded);
  }

  public static Requests read(ByteReader in) {
    return new Requests(in.readCount(), in.readBytes());
  }
}
