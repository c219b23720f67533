package org.tidewater.simulator.cheat;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.pair.BidProof;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;

/** A third party that learns the hash and terms of a deal by name, and makes a ticket of them. */
public record Stranger(Simulation simulation, DealSide stake) {
  /** Takes up each hash that the deal's maker expects to be paid under. */
  public void stalk(Deal deal) {
    SimulatedParty maker = deal.maker();
    Set<HashLock> tried = new HashSet<>();
    simulation.oracle().trust().expose(maker);
    if (!simulation.oracle().trust().cheaters().contains(stake.ledger())) {
      borrowProofs(deal, tried);
    }
    simulation
        .oracle()
        .transcript()
        .listen(sent -> {
          Order.Settle order = (Order.Settle) maker.order();
          if (sent.from().equals(maker.ledger())
              && sent.message() instanceof Message.Expect expect
              && expect.terms().leg().equals(requireNonNull(order.gets()).leg())
              && expect.terms().deadline().equals(order.deadline())
              && tried.add(expect.hash())) {
            Ticket ticket = order.named(PartyNames.NONE).ticketFor(expect.hash());
            simulation.after(0, () -> take(ticket, ((Order.Settle) deal.taker().order()).side()));
          }
        });
  }

  /** Half its bids bear the true buyer's proof, as if that buyer's bank had held a bid back. */
  private void borrowProofs(Deal deal, Set<HashLock> hashes) {
    Cluster cluster = simulation.cluster();
    Branch cash = requireNonNull(cluster.layout().config(stake.ledger()).branch(Tree.CASH));
    Secret key = Introductions.firstKey(deal.taker().ledger(), deal.maker().ledger());
    UnaryOperator<Message> prove =
        message ->
            message instanceof Message.Lock bid
                    && bid.tag().isPresent()
                    && hashes.contains(bid.hash())
                    && bid.hash().word0() % 2 == 0
                ? new Message.Lock(
                    bid.attempt(),
                    bid.terms(),
                    bid.tag(),
                    BidProof.byName(key, bid.attempt()).proof())
                : message;
    Interception.place(
        cluster,
        stake.ledger(),
        requireNonNull(cash.parent()),
        frame ->
            frame instanceof LinkFrame.Messages(long acknowledged, long first, List<Message> all)
                ? new LinkFrame.Messages(acknowledged, first, all.stream().map(prove).toList())
                : frame);
  }

  private void take(Ticket ticket, Side side) {
    Order order =
        new Order.Settle(
            side, stake.securities(), stake.cash(), ticket.deadline(), Scope.NETWORK, 0, ticket);
    simulation.faults().count(FaultKind.STOLEN_HASH);
    simulation.oracle().trust().leak(ticket.hash());
    simulation.clients().instruct(simulation.clients().prepare(stake.ledger(), order));
  }
}
