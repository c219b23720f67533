package org.tidewater.server.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The S3-compatible store of a process's ledgers. Like {@link KeptBy}, it has a file of its own.
 *
 * @param historyMib the most disk that each ledger's history should take at a replica
 */
public record StoreSettings(
    int version,
    String endpoint,
    String region,
    String bucket,
    String accessKey,
    String secretKey,
    int historyMib) {
  public static final String FILE = "object-store.json";
  public static final int VERSION = 1;

  public StoreSettings {
    require(
        endpoint.matches("https?://[^/@\\s]+/?") && URI.create(endpoint).getHost() != null,
        "endpoint must be a URL with no path, such as https://s3.example:8333");
    require(region.matches("[\\w-]+"), "region must be a name, such as us-east-1");
    require(
        bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
        "bucket must be 3 to 63 small letters, digits, dots or hyphens");
    require(
        accessKey.matches("\\p{Graph}+") && secretKey.matches("\\p{Graph}+"),
        "accessKey and secretKey must be ASCII, with no spaces");
    require(historyMib > 0, "historyMib must be 1 or more");
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }

  /** Null if the process has no store. */
  public static @Nullable StoreSettings beside(Path configFile) throws IOException {
    Path file = configFile.resolveSibling(FILE);
    if (!Files.exists(file)) {
      return null;
    }
    LedgerKeys.requirePrivate(file);
    return ConfigFiles.read(file, StoreSettings.class, VERSION);
  }

  @Override
  public String toString() {
    return bucket + " at " + endpoint;
  }
}
