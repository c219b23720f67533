package org.tidewater.rigs.scenario.route;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/** One party six deep in both trees, and another directly under the roots. */
public final class DeepRoute {
  public static final LedgerName DEEP = new LedgerName("deep-party");
  public static final LedgerName NEAR = new LedgerName("near-party");

  /** From the root down to {@link #DEEP}, as is {@link #CASH}. */
  public static final List<LedgerName> SECURITIES = path("depository", "custodian");

  public static final List<LedgerName> CASH = path("central-bank", "bank");

  private DeepRoute() {}

  private static List<LedgerName> path(String root, String tier) {
    return Stream.of(root, tier + "-1", tier + "-2", tier + "-3", tier + "-4", DEEP.value())
        .map(LedgerName::new)
        .toList();
  }

  public static Topology topology() {
    List<Member> members = new ArrayList<>();
    members.add(new Member(SECURITIES.getFirst(), LedgerKind.DEPOSITORY, null, null));
    members.add(new Member(CASH.getFirst(), LedgerKind.CENTRAL_BANK, null, null));
    for (int hop = 1; hop < CASH.size() - 1; hop++) {
      members.add(
          new Member(SECURITIES.get(hop), LedgerKind.CUSTODIAN, SECURITIES.get(hop - 1), null));
      members.add(new Member(CASH.get(hop), LedgerKind.BANK, null, CASH.get(hop - 1)));
    }
    int last = CASH.size() - 2;
    members.add(new Member(DEEP, LedgerKind.INSTITUTION, SECURITIES.get(last), CASH.get(last)));
    members.add(new Member(NEAR, LedgerKind.INSTITUTION, SECURITIES.getFirst(), CASH.getFirst()));
    return new Topology(members);
  }
}
