package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/**
 * Whether a finished trade has a market claim on one action. It reads only what both parties have:
 * the cut-offs that settled the trade, and its match or its ticket.
 */
record ClaimRule(ActionTerms action, BusinessCalendar calendar) {
  /** About twenty business days. */
  private static final long PERIOD_MILLIS = 28 * SettlementDate.DAY_MILLIS;

  /** Whether the buyer is entitled to the proceeds. */
  private enum Entitled {
    YES,
    NO,
    UNKNOWN
  }

  /** No trade with an earlier cut-off has a claim. The day before allows for any time zone. */
  long beginsMillis() {
    return action.exDay() == 0
        ? action.recordMillis()
        : Math.min(action.recordMillis(), (action.exDay() - 1) * SettlementDate.DAY_MILLIS);
  }

  /** Whether a trade with this cut-off is after the record time, and may owe its proceeds. */
  boolean isLate(long cutoffMillis) {
    return cutoffMillis > action.recordMillis()
        && cutoffMillis <= action.recordMillis() + PERIOD_MILLIS;
  }

  private boolean isEarly(long cutoffMillis) {
    return action.exDay() != 0
        && cutoffMillis >= beginsMillis()
        && cutoffMillis <= action.recordMillis();
  }

  /** For a trade in the action's security. */
  @Nullable MarketClaim claimOf(ClientId client, Instruction trade) {
    MarketClaim late = claimOf(client, trade, true);
    return late != null ? late : claimOf(client, trade, false);
  }

  private @Nullable MarketClaim claimOf(ClientId client, Instruction trade, boolean isLate) {
    Order.Settle order = (Order.Settle) trade.order();
    Split securities = requireNonNull(order.securities());
    long quantity = quantitySettled(trade, securities, isLate);
    if (quantity == 0) {
      return null;
    }
    Entitled entitled = entitled(trade, order, isLate);
    if (entitled == (isLate ? Entitled.NO : Entitled.YES)) {
      return null;
    }
    return new MarketClaim(
        action.id(),
        client,
        trade.reference(),
        (order.side() == Side.DELIVER) == isLate,
        entitled == Entitled.UNKNOWN,
        sharesOf(securities.totalling(quantity)));
  }

  /** 0.6.0 has listed the claims of the parts that it booked, and kept no cut-off for them. */
  private long quantitySettled(Instruction trade, Split securities, boolean isLate) {
    Match.Parts parts = trade.parts();
    if (parts != null) {
      return parts.settled().stream()
          .filter(part -> falls(part.cutoffMillis(), isLate))
          .mapToLong(Match.Part::quantity)
          .sum();
    }
    return trade.status() == Status.SETTLED
            && falls(requireNonNull(trade.timeline()).cutoffMillis(), isLate)
        ? securities.units()
        : 0;
  }

  private boolean falls(long cutoffMillis, boolean isLate) {
    return isLate ? isLate(cutoffMillis) : isEarly(cutoffMillis);
  }

  private Entitled entitled(Instruction trade, Order.Settle order, boolean isLate) {
    Match match = trade.match();
    if (match == null) {
      return isLate ? byTicket(requireNonNull(trade.ticket())) : Entitled.YES;
    }
    Struck struck = match.struck();
    // Where both sides state a trade date, it is the same.
    int tradeDay = Math.max(struck.tradeDay(), requireNonNull(order.byName()).tradeDay());
    if (action.exDay() != 0 && tradeDay != 0) {
      return of(tradeDay < action.exDay());
    } else if (action.exDay() != 0 && !struck.isKnown()) {
      return Entitled.UNKNOWN;
    } else if (!isLate) {
      return Entitled.YES;
    }
    SettlementDate date = requireNonNull(match.agreed()).date();
    if (date.isStated()) {
      return byDate(date);
    }
    return struck.isKnown()
        ? of(!struck.equals(Struck.BY_GUESS) && struck.matchedMillis() <= action.recordMillis())
        : Entitled.UNKNOWN;
  }

  /** Its issuer never learns when it was taken, or what date its taker stated. */
  private Entitled byTicket(Ticket ticket) {
    if (ticket.date().isStated()) {
      return byDate(ticket.date());
    }
    ReplyKey issue = ticket.replyKey();
    return issue != null && issue.issuedMillis() > action.recordMillis()
        ? Entitled.NO
        : Entitled.UNKNOWN;
  }

  private Entitled byDate(SettlementDate date) {
    return of(calendar.opensMillis(date) <= action.recordMillis());
  }

  private static Entitled of(boolean is) {
    return is ? Entitled.YES : Entitled.NO;
  }

  /** Rounded on the running sum, or the total would tell the counterparty how many there are. */
  private List<MarketClaim.Share> sharesOf(Split securities) {
    List<MarketClaim.Share> shares = new ArrayList<>();
    long before = 0;
    for (Allocation one : securities.allocations()) {
      long quantity = one.amount().units();
      long amount = action.proceedsOf(before + quantity) - action.proceedsOf(before);
      shares.add(new MarketClaim.Share(one.account(), quantity, amount));
      before += quantity;
    }
    return shares;
  }
}
