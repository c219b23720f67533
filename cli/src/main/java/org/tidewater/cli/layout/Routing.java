package org.tidewater.cli.layout;

import java.io.IOException;
import org.tidewater.server.config.Address;

/** Where one process dials another's loop. A fault injector puts its proxies here. */
public interface Routing {
  Routing DIRECT = (_, _, loop) -> loop.peer();

  /**
   * Asked once for each pair that may talk, as the configuration is written. Packets go only from
   * the end that dials, so blocking one such address is a one-way partition.
   */
  Address dial(ProcessPlan from, ProcessPlan to, LoopPlan loop) throws IOException;
}
