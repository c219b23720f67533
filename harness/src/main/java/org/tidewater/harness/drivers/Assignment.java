package org.tidewater.harness.drivers;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.workload.Trade;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/** The ledgers whose parties one driver speaks for, and how many drivers there are. */
record Assignment(Topology topology, Set<LedgerName> ledgers, int drivers, Pairing pairing) {
  /** A busy ledger fits more instructions into each request, so each costs its driver less. */
  private static final double WORK_EXPONENT = 0.8;

  /** Gives each ledger to one driver, and each driver about as much to do. */
  static List<Assignment> divide(
      Topology topology, List<Trade> trades, int drivers, Pairing pairing) {
    Map<LedgerName, int[]> counts = new HashMap<>();
    topology.names().forEach(name -> counts.put(name, new int[1]));
    for (Trade trade : trades) {
      requireNonNull(counts.get(trade.seller().ledger()))[0]++;
      requireNonNull(counts.get(trade.buyer().ledger()))[0]++;
    }
    List<LedgerName> busiestFirst = new ArrayList<>(topology.names());
    busiestFirst.sort(comparingDouble(name -> -requireNonNull(counts.get(name))[0]));
    List<Assignment> all =
        IntStream.range(0, drivers)
            .mapToObj(_ -> new Assignment(topology, new HashSet<>(), drivers, pairing))
            .toList();
    double[] work = new double[drivers];
    for (LedgerName ledger : busiestFirst) {
      int idlest =
          IntStream.range(0, drivers).boxed().min(comparingDouble(at -> work[at])).orElseThrow();
      work[idlest] += Math.pow(requireNonNull(counts.get(ledger))[0], WORK_EXPONENT);
      all.get(idlest).ledgers.add(ledger);
    }
    return all;
  }

  boolean hasPartyIn(Trade trade) {
    return ledgers.contains(trade.seller().ledger()) || ledgers.contains(trade.buyer().ledger());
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
