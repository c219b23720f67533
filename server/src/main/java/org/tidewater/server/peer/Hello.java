package org.tidewater.server.peer;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.HostId;

/** The first frame on a connection: which host dials, and which it means to reach. */
public record Hello(HostId from, HostId to, String settingsDigest) {
  private static final int VERSION = 1;

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.writeString(from.value());
    out.writeString(to.value());
    out.writeString(settingsDigest);
    return out.toArray();
  }

  static Hello decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    in.expectVersion(VERSION, "peer protocol");
    return new Hello(new HostId(in.readString()), new HostId(in.readString()), in.readString());
  }
}
