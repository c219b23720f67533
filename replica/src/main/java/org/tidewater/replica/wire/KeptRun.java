package org.tidewater.replica.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Position;

/**
 * A keeper's account of one run: a base, and the log that follows it.
 *
 * @param label shows which key and which rules it was written with
 * @param taken a group whose disks all lacked some of it has closed it
 * @param term the latest in which a leader wrote to it
 * @param base absent until the first has arrived whole
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record KeptRun(
    CoverTag tag,
    byte[] label,
    Status status,
    boolean taken,
    int term,
    Position committed,
    Position last,
    @Nullable Base base) {
  /** A run leaves the first for one of the others, for good. */
  public enum Status {
    OPEN,
    /** It takes nothing more, and holds all that the keeper acknowledged. */
    CLOSED,
    /** It was open when the keeper crashed or found damage, so its end may be missing. */
    BROKEN
  }

  /** Numbered parts that are stored and deleted together. */
  public record Bundle(long id, int parts) {
    public void write(ByteWriter out) {
      out.writeLong(id).writeInt(parts);
    }

    public static Bundle read(ByteReader in) {
      return new Bundle(in.readLong(), in.readInt());
    }
  }

  /** A ledger at one position. Some of its bundles may have come with earlier bases. */
  public record Base(Position position, List<Bundle> bundles, byte[] contents) {
    public Base {
      if (bundles.isEmpty()) {
        throw new IllegalArgumentException("a base has a bundle");
      }
    }

    public void write(ByteWriter out) {
      position.write(out);
      out.writeList(bundles, Bundle::write).writeBytes(contents);
    }

    public static Base read(ByteReader in) {
      return new Base(Position.read(in), in.readList(Bundle::read), in.readBytes());
    }
  }

  public void write(ByteWriter out) {
    tag.write(out);
    out.writeBytes(label).writeEnum(status).writeBoolean(taken).writeInt(term);
    committed.write(out);
    last.write(out);
    out.writeNullable(base, Base::write);
  }

  public static KeptRun read(ByteReader in) {
    return new KeptRun(
        CoverTag.read(in),
        in.readBytes(),
        in.readEnum(Status.values()),
        in.readBoolean(),
        in.readInt(),
        Position.read(in),
        Position.read(in),
        in.readNullable(Base::read));
  }
}
