package org.tidewater.cli.scenario.secrets;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.store.LogPage;

/** Looks in a replica's files for the secret that opens a hash. No API gives secrets out. */
final class LogSearch {
  /** An attempt, at most one byte of direction, and a secret. */
  private static final int SPAN_BYTES = 73;

  private LogSearch() {}

  static boolean holdsSecret(Path directory, HashLock hash) {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).anyMatch(file -> holdsSecret(read(file), hash));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] read(Path file) {
    try {
      return LogPage.searchable(String.valueOf(file.getFileName()), Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return new byte[0]; // The replica has just reused it.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean holdsSecret(byte[] file, HashLock hash) {
    ByteWriter needle = new ByteWriter();
    hash.write(needle);
    String text = new String(file, StandardCharsets.ISO_8859_1);
    String wanted = new String(needle.toArray(), StandardCharsets.ISO_8859_1);
    for (int at = text.indexOf(wanted);
        at >= 0 && at + SPAN_BYTES <= file.length;
        at = text.indexOf(wanted, at + 1)) {
      for (int skipped = 0; skipped <= 1; skipped++) {
        ByteReader in = new ByteReader(file, at, SPAN_BYTES);
        in.readRaw(needle.size() + Long.BYTES + skipped);
        if (Secret.read(in).opens(hash)) {
          return true;
        }
      }
    }
    return false;
  }
}
