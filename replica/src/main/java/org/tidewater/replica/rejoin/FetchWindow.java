package org.tidewater.replica.rejoin;

import org.tidewater.ledger.tape.Extent;
import org.tidewater.replica.wire.PeerMessage;

/**
 * How much to ask a peer for at once, and how long to wait before asking again. Both follow the
 * time that the last round took. On a slow link, fixed ones would queue each answer behind the
 * repeats of the one before, and the leader's heartbeats behind them all.
 */
final class FetchWindow {
  /** A link of 300 kbit/s carries one in half a second. */
  static final int SLICE_BYTES = 16 << 10;

  static final int MOST_SLICES = 64;

  private static final int LEAST_WAIT_MILLIS = 300;

  private static final int MOST_WAIT_MILLIS = 2_000;

  /** A round is kept between this and twice this longer than one of a single slice. */
  private static final int ROUND_MILLIS = 300;

  /** The same where the peer's own work matters more, since that waits while a round is served. */
  private static final int GENTLE_ROUND_MILLIS = 15;

  private static final int LONGEST_REST_MILLIS = 200;

  private boolean gentle;
  private long restMillis;
  private int slices = 1;
  private long beganMillis;
  private long singleMillis;
  private long waitMillis = LEAST_WAIT_MILLIS;

  /** A gentle window leaves a slow peer most of its time. A quick one is hardly held back. */
  void setGentle(boolean wanted) {
    gentle = wanted;
  }

  /** How long to wait before the next round. */
  long restMillis() {
    return restMillis;
  }

  int slices() {
    return slices;
  }

  /** For as many of these pages as it has room for. */
  PeerMessage.PageRequest request(Extent wanted, int pageBytes) {
    long end = wanted.first() + Math.ceilDiv(slices * SLICE_BYTES, pageBytes);
    return new PeerMessage.PageRequest(
        new Extent(wanted.series(), wanted.first(), Math.min(end, wanted.end())));
  }

  /** Whether several full rounds together would keep a heartbeat waiting no longer than one may. */
  boolean isFast() {
    return !gentle && slices == MOST_SLICES && waitMillis < LEAST_WAIT_MILLIS + ROUND_MILLIS / 2;
  }

  long waitMillis() {
    return waitMillis;
  }

  void begin(long nowMillis) {
    beganMillis = nowMillis;
  }

  void end(long nowMillis) {
    long tookMillis = nowMillis - beganMillis;
    singleMillis = slices == 1 ? tookMillis : singleMillis;
    long roundMillis = gentle ? GENTLE_ROUND_MILLIS : ROUND_MILLIS;
    restMillis =
        gentle
            ? Math.clamp(4 * (tookMillis - singleMillis - roundMillis), 0, LONGEST_REST_MILLIS)
            : 0;
    if (tookMillis - singleMillis < roundMillis) {
      slices = Math.min(2 * slices, MOST_SLICES);
    } else if (tookMillis - singleMillis > 2 * roundMillis) {
      slices = Math.max(slices / 2, 1);
    }
    waitMillis = Math.min(LEAST_WAIT_MILLIS + 2 * tookMillis, MOST_WAIT_MILLIS);
  }

  void timedOut() {
    slices = Math.max(slices / 2, 1);
    waitMillis = Math.min(waitMillis * 3 / 2, MOST_WAIT_MILLIS);
  }
}
