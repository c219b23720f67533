package org.tidewater.replica.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.seal.LedgerKey;

/**
 * A {@link Backup}, encrypted in pieces. Only its label is in clear, and checksums show damage even
 * to a reader without the key. Each piece is bound to the one before it, and an empty one ends
 * them.
 */
public final class SealedBackup {
  private static final int MAGIC = 0x54574253; // "TWBS"
  private static final byte[] TOKEN_CONTEXT = "reach".getBytes(UTF_8);
  private static final int PIECE_BYTES = 64 << 10;

  private final Blocks.Reader blocks;
  private final Backup.Heading heading;
  private final String owner;
  private final long keyId;
  private final Increment increment;
  private final byte[] label;

  private SealedBackup(InputStream in) throws IOException {
    blocks = new Blocks.Reader(in, MAGIC);
    label = blocks.read();
    ByteReader fields = new ByteReader(label);
    heading = Backup.Heading.read(fields);
    owner = fields.readString();
    keyId = fields.readLong();
    increment = Increment.read(fields);
  }

  /** Null, with nothing consumed, if the stream is not one. It must support marks. */
  static @Nullable SealedBackup startOf(InputStream in) throws IOException {
    in.mark(Integer.BYTES);
    byte[] start = in.readNBytes(Integer.BYTES);
    in.reset();
    return start.length == Integer.BYTES && ByteBuffer.wrap(start).getInt() == MAGIC
        ? new SealedBackup(in)
        : null;
  }

  /** Call it once for a backup, on any thread. */
  public static void write(Backup backup, LedgerKey key, RandomGenerator random, OutputStream out)
      throws IOException {
    write(backup, "", key, random, out);
  }

  /** The same, less the history that the backup with this token has, if it is this ledger's. */
  public static void write(
      Backup backup, String since, LedgerKey key, RandomGenerator random, OutputStream out)
      throws IOException {
    Sealer sealer = key.sealer(LedgerKey.Use.BACKUP, random);
    Increment increment = increment(backup, since, sealer);
    byte[] heading = backup.heading().toBytes();
    ByteWriter label = new ByteWriter().writeRaw(heading, 0, heading.length);
    increment.write(label.writeString(backup.enclosures().owner()).writeLong(key.id()));
    Blocks.Writer blocks = new Blocks.Writer(out, MAGIC);
    blocks.write(label.toArray());
    Sealing pieces = new Sealing(blocks, sealer, label.toArray());
    backup.writeTo(pieces, increment.carried());
    pieces.finish();
  }

  /** Returns the text, or throws if it cannot be a token. */
  public static String checkToken(String text) {
    var _ = Base64.getUrlDecoder().decode(text);
    return text;
  }

  private static Increment increment(Backup backup, String since, Sealer sealer) {
    List<Extent> needed = backup.state().extents();
    List<Extent> carried =
        sealer
            .open(TOKEN_CONTEXT, Base64.getUrlDecoder().decode(since))
            .map(reach -> Reach.read(new ByteReader(reach)).newIn(backup))
            .orElse(needed);
    byte[] token = sealer.seal(TOKEN_CONTEXT, Reach.of(backup).toBytes());
    return new Increment(
        needed,
        carried,
        Base64.getUrlEncoder().withoutPadding().encodeToString(token),
        carried.equals(needed) ? "" : since);
  }

  Backup.Heading heading() {
    return heading;
  }

  Increment increment() {
    return increment;
  }

  String owner() {
    return owner;
  }

  /** Reads to the end without the key, and throws unless all is there. */
  void verify() throws IOException {
    while (blocks.read().length > LedgerKey.OVERHEAD_BYTES) {
      // Reading checks it.
    }
    blocks.expectEnd();
  }

  InputStream open(LedgerKey key) throws IOException {
    if (key.id() != keyId) {
      throw new IOException(
          "the backup was encrypted with the ledger key %s, and this is the key %s; use the key that %s had when it was backed up"
              .formatted(LedgerKey.nameOf(keyId), key, heading.ledger()));
    }
    return new Opening(blocks, key.opener(LedgerKey.Use.BACKUP), label);
  }

  /** Its salt and count, which no other piece has. */
  private static byte[] linkTo(byte[] sealed) {
    return Arrays.copyOf(sealed, LedgerKey.OVERHEAD_BYTES);
  }

  private static final class Sealing extends OutputStream {
    private final Blocks.Writer blocks;
    private final Sealer sealer;
    private final ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
    private byte[] context;

    Sealing(Blocks.Writer blocks, Sealer sealer, byte[] label) {
      this.blocks = blocks;
      this.sealer = sealer;
      context = label;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        if (!piece.hasRemaining()) {
          sealPiece();
        }
        int count = Math.min(length - done, piece.remaining());
        piece.put(bytes, offset + done, count);
        done += count;
      }
    }

    void finish() throws IOException {
      sealPiece();
      // The empty one.
      sealPiece();
    }

    private void sealPiece() throws IOException {
      byte[] plain = new byte[piece.flip().remaining()];
      piece.get(plain).clear();
      byte[] sealed = sealer.seal(context, plain);
      blocks.write(sealed);
      context = linkTo(sealed);
    }
  }

  private static final class Opening extends InputStream {
    private final Blocks.Reader blocks;
    private final BiFunction<byte[], byte[], Optional<byte[]>> opener;
    private ByteBuffer piece = ByteBuffer.allocate(0);
    private byte[] context;
    private boolean ended;

    Opening(
        Blocks.Reader blocks, BiFunction<byte[], byte[], Optional<byte[]>> opener, byte[] label) {
      this.blocks = blocks;
      this.opener = opener;
      context = label;
    }

    @Override
    public int read() throws IOException {
      return hasMore() ? Byte.toUnsignedInt(piece.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (length == 0) {
        return 0;
      } else if (!hasMore()) {
        return -1;
      }
      int count = Math.min(length, piece.remaining());
      piece.get(into, offset, count);
      return count;
    }

    private boolean hasMore() throws IOException {
      if (!piece.hasRemaining() && !ended) {
        byte[] sealed = blocks.read();
        piece = ByteBuffer.wrap(opener.apply(context, sealed).orElseThrow(Blocks::damaged));
        context = linkTo(sealed);
        ended = !piece.hasRemaining();
        if (ended) {
          blocks.expectEnd();
        }
      }
      return !ended;
    }
  }
}
