package org.tidewater.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.wire.Sha256;

/**
 * A ledger at one moment, but for its sealed pages of history: a header, and then chunks of at most
 * 1 MiB. One that comes from {@link Ledger#freeze} is encoded as it is read, which any one thread
 * may do, once, while the ledger goes on.
 */
public final class Snapshot {
  /** For a copy that has only entries. */
  public static final Snapshot NONE = new Snapshot(List.of(), _ -> {});

  /** Takes each chunk in turn. None is empty, and nobody may change one. */
  public interface Sink {
    void take(byte[] chunk) throws IOException;
  }

  private final List<Extent> extents;
  private final Consumer<Consumer<byte[]>> source;

  Snapshot(List<Extent> extents, Consumer<Consumer<byte[]>> source) {
    this.extents = extents;
    this.source = source;
  }

  /** One that has been encoded already. */
  public static Snapshot of(List<byte[]> chunks) {
    return chunks.isEmpty()
        ? NONE
        : new Snapshot(SnapshotHeader.read(chunks.getFirst()).extents(), chunks::forEach);
  }

  /** The pages without which it is not whole. */
  public List<Extent> extents() {
    return extents;
  }

  /** Holds one chunk at a time. */
  public void writeTo(Sink sink) throws IOException {
    try {
      source.accept(chunk -> {
        try {
          sink.take(chunk);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** All of it on the heap. */
  public List<byte[]> chunks() {
    List<byte[]> chunks = new ArrayList<>();
    source.accept(chunks::add);
    return chunks;
  }

  /** Equal on replicas at one applied index. */
  public String hash() {
    MessageDigest digest = Sha256.newDigest();
    source.accept(digest::update);
    return HexFormat.of().formatHex(digest.digest());
  }
}
