package org.tidewater.ledger.book;

import org.tidewater.protocol.wire.ByteWriter;

/**
 * An account as it was at one moment, for a journal on another thread. It costs no load but the
 * account's row, since a name's bytes never change and are read only if they are written.
 */
public final class DetachedAccount implements Postable {
  private final int id;
  private final byte[] page;
  private final long name;
  private final int trailEnd;
  private final LaterTrails later;

  DetachedAccount(int id, byte[] page, long name, int trailEnd, LaterTrails later) {
    this.id = id;
    this.page = page;
    this.name = name;
    this.trailEnd = trailEnd;
    this.later = later;
  }

  @Override
  public int id() {
    return id;
  }

  @Override
  public int pathHash() {
    return AccountNames.hashIn(name);
  }

  @Override
  public void writePath(ByteWriter out) {
    AccountNames.write(page, name, out);
  }

  @Override
  public int extendPostings(int stretch) {
    return later.extend(id, stretch, trailEnd);
  }
}
