package org.tidewater.server.peer;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.HostId;

/** The first frame on a connection: which host dials, and which it means to reach. */
record Hello(HostId from, HostId to) {
  private static final int VERSION = 1;

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.writeString(from.value());
    out.writeString(to.value());
    return out.toArray();
  }

  static Hello decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    int version = in.readByte();
    if (version != VERSION) {
      throw new MalformedException("peer protocol version " + version + " is not " + VERSION);
    }
    return new Hello(new HostId(in.readString()), new HostId(in.readString()));
  }
}
