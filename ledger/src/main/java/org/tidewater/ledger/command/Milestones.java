package org.tidewater.ledger.command;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A trade's or a transfer's milestones, by the log's clock. Each is 0 until it is reached.
 *
 * @param expiryMillis after which no attempt starts
 * @param fundedMillis when it was first funded, due and not held, which is before any pause
 * @param attempts how many have held a lock here; the last three times are the latest one's
 * @param rungMillis when this ledger is due to have booked that attempt
 */
public record Milestones(
    long instructedMillis,
    long expiryMillis,
    long fundedMillis,
    int attempts,
    long lockedMillis,
    long cutoffMillis,
    long rungMillis) {

  public void write(ByteWriter out) {
    out.writeLong(instructedMillis)
        .writeLong(expiryMillis)
        .writeLong(fundedMillis)
        .writeInt(attempts);
    out.writeLong(lockedMillis).writeLong(cutoffMillis).writeLong(rungMillis);
  }

  public static Milestones read(ByteReader in) {
    return new Milestones(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }
}
