package org.tidewater.server.peer;

import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.KeptBy;

/**
 * The first frame on a connection: which host dials, and which it means to reach. Any two releases
 * must read each other's, so fields are only ever added at its end.
 *
 * @param lowestLevel with {@code highestLevel}, the levels of the links that the dialler speaks
 */
public record Hello(
    HostId from, HostId to, String settingsDigest, int lowestLevel, int highestLevel) {
  private static final int VERSION = 1;

  /** One of this release. */
  public Hello(HostId from, HostId to, String settingsDigest) {
    this(
        from,
        to,
        settingsDigest,
        Dialect.OF_THIS_RELEASE.lowest(),
        Dialect.OF_THIS_RELEASE.highest());
  }

  /** A keeper has no link, and so needs no level. */
  boolean isUnderstood() {
    return from.equals(KeptBy.HOST)
        || to.equals(KeptBy.HOST)
        || Dialect.OF_THIS_RELEASE.sharesALevelWith(lowestLevel, highestLevel);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.writeString(from.value());
    out.writeString(to.value());
    out.writeString(settingsDigest);
    out.writeByte(lowestLevel).writeByte(highestLevel);
    return out.toArray();
  }

  static Hello decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    in.expectVersion(VERSION, "peer protocol");
    HostId from = new HostId(in.readString());
    HostId to = new HostId(in.readString());
    String digest = in.readString();
    return new Hello(from, to, digest, in.readByte(), in.readByte());
  }
}
