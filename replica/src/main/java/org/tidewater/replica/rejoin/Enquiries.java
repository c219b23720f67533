package org.tidewater.replica.rejoin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.link.Link;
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
  private record Asker(LinkEnd end, int replica, LinkFrame.Enquiry enquiry) {}

  private final LedgerReader ledger;
  private final RaftGroup raft;
  private final BooleanSupplier isOpen;
  private final Predicate<LedgerName> isUnprovedTo;

  /** Only each neighbour's latest, so that none can fill it. */
  private final Map<LedgerName, Asker> arrived = new LinkedHashMap<>();

  private final List<Asker> confirming = new ArrayList<>();
  private boolean confirmed;

  Enquiries(
      LedgerReader ledger,
      RaftGroup raft,
      BooleanSupplier isOpen,
      Predicate<LedgerName> isUnprovedTo) {
    this.isUnprovedTo = isUnprovedTo;
    this.isOpen = isOpen;
    this.ledger = ledger;
    this.raft = raft;
  }

  void add(LinkEnd end, int replica, LinkFrame.Enquiry enquiry) {
    arrived.put(end.link().neighbour(), new Asker(end, replica, enquiry));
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
    if (ledger.recovery().stage() != Recovery.Stage.FROM_BACKUP
        && asker.end().link().state() != Link.State.SHUT) {
      LinkEnd end = asker.end();
      boolean witness = isWitness(end.link(), asker.enquiry().restored());
      end.reply(
          asker.replica(),
          new LinkFrame.Positions(
              asker.enquiry().nonce(), end.held(), end.acknowledged(), witness));
    }
  }

  private boolean isWitness(Link link, boolean toRestored) {
    Recovery recovery = ledger.recovery();
    if (!recovery.isWitnessTo(link.neighbour())
        || (toRestored
            && (isUnprovedTo.test(link.neighbour()) || recovery.protection().isReloaded()))) {
      return false;
    }
    boolean unconfirmed = !isOpen.getAsBoolean() || (toRestored && recovery.awaitsParent());
    if (!recovery.isServing() || !unconfirmed) {
      return true;
    }
    // It has restarted, and has yet to hear its parents. One of them may be waiting for it in turn.
    return ledger.config().trusts(link.neighbour()) && !(toRestored && mayBeEmpty(link));
  }

  /** Replicas that start on empty disks look like a new ledger, which has taken no request yet. */
  boolean mayBeEmpty(Link link) {
    return link.sent() == 0
        && link.received() == 0
        && ledger.accounts(null, null, ledger.links().all().size() + 1).stream()
            .allMatch(AccountPath::isOmnibus);
  }
}
