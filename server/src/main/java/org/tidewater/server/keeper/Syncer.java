package org.tidewater.server.keeper;

import java.io.IOException;
import java.nio.file.Path;

/** Makes a file's contents, or a folder's names, durable. Any thread may call it. */
@FunctionalInterface
interface Syncer {
  void sync(Path path) throws IOException;
}
