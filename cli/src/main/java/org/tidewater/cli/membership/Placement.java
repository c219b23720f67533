package org.tidewater.cli.membership;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LoopConfig;

/**
 * Where a new process runs. Its ports count up from the first: peers', then clients', for each
 * loop.
 */
record Placement(Address first) {
  private static final int DEFAULT_PORT = 7_400;
  private static final Pattern WITH_PORT = Pattern.compile(".*:\\d+");

  /** From {@code HOST} or {@code HOST:PORT}. */
  static Placement parse(String text) {
    return new Placement(
        Address.parse(WITH_PORT.matcher(text).matches() ? text : text + ":" + DEFAULT_PORT));
  }

  LoopPlan loop(int number, HostId host, List<LedgerName> ledgers) {
    return new LoopPlan(host, port(2 * number), port(2 * number + 1), ledgers);
  }

  /** The process listens on {@code listen} or, if that is null, on its machine's name. */
  static LoopConfig configure(LoopPlan loop, @Nullable String listen, List<LedgerEntry> ledgers) {
    String name = listen == null ? loop.peer().host() : listen;
    return new LoopConfig(
        loop.host(),
        Address.parse(name + ":" + loop.peer().port()),
        Address.parse(name + ":" + loop.api().port()),
        ledgers);
  }

  /** Throws if two loops, or a loop and a keeper, would listen at one address. */
  static void checkApart(List<ProcessPlan> processes, Collection<Address> keepers) {
    Set<Address> taken = new HashSet<>(keepers);
    for (ProcessPlan process : processes) {
      for (LoopPlan loop : process.loops()) {
        for (Address address : List.of(loop.peer(), loop.api())) {
          if (!taken.add(address)) {
            throw new IllegalArgumentException(
                address + " would be used twice; a replica takes its port and the next one");
          }
        }
      }
    }
  }

  Address port(int offset) {
    return new Address(first.host(), first.port() + offset);
  }
}
