package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Path;

/** Runs a node's code on made-up work, so that it is compiled before real work comes. */
public interface Practice {
  /**
   * The folder is absent, and the caller deletes it afterwards. Throws unless its trades settle.
   */
  void run(Path scratch) throws IOException;
}
