package org.tidewater.ledger.migration;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** An open instruction, as releases up to 0.3.0 knew it. What a version lacks is zero. */
record OldInstruction(
    long number,
    String client,
    String reference,
    OldOrder order,
    HashLock hash,
    @Nullable Secret secret,
    long tag,
    Progress progress,
    int failures,
    long restsUntilMillis,
    long timerMillis,
    Hold hold,
    boolean shadowed,
    int priority,
    Timeline timeline,
    long priorityRevision,
    Patience patience) {
  record Progress(
      boolean expecting,
      @Nullable Cutoff outgoingLock,
      @Nullable Cutoff incomingLock,
      boolean paid,
      boolean received,
      boolean cancelling,
      boolean finished) {
    private static Progress read(ByteReader in) {
      return new Progress(
          in.readBoolean(),
          in.readNullable(Cutoff::read),
          in.readNullable(Cutoff::read),
          in.readBoolean(),
          in.readBoolean(),
          in.readBoolean(),
          in.readBoolean());
    }

    private void write(ByteWriter out) {
      out.writeBoolean(expecting);
      out.writeNullable(outgoingLock, Cutoff::write).writeNullable(incomingLock, Cutoff::write);
      out.writeBoolean(paid).writeBoolean(received).writeBoolean(cancelling).writeBoolean(finished);
    }
  }

  /** {@code top} is that of the sub-tree whose credential placed it, or null for the whole. */
  record Hold(boolean placed, @Nullable String top, long revision) {
    private static Hold read(ByteReader in) {
      boolean placed = in.readBoolean();
      return new Hold(
          placed, placed ? in.readNullable(ByteReader::readString) : null, in.readLong());
    }

    private void write(ByteWriter out) {
      out.writeBoolean(placed);
      if (placed) {
        out.writeNullable(top, (path, to) -> to.writeString(path));
      }
      out.writeLong(revision);
    }
  }

  record Timeline(
      long instructedMillis,
      long expiryMillis,
      long fundedMillis,
      int attempts,
      long lockedMillis,
      long cutoffMillis,
      long rungMillis) {
    private static Timeline read(ByteReader in) {
      return new Timeline(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readInt(),
          in.readLong(),
          in.readLong(),
          in.readLong());
    }

    private void write(ByteWriter out) {
      out.writeLong(instructedMillis).writeLong(expiryMillis).writeLong(fundedMillis);
      out.writeInt(attempts).writeLong(lockedMillis).writeLong(cutoffMillis).writeLong(rungMillis);
    }
  }

  record Patience(long stalledMillis, long passMillis, boolean awaited, int timesGivenWay) {
    private static final Patience NONE = new Patience(0, 0, false, 0);
  }

  /** Whether it has sent an EXPECT, maybe long after it was instructed. */
  boolean mayHaveAskedLate() {
    return progress.expecting
        && progress.incomingLock == null
        && !progress.received
        && !progress.finished
        && order.scope() == 0
        && (order.notBeforeMillis() > timeline.instructedMillis || hold.revision != 0);
  }

  static OldInstruction read(ByteReader in, int version) {
    return new OldInstruction(
        in.readLong(),
        in.readString(),
        in.readString(),
        OldOrder.read(in),
        HashLock.read(in),
        in.readNullable(Secret::read),
        version < 2 ? 0 : in.readLong(),
        Progress.read(in),
        in.readByte(),
        in.readLong(),
        in.readLong(),
        Hold.read(in),
        in.readBoolean(),
        in.readByte(),
        Timeline.read(in),
        in.readLong(),
        version < 3
            ? Patience.NONE
            : new Patience(in.readLong(), in.readLong(), in.readBoolean(), in.readByte()));
  }

  /** In the layout of version 3. */
  void write(ByteWriter out, long restsUntilMillis) {
    writeTerms(out, restsUntilMillis, timerMillis);
    out.writeLong(patience.stalledMillis).writeLong(patience.passMillis);
    out.writeBoolean(patience.awaited).writeByte(patience.timesGivenWay);
  }

  /** All but its patience. */
  void writeTerms(ByteWriter out, long restsUntilMillis, long timerMillis) {
    order.write(hash, out.writeLong(number).writeString(client).writeString(reference));
    hash.write(out);
    progress.write(out.writeNullable(secret, Secret::write).writeLong(tag));
    hold.write(out.writeByte(failures).writeLong(restsUntilMillis).writeLong(timerMillis));
    timeline.write(out.writeBoolean(shadowed).writeByte(priority));
    out.writeLong(priorityRevision);
  }
}
