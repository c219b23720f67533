package org.tidewater.simulator.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/** Promise 3: what a client was told is on a majority's disks, and is never taken back. */
final class DurabilityJudge implements ClientHistory.Listener {
  private final Cluster cluster;

  /** The first answer that fixed each party's hash. By name, that is the first that is matched. */
  private final Map<SimulatedParty, Instruction> bound = new HashMap<>();

  /** The latest version of its accounts that each party has been shown. */
  private final Map<SimulatedParty, Order> latest = new HashMap<>();

  DurabilityJudge(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void telling(SimulatedParty party, Instruction now) {
    if (!party.mayExist()
        || party
            .askedFor()
            .noneMatch(asked -> asSent(now.order()).equals(asTaken(party, asked, now.order())))) {
      throw Promise.SAVED_ON_A_MAJORITY.broken("no request that is still open asked for " + now);
    }
    Instruction first = now.isUnmatched() ? now : bound.computeIfAbsent(party, _ -> now);
    if (!Objects.equals(first.hash(), now.hash())
        || (now.isUnmatched() && now.status().isFinal() && bound.containsKey(party))) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          party + " was " + bound.get(party) + " and is now " + now);
    }
    checkAccounts(party, now);
    if (party.known().isEmpty()) {
      checkDisks(party);
      return;
    }
    Instruction before = party.known().get();
    // Answers cross, so an open status may follow an outcome. Two outcomes never differ.
    boolean bothFinal = before.status().isFinal() && now.status().isFinal();
    if (bothFinal && !before.equals(now)) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(party + " was " + before + " and is now " + now);
    }
  }

  @Override
  public void lookedUp(SimulatedParty party, Instruction before, Optional<Instruction> found) {
    if (found.isEmpty() || (before.status().isFinal() && !found.get().status().isFinal())) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          party + " was " + before.status() + ", and a later look-up found " + found);
    }
  }

  /** Answers cross, but no version that a client was shown is later than the one that ended. */
  private void checkAccounts(SimulatedParty party, Instruction now) {
    Order shown = latest.merge(party, now.order(), (old, next) -> isLater(next, old) ? next : old);
    Instruction outcome = party.known().filter(one -> one.status().isFinal()).orElse(now);
    if (outcome.status().isFinal() && isLater(shown, outcome.order())) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(party + " had " + shown + ", and ended " + outcome);
    }
  }

  private static boolean isLater(Order one, Order other) {
    return one.amendment() == other.amendment()
        ? one.reallocation() > other.reallocation()
        : one.amendment() > other.amendment();
  }

  /** Without what the books add to a reallocation. */
  private static Order asSent(Order told) {
    return told instanceof Order.Settle order && order.reallocation() > 0
        ? Reallocation.of(order, order.reallocation(), order.securities(), order.cash())
        : told;
  }

  /**
   * A ledger adds its route's level, and may add when it issued its ticket, which no client states.
   */
  private Order asTaken(SimulatedParty party, Order sent, Order told) {
    int highest =
        cluster.group(party.ledger()).stream()
            .mapToInt(SimulatedMachine::highestLevel)
            .max()
            .orElseThrow();
    if (!(sent instanceof Order.Settle order && told instanceof Order.Settle taken)) {
      return sent;
    }
    Order.Settle routed = order.onRoute(Math.min(taken.level(), highest));
    ReplyKey key = taken.names().replyKey();
    boolean isUndatedSaleByTicket =
        order.kind() == Kind.TRADE
            && order.holdsSecret()
            && order.byName() == null
            && !order.date().isStated();
    return isUndatedSaleByTicket && key != null && key.equals(ReplyKey.ofIssue(key.issuedMillis()))
        ? routed.named(order.names().reachedBy(key))
        : routed;
  }

  /** For the end of a run, when the books must hold exactly what the client knows. */
  void judge(SimulatedParty party) {
    LedgerReader books = cluster.books(party.ledger());
    Instruction found = books.lookUp(ClientHistory.client(party.ledger()), party.reference());
    if (!party.known().equals(Optional.ofNullable(found))) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          party + " was told " + party.known() + ", and its ledger ends with " + found);
    }
  }

  /** A reference is stored as plain text, so it can be found without the log's own reader. */
  private void checkDisks(SimulatedParty party) {
    List<SimulatedMachine> group = cluster.group(party.ledger());
    List<SimulatedMachine> holders =
        group.stream()
            .filter(m -> m.isDiskSuspect() || m.drive().holdsDurably(party.reference().value()))
            .toList();
    if (holders.size() <= group.size() / 2) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          party + " was acknowledged while it was synced only at " + holders);
    }
  }
}
