package org.tidewater.simulator.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.simulator.client.SimulatedParty;

/** What each instruction does to each account if it settles, omnibus accounts included. */
final class ExpectedPostings {
  /** One asset in one account. */
  record Pocket(AccountPath account, Asset asset) {}

  record Posting(SimulatedParty party, long change) {
    /** A cheater can hand an honest party one leg for nothing, but can never take one. */
    boolean isBooked() {
      return party.isSettled()
          || (change > 0 && party.outcome().equals(Optional.of(Status.IRREGULAR)));
    }
  }

  /** Stands for a root's total, which only issuance and redemption change. */
  static final AccountPath IN_ISSUE = new AccountPath("all-in-issue");

  private final Topology topology;
  private final Map<LedgerName, Map<Pocket, List<Posting>>> ledgers = new HashMap<>();

  ExpectedPostings(Topology topology, Collection<SimulatedParty> parties) {
    this.topology = topology;
    parties.forEach(this::add);
  }

  Map<Pocket, List<Posting>> at(LedgerName ledger) {
    return ledgers.computeIfAbsent(ledger, _ -> new LinkedHashMap<>());
  }

  private void add(SimulatedParty party) {
    switch (party.order()) {
      case Order.Issue(AccountPath account, Leg leg, _) -> addSupply(party, account, leg, 1);
      case Order.Redeem(AccountPath account, Leg leg) -> addSupply(party, account, leg, -1);
      case Order.Move(AccountPath from, AccountPath to, Leg leg, _) -> {
        post(party, party.ledger(), from, leg, -1);
        post(party, party.ledger(), to, leg, 1);
      }
      case Order.Settle settle -> {
        addLeg(
            party,
            settle.scope(),
            party.known().map(Instruction::gives).orElse(settle.gives()),
            -1);
        addLeg(party, settle.scope(), settle.gets(), 1);
      }
    }
  }

  private void addSupply(SimulatedParty party, AccountPath account, Leg leg, int sign) {
    post(party, party.ledger(), account, leg, sign);
    post(party, party.ledger(), IN_ISSUE, leg, sign);
  }

  private void addLeg(SimulatedParty party, Scope scope, @Nullable Split split, int sign) {
    if (split == null) {
      return;
    }
    for (Allocation share : split.allocations()) {
      post(party, party.ledger(), share.account(), new Leg(split.asset(), share.amount()), sign);
    }
    List<LedgerName> route = topology.route(party.ledger(), split.asset().tree());
    int steps = scope.isInternal() ? scope.stepsUp() : route.size() - 1;
    for (int i = 1; i <= steps; i++) {
      post(party, route.get(i), AccountPath.omnibusOf(route.get(i - 1)), split.leg(), sign);
    }
  }

  private void post(
      SimulatedParty party, LedgerName ledger, AccountPath account, Leg leg, int sign) {
    at(ledger)
        .computeIfAbsent(new Pocket(account, leg.asset()), _ -> new ArrayList<>())
        .add(new Posting(party, sign * leg.amount().units()));
  }
}
