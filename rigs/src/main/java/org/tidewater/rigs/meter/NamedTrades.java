package org.tidewater.rigs.meter;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.tidewater.harness.workload.Trade;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;

/** The cards and the terms with which a workload's institutions trade by name. */
record NamedTrades(Topology topology, Pairing pairing) {
  /** Parties under one institution always use tickets. */
  boolean goesByName(Trade trade) {
    return pairing != Pairing.TICKET
        && !topology.scope(trade.seller().ledger(), trade.buyer().ledger()).isInternal();
  }

  /** Gives each ledger the cards of those that it will trade with. */
  void introduce(List<Trade> trades, Function<LedgerName, MeteredLedger> ledgers) {
    Set<List<LedgerName>> pairs = new LinkedHashSet<>();
    for (Trade trade : trades) {
      if (goesByName(trade)) {
        pairs.add(List.of(trade.seller().ledger(), trade.buyer().ledger()));
        pairs.add(List.of(trade.buyer().ledger(), trade.seller().ledger()));
      }
    }
    for (List<LedgerName> pair : pairs) {
      Ledger institution = ledgers.apply(pair.getLast()).ledger();
      while (institution.config().isFund()) {
        LedgerName parent = requireNonNull(institution.config().securities()).parent();
        institution = ledgers.apply(requireNonNull(parent)).ledger();
      }
      CardKey key = requireNonNull(institution.directory().institution());
      ledgers.apply(pair.getFirst()).request(card(pair.getFirst(), pair.getLast(), key));
    }
  }

  /** Its keys follow from the two names. */
  private static Carding card(LedgerName holder, LedgerName name, CardKey institution) {
    long own = holder.value().hashCode();
    long other = name.value().hashCode();
    Card card = new Card(new PartyName(name.value()), List.of(), 1, new CardKey(other, 1, 0, 0));
    PairKey key = new PairKey(1, new Secret(own, other, 0, 0), new Secret(other, own, 0, 0));
    return new Carding.Add(card.within(institution), List.of(key), new Secret(own, other, 1, 1));
  }

  Order.Settle named(Order.Settle order, Trade trade, LedgerName other) {
    ByName terms = new ByName(pairing == Pairing.NAME ? new CommonId(trade.id()) : null, 0, 0, 0);
    return order.named(new PartyNames(null, new PartyName(other.value()), terms));
  }
}
