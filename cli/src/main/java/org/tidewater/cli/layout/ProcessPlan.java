package org.tidewater.cli.layout;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;

/**
 * One process.
 *
 * @param replica which replica of each of its ledgers it holds, from 0
 */
public record ProcessPlan(String name, String operator, int replica, List<LoopPlan> loops) {
  public ProcessPlan {
    loops = List.copyOf(loops);
  }

  public List<LedgerName> ledgers() {
    return loops.stream().flatMap(loop -> loop.ledgers().stream()).toList();
  }

  /** The host name or IP address by which others reach it. */
  public String machine() {
    return loops.getFirst().peer().host();
  }
}
