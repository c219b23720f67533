import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;

/** With {@code -DbyName=true} bare ledgers trade by name, and with {@code -DnoIds=true} by notes. */
final class NamedTrades {
  private static final boolean BY_NAME = Boolean.getBoolean("byName");
  private static final boolean IDS = !Boolean.getBoolean("noIds");

  static boolean goesByName(Workload workload, Trade trade) {
    return BY_NAME
        && !workload.topology().scope(trade.seller().ledger(), trade.buyer().ledger()).isInternal();
  }

  /** Gives each ledger the cards of those that it will trade with. The keys follow from the names. */
  static void introduce(Workload workload, Function<LedgerName, CardKey> institutions, BiConsumer<LedgerName, Carding> apply) {
    Set<List<LedgerName>> pairs = new LinkedHashSet<>();
    for (Trade trade : workload.trades()) {
      if (goesByName(workload, trade)) {
        pairs.add(List.of(trade.seller().ledger(), trade.buyer().ledger()));
        pairs.add(List.of(trade.buyer().ledger(), trade.seller().ledger()));
      }
    }
    for (List<LedgerName> pair : pairs) {
      long own = pair.getFirst().value().hashCode();
      long other = pair.getLast().value().hashCode();
      var card = new Card(new PartyName(pair.getLast().value()), List.of(), 1, new CardKey(other, 1, 0, 0));
      var key = new PairKey(1, new Secret(own, other, 0, 0), new Secret(other, own, 0, 0));
      apply.accept(pair.getFirst(), new Carding.Add(card.within(institutions.apply(pair.getLast())), List.of(key), new Secret(own, other, 1, 1)));
    }
  }

  static Order.Settle named(Order.Settle order, Trade trade, LedgerName other) {
    var byName = new ByName(IDS ? new CommonId(trade.id()) : null, 0, 0, 0);
    return order.named(new PartyNames(null, new PartyName(other.value()), byName));
  }
}
