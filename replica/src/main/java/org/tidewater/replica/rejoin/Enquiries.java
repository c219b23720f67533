package org.tidewater.replica.rejoin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.wire.LinkFrame;

/**
 * Tells neighbours this ledger's end of their link. A restored ledger goes on by these answers, so
 * each waits until a majority has confirmed that this leader is not a deposed one.
 */
final class Enquiries {
  private record Asker(LinkEnd end, int replica, long nonce) {}

  private final Ledger ledger;
  private final RaftGroup raft;
  private final Predicate<LedgerName> isWitnessTo;

  /** Only each neighbour's latest, so that none can fill it. */
  private final Map<LedgerName, Asker> arrived = new LinkedHashMap<>();

  private final List<Asker> confirming = new ArrayList<>();
  private boolean confirmed;

  Enquiries(Ledger ledger, RaftGroup raft, Predicate<LedgerName> isWitnessTo) {
    this.isWitnessTo = isWitnessTo;
    this.ledger = ledger;
    this.raft = raft;
  }

  void add(LinkEnd end, int replica, LinkFrame.Enquiry enquiry) {
    arrived.put(end.link().neighbour(), new Asker(end, replica, enquiry.nonce()));
  }

  void step() {
    if (confirmed) {
      confirmed = false;
      confirming.forEach(this::answer);
      confirming.clear();
    }
    if (confirming.isEmpty() && !arrived.isEmpty()) {
      confirming.addAll(arrived.values());
      arrived.clear();
      raft.confirmLeadership(() -> confirmed = true);
    }
  }

  private void answer(Asker asker) {
    if (ledger.recovery().stage() != Recovery.Stage.FROM_BACKUP) {
      LinkEnd end = asker.end();
      boolean witness = isWitnessTo.test(end.link().neighbour());
      end.reply(
          asker.replica(),
          new LinkFrame.Positions(asker.nonce(), end.held(), end.acknowledged(), witness));
    }
  }
}
