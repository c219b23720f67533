package org.tidewater.rigs.scenario.secrets;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.replica.store.LogPage;

/** Looks in a replica's files for the secret that opens a hash. No API gives secrets out. */
final class LogSearch {
  private static final int SECRET_BYTES = 32;

  /** Files are mostly padding. One random secret in 10^14 has more zeros than this. */
  private static final int MOST_ZEROS = 8;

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

  /** Tries every place, so that it rests on no message's layout. */
  private static boolean holdsSecret(byte[] file, HashLock hash) {
    int zeros = 0;
    for (int end = 1; end <= file.length; end++) {
      int start = end - SECRET_BYTES;
      zeros += (file[end - 1] == 0 ? 1 : 0) - (start > 0 && file[start - 1] == 0 ? 1 : 0);
      if (start >= 0
          && zeros <= MOST_ZEROS
          && Secret.read(new ByteReader(file, start, SECRET_BYTES)).opens(hash)) {
        return true;
      }
    }
    return false;
  }
}
