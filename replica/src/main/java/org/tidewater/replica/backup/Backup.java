package org.tidewater.replica.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.tape.Chain;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.log.Position;

/**
 * A ledger frozen at one position. Any thread may write it out, while the ledger goes on: history
 * is sealed, and is read from the shelf a page at a time.
 */
public record Backup(
    Heading heading,
    Enclosures enclosures,
    Snapshot state,
    Shelf shelf,
    Map<Series, FrozenTape> tapes) {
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

  /**
   * What the process knew beside the books. The replica only carries it.
   *
   * @param owner tells this ledger from another network's of the same name; empty if not known
   * @param cards the operator's own and its neighbours'
   */
  public record Enclosures(String owner, List<String> cards) {
    public static final Enclosures NONE = new Enclosures("", List.of());

    void writeTo(Blocks.Writer blocks) throws IOException {
      blocks.write(new ByteWriter().writeString(owner).writeInt(cards.size()).toArray());
      for (String card : cards) {
        blocks.write(card.getBytes(UTF_8));
      }
    }

    static Enclosures read(Blocks.Reader blocks) throws IOException {
      ByteReader first = new ByteReader(blocks.read());
      String owner = first.readString();
      List<String> cards = new ArrayList<>();
      for (int left = first.readInt(); left > 0; left--) {
        cards.add(new String(blocks.read(), UTF_8));
      }
      return new Enclosures(owner, cards);
    }
  }

  /** Call it on the ledger's loop. */
  public static Backup of(LedgerReader ledger, Position applied) {
    Heading heading = new Heading(ledger.config().name(), applied, ledger.nowMillis());
    return new Backup(heading, Enclosures.NONE, ledger.freeze(), ledger.shelf(), ledger.tapes());
  }

  public Backup with(Enclosures enclosed) {
    return new Backup(heading, enclosed, state, shelf, tapes);
  }

  /** The heading, the enclosures, the state, an empty block, and the pages. Call it once. */
  public void writeTo(OutputStream out) throws IOException {
    writeTo(out, state.extents());
  }

  /** The same, with only these pages. */
  void writeTo(OutputStream out, List<Extent> carried) throws IOException {
    Runnable release = shelf.hold(carried);
    try {
      writeTo(new Blocks.Writer(out), carried);
    } finally {
      release.run();
    }
  }

  private void writeTo(Blocks.Writer blocks, List<Extent> carried) throws IOException {
    blocks.write(heading.toBytes());
    enclosures.writeTo(blocks);
    state.writeTo(blocks::write);
    blocks.write(new byte[0]);
    for (Extent extent : carried) {
      LongFunction<byte[]> pages = Chain.on(shelf, extent.series());
      for (long page = extent.first(); page < extent.end(); page++) {
        blocks.write(pages.apply(page));
      }
    }
  }
}
