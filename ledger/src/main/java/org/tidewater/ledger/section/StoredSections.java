package org.tidewater.ledger.section;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * A snapshot's sections as bytes. Each chunk is a run of pieces, and each piece has its section's
 * tag, so a section is written as a stream and read with no copy. An empty tag ends the last chunk.
 */
public final class StoredSections {
  /** With its header an array of a whole MiB would take two of the collector's regions. */
  private static final int CHUNK_BYTES = (1 << 20) - 1_024;

  private static final int PIECE_BYTES = CHUNK_BYTES - 256;
  private static final String END = "";

  private final Map<String, List<ByteBuffer>> pieces = new LinkedHashMap<>();

  /** Takes every section as it is now. The result makes the chunks, on any one thread. */
  public static Consumer<Consumer<byte[]>> freeze(List<Section> sections) {
    SequencedMap<String, Frozen> frozen = new LinkedHashMap<>();
    for (Section section : sections) {
      if (frozen.put(section.tag(), section.freezer().get()) != null) {
        throw new IllegalStateException("two sections have the tag " + section.tag());
      }
    }
    return chunks -> write(frozen, chunks);
  }

  private static void write(Map<String, Frozen> sections, Consumer<byte[]> chunks) {
    ByteWriter chunk = ByteWriter.inChunks(CHUNK_BYTES, chunks);
    sections.forEach((tag, section) ->
        inPieces(
            section,
            piece -> {
              // Leaves room for the end, too.
              if (chunk.size() + tag.length() + piece.length + 3 * Integer.BYTES > CHUNK_BYTES) {
                chunks.accept(chunk.toArray());
                chunk.clear();
              }
              chunk.writeString(tag).writeBytes(piece);
            }));
    chunks.accept(chunk.writeString(END).toArray());
  }

  private static void inPieces(Frozen section, Consumer<byte[]> pieces) {
    ByteWriter out = ByteWriter.inChunks(PIECE_BYTES, pieces);
    section.writeTo(out);
    pieces.accept(out.toArray());
  }

  public static StoredSections of(List<byte[]> chunks) {
    StoredSections stored = new StoredSections();
    for (byte[] chunk : chunks) {
      for (ByteReader in = new ByteReader(chunk); in.remaining() > 0; ) {
        String tag = in.readString();
        if (tag.equals(END)) {
          in.expectEnd();
          return stored;
        }
        stored
            .pieces
            .computeIfAbsent(tag, _ -> new ArrayList<>())
            .add(in.share(in.readInt(), (all, from, to) -> ByteBuffer.wrap(all, from, to - from)));
      }
    }
    throw new MalformedException("the snapshot is cut short");
  }

  public boolean has(String tag) {
    return pieces.containsKey(tag);
  }

  public ByteReader read(String tag) {
    return ByteReader.ofChunks(requireNonNull(pieces.get(tag), tag));
  }

  /** Adds a section or replaces it. The content may read the one that it replaces. */
  public void put(String tag, Frozen content) {
    List<ByteBuffer> written = new ArrayList<>();
    inPieces(content, piece -> written.add(ByteBuffer.wrap(piece)));
    pieces.put(tag, written);
  }

  /** Its part then starts empty. */
  public void remove(String tag) {
    pieces.remove(tag);
  }

  /** Fills the sections in their order. Refuses a tag that none has, before it fills any. */
  public void restore(List<Section> sections) {
    Set<String> unknown = new TreeSet<>(pieces.keySet());
    sections.forEach(section -> unknown.remove(section.tag()));
    if (!unknown.isEmpty()) {
      throw new MalformedException(
          "the snapshot has sections that this release does not know for such a ledger: "
              + String.join(", ", unknown));
    }
    for (Section section : sections) {
      if (has(section.tag())) {
        ByteReader in = read(section.tag());
        try {
          section.restorer().accept(in);
          in.expectEnd();
        } catch (MalformedException e) {
          throw new MalformedException(e.getMessage() + ", in the section " + section.tag());
        }
      }
    }
  }
}
