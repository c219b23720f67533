package org.tidewater.server.config;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;

/** Checks which hosts and operators hold which replicas. Authorisation rests on these rules. */
final class PlacementRules {
  private final String ownOperator;
  private final Map<String, OperatorConfig> operators;
  private final Map<HostId, String> operatorOf = new HashMap<>();
  private final Set<HostId> used = new HashSet<>();

  PlacementRules(String ownOperator, Map<String, OperatorConfig> operators) {
    this.ownOperator = ownOperator;
    this.operators = operators;
  }

  void check(List<LoopConfig> loops) {
    require(!loops.isEmpty(), "loops: a process needs at least one");
    require(operators.containsKey(ownOperator), "operator: add " + ownOperator + " to operators");
    operators.forEach(this::addHosts);
    Set<HostId> local = new HashSet<>();
    for (LoopConfig loop : loops) {
      require(local.add(loop.host()), "loops: host " + loop.host() + " is listed twice");
    }
    Set<LedgerName> ledgers = new HashSet<>();
    for (LoopConfig loop : loops) {
      for (LedgerEntry ledger : loop.ledgers()) {
        require(
            ledgers.add(ledger.name())
                && ledger.replicas().stream().filter(local::contains).count() <= 1,
            ledger.name() + ": two of its replicas would share this process; move one to another");
        checkLedger(loop.host(), ledger);
      }
    }
    for (HostId host : operatorOf.keySet()) {
      require(
          used.contains(host),
          "operators: " + host + " holds neither a replica nor a neighbour; remove it");
    }
  }

  private void addHosts(String name, OperatorConfig operator) {
    require(!operator.hosts().isEmpty(), "operators: " + name + " has no hosts; remove it");
    for (HostId host : operator.hosts().keySet()) {
      require(
          operatorOf.put(host, name) == null,
          "operators: host " + host + " is listed under two operators");
    }
  }

  private void checkLedger(HostId host, LedgerEntry ledger) {
    require(
        ledger.replicas().contains(host),
        ledger.name() + ": replicas must include this loop's host, " + host);
    require(
        ownOperator.equals(soleOperator(ledger.name(), ledger.replicas())),
        ledger.name() + ": its replicas must be on hosts of this operator, " + ownOperator);
    ledger.neighbours().forEach(this::soleOperator);
  }

  private String soleOperator(LedgerName ledger, List<HostId> hosts) {
    Set<String> owners = new HashSet<>();
    for (HostId host : hosts) {
      require(operatorOf.containsKey(host), ledger + ": add host " + host + " to operators");
      owners.add(operatorOf.get(host));
      used.add(host);
    }
    require(owners.size() == 1, ledger + ": its replicas must all belong to one operator");
    return owners.iterator().next();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
