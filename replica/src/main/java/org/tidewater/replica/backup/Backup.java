package org.tidewater.replica.backup;

import java.io.IOException;
import java.io.OutputStream;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Position;

/**
 * A ledger frozen at one position. Any thread may write it out, while the ledger goes on: history
 * is sealed, and is read from the shelf a page at a time.
 */
public record Backup(Heading heading, Snapshot state, Shelf shelf) {
  /**
   * What a backup is of.
   *
   * @param booksMillis the log's clock at {@code position}
   */
  public record Heading(LedgerName ledger, Position position, long booksMillis) {
    byte[] toBytes() {
      ByteWriter out = new ByteWriter();
      ledger.write(out);
      position.write(out);
      return out.writeLong(booksMillis).toArray();
    }

    static Heading read(ByteReader in) {
      return new Heading(LedgerName.read(in), Position.read(in), in.readLong());
    }
  }

  /** Call it on the ledger's loop. */
  public static Backup of(Ledger ledger, Position applied) {
    Heading heading = new Heading(ledger.config().name(), applied, ledger.nowMillis());
    return new Backup(heading, ledger.freeze(), ledger.shelf());
  }

  /** The heading, the state, an empty block, and the pages. Call it once. */
  public void writeTo(OutputStream out) throws IOException {
    Blocks.Writer blocks = new Blocks.Writer(out);
    blocks.write(heading.toBytes());
    state.writeTo(blocks::write);
    blocks.write(new byte[0]);
    for (Extent extent : state.extents()) {
      for (long page = extent.first(); page < extent.end(); page++) {
        blocks.write(shelf.read(extent.series(), page));
      }
    }
  }
}
