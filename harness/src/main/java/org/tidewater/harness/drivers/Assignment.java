package org.tidewater.harness.drivers;

import static java.util.Comparator.comparingDouble;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/** The ledgers whose parties one driver speaks for, and how many drivers there are. */
record Assignment(Topology topology, Set<LedgerName> ledgers, int drivers, Pairing pairing) {
  /** A busy ledger fits more instructions into each request, so each costs its driver less. */
  private static final double WORK_EXPONENT = 0.8;

  /** Gives each ledger to one driver, and each driver about as much to do. */
  static List<Assignment> divide(Workload workload, int drivers, Pairing pairing) {
    Topology topology = workload.topology();
    Map<LedgerName, Long> sides = workload.traffic().sides();
    List<LedgerName> busiestFirst = new ArrayList<>(topology.names());
    busiestFirst.sort(comparingDouble(name -> -sides.getOrDefault(name, 0L)));
    List<Assignment> all =
        IntStream.range(0, drivers)
            .mapToObj(_ -> new Assignment(topology, new HashSet<>(), drivers, pairing))
            .toList();
    double[] work = new double[drivers];
    for (LedgerName ledger : busiestFirst) {
      int idlest =
          IntStream.range(0, drivers).boxed().min(comparingDouble(at -> work[at])).orElseThrow();
      work[idlest] += Math.pow(sides.getOrDefault(ledger, 0L), WORK_EXPONENT);
      all.get(idlest).ledgers.add(ledger);
    }
    return all;
  }

  boolean hasPartyIn(Trades trades, int trade) {
    return ledgers.contains(trades.sellerLedger(trade))
        || ledgers.contains(trades.buyerLedger(trade));
  }

  void writeTo(DataOutputStream out) throws IOException {
    out.writeInt(topology.members().size());
    for (Member member : topology.members()) {
      out.writeUTF(member.name().value());
      out.writeUTF(member.kind().name());
      out.writeUTF(Objects.toString(member.securitiesParent(), ""));
      out.writeUTF(Objects.toString(member.cashParent(), ""));
      out.writeBoolean(ledgers.contains(member.name()));
    }
    out.writeInt(drivers);
    out.writeUTF(pairing.name());
  }

  static Assignment read(DataInputStream in) throws IOException {
    List<Member> members = new ArrayList<>();
    Set<LedgerName> own = new HashSet<>();
    for (int left = in.readInt(); left > 0; left--) {
      LedgerName name = new LedgerName(in.readUTF());
      members.add(new Member(name, LedgerKind.valueOf(in.readUTF()), parent(in), parent(in)));
      if (in.readBoolean()) {
        own.add(name);
      }
    }
    return new Assignment(new Topology(members), own, in.readInt(), Pairing.valueOf(in.readUTF()));
  }

  private static @Nullable LedgerName parent(DataInputStream in) throws IOException {
    String name = in.readUTF();
    return name.isEmpty() ? null : new LedgerName(name);
  }
}
