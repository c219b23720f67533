package org.tidewater.server.disk;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.zip.ZipException;

/**
 * A read, write or sync of the data failed. Linux reports a lost write only once, so the next start
 * could succeed on data that is not on the disk: a person must look first.
 */
public final class DiskFailedException extends IOException {
  private static final long serialVersionUID = 1;

  interface Call<T> {
    T run() throws IOException;
  }

  public interface Action {
    void run() throws IOException;
  }

  private DiskFailedException(IOException cause) {
    super("the disk failed: " + cause, cause);
  }

  /** Whether this is one, or came of one. */
  public static boolean isBehind(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DiskFailedException) {
        return true;
      }
    }
    return false;
  }

  /** Any failure is the disk's, but for a want of permission, or an archive that came damaged. */
  static <T> T around(Call<T> call) throws IOException {
    try {
      return call.run();
    } catch (AccessDeniedException | ZipException e) {
      throw e;
    } catch (IOException e) {
      throw new DiskFailedException(e);
    }
  }

  public static void during(Action action) throws IOException {
    around(() -> {
      action.run();
      return true;
    });
  }
}
