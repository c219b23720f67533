package org.tidewater.simulator.layout;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Draws a topology one ledger at a time, starting from the two roots. */
public final class TopologyBuilder {
  public static final String DEPOSITORY = "meridian";
  public static final String CENTRAL_BANK = "caldera";
  public static final Asset SHARES = Asset.of("US0378331005");
  public static final Asset CASH = Asset.of("USD");

  private final List<Member> members = new ArrayList<>();

  public TopologyBuilder() {
    add(DEPOSITORY, LedgerKind.DEPOSITORY, null, null);
    add(CENTRAL_BANK, LedgerKind.CENTRAL_BANK, null, null);
  }

  /** Institutions such as "alice", each under its own "alice-custodian" and "alice-bank". */
  public static TopologyBuilder ofInstitutions(String... names) {
    TopologyBuilder sketch = new TopologyBuilder();
    for (String name : names) {
      sketch
          .custodian(name + "-custodian", DEPOSITORY)
          .bank(name + "-bank", CENTRAL_BANK)
          .institution(name, name + "-custodian", name + "-bank");
    }
    return sketch;
  }

  public TopologyBuilder custodian(String name, String parent) {
    return add(name, LedgerKind.CUSTODIAN, new LedgerName(parent), null);
  }

  public TopologyBuilder bank(String name, String parent) {
    return add(name, LedgerKind.BANK, null, new LedgerName(parent));
  }

  public TopologyBuilder institution(String name, String custodian, String bank) {
    return add(name, LedgerKind.INSTITUTION, new LedgerName(custodian), new LedgerName(bank));
  }

  public TopologyBuilder fund(String name, String institution) {
    return institution(name, institution, institution);
  }

  public Topology topology() {
    return new Topology(members);
  }

  private TopologyBuilder add(
      String name, LedgerKind kind, @Nullable LedgerName securities, @Nullable LedgerName cash) {
    members.add(new Member(new LedgerName(name), kind, securities, cash));
    return this;
  }
}
