package org.tidewater.simulator;

import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.Sent;

/** The opening that most scripts share. */
final class Scripts {
  static final long QUANTITY = 100;
  static final long PRICE = 5_000;

  /** A deadline so near that a trade has time for one attempt only. */
  static final long ONE_ATTEMPT_MILLIS = 10_000;

  private Scripts() {}

  static Layout aliceAndBob() {
    return Layout.of(TopologyBuilder.ofInstitutions("alice", "bob"));
  }

  /** Alice has the shares for one trade, and Bob the cash. */
  static Simulation funded() {
    return funded(new Simulation(aliceAndBob(), 1));
  }

  static Simulation funded(Simulation sim) {
    sim.boot();
    sim.fund("alice", SHARES, QUANTITY);
    sim.fund("bob", CASH, PRICE);
    return sim;
  }

  static Deal sell(Simulation sim) {
    return sim.trade("alice", "bob", QUANTITY, PRICE);
  }

  static Deal sellInOneAttempt(Simulation sim) {
    Deal trade =
        sim.agreeTrade("alice", "bob", QUANTITY, PRICE, sim.deadlineIn(ONE_ATTEMPT_MILLIS));
    sim.clients().instruct(trade);
    return trade;
  }

  /** A server's buyers bid. Without that, a first attempt takes the path of every retry. */
  static void choosePath(Simulation sim, boolean bids) {
    if (!bids) {
      sim.clients().makeNoBids();
    }
  }

  /** Runs until the cash root opens an attempt. */
  static Attempt awaitAttempt(Simulation sim) {
    Message first =
        sim.runUntilSent(sent ->
                sent.from().equals(sim.ledger(TopologyBuilder.CENTRAL_BANK))
                    && (sent.message() instanceof Message.Ready
                        || sent.message() instanceof Message.Locked))
            .message();
    return first instanceof Message.Ready ready
        ? ready.attempt()
        : ((Message.Locked) first).attempt();
  }

  static void runTo(Simulation sim, long epochMillis) {
    sim.runFor(epochMillis - sim.world().timeline().wallMillis());
  }

  static Fault clog(Simulation sim, String from, String to) {
    return sim.faults().clog(sim.group(from), sim.group(to));
  }

  static List<Sent> sent(Simulation sim, String from, Class<? extends Message> type, Deal deal) {
    String hash = deal.maker().hash().orElseThrow().toString();
    return sim.oracle().transcript().all().stream()
        .filter(sent -> sent.from().equals(sim.ledger(from)) && type.isInstance(sent.message()))
        .filter(sent -> sent.message().toString().contains(hash))
        .toList();
  }
}
