package org.tidewater.server.config;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that cannot be used. The message names the file and the setting. */
public final class ConfigException extends IOException {
  public ConfigException(Path file, String problem, @Nullable Throwable cause) {
    super(file + ": " + problem, cause);
  }
}
