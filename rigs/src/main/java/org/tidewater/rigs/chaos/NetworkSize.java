package org.tidewater.rigs.chaos;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/** The networks that a run can use. Each replica is its own process. */
enum NetworkSize {
  TINY,
  SMALL;

  private static final int CORES_FOR_SMALL = 6;
  private static final long BYTES_FOR_SMALL = 12_000_000_000L;

  static NetworkSize toFitThisMachine() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Runtime.getRuntime().availableProcessors() >= CORES_FOR_SMALL
            && memory >= BYTES_FOR_SMALL
        ? SMALL
        : TINY;
  }

  int dealsPerSecond() {
    return this == TINY ? 12 : 48;
  }

  /** Names get a suffix, so that none is part of another or turns up in a file by chance. */
  Topology topology() {
    Topology plain = this == TINY ? Networks.tiny() : Networks.small();
    return new Topology(
        plain.members().stream()
            .map(member ->
                new Member(
                    requireNonNull(suffixed(member.name())),
                    member.kind(),
                    suffixed(member.securitiesParent()),
                    suffixed(member.cashParent())))
            .toList());
  }

  private static @Nullable LedgerName suffixed(@Nullable LedgerName name) {
    return name == null ? null : new LedgerName(name + "-ledger");
  }
}
