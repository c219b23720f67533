package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Until;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/**
 * A network in which alpha has shares, beta and gamma have cash, and alpha has both their cards.
 */
abstract class NamedDesks {
  /** Long enough for a pair's first notes, and far shorter than a guess. */
  static final long NOTES_MILLIS = 1_500;

  /** The manual's bound on a guess, and on the wait of strangers. */
  static final long SIX_SECONDS = 6_000;

  final TestNetwork net = Cards.withInstitutionKeys(TestNetwork.standard());
  final Deadline deadline;

  NamedDesks() {
    net.bids = true;
    net.fund("alpha", SHARE, 1_000);
    net.fund("beta", EURO, 1_000_000);
    net.fund("gamma", EURO, 1_000_000);
    introduce("alpha", "beta");
    introduce("alpha", "gamma");
    net.pass(3_000);
    deadline = net.in(60_000);
    net.hops.clear();
  }

  static String bicOf(String ledger) {
    return ledger.substring(0, 4).toUpperCase(Locale.ROOT) + "GB2L";
  }

  private void introduce(String one, String other) {
    Cards.add(net, one, Cards.newest(net, other, bicOf(other)));
    Cards.add(net, other, Cards.newest(net, one, bicOf(one)));
  }

  /** An instruction by name, of ten shares for 100 euros unless it is changed. */
  final class Draft {
    final String ledger;
    String counterparty;
    Side side;
    Split shares = split(SHARE, 10);
    Split cash = split(EURO, 10_000);
    Deadline until = deadline;
    long fromMillis;
    String id;
    int tradeDay;
    int priority;
    int amendment;
    long allegement;
    boolean held;
    Revision priorityRevision = Revision.ANY;
    PartRule partRule = PartRule.USUAL;

    Draft(String ledger, Side side, String counterparty) {
      this.ledger = ledger;
      this.side = side;
      this.counterparty = counterparty;
    }

    Draft with(Consumer<Draft> change) {
      change.accept(this);
      return this;
    }

    Draft id(String commonId) {
      return with(_ -> id = commonId);
    }

    Draft shares(long units) {
      return with(_ -> shares = split(SHARE, units));
    }

    Draft cents(long units) {
      return with(_ -> cash = split(EURO, units));
    }

    Draft leastPart(long units) {
      return with(_ -> partRule = new PartRule(new Leg(SHARE, new Amount(units)), false));
    }

    Draft held() {
      return with(_ -> held = true);
    }

    Order.Settle order() {
      ByName byName =
          new ByName(id == null ? null : new CommonId(id), tradeDay, amendment, allegement);
      return new Order.Settle(side, shares, cash, until, Scope.NETWORK, priority, null)
          .remarked(Remarks.NONE.seeing(priorityRevision).splitting(partRule))
          .deferred(fromMillis, held)
          .ending(Until.decode(until, SettlementDate.utc(fromMillis), Ticket.LEVEL))
          .named(new PartyNames(null, new PartyName(counterparty), byName));
    }

    Handle send() {
      return net.instruct(ledger, order());
    }

    Result amend(Handle earlier, int number) {
      amendment = number;
      return net.apply(
          ledger,
          new Command.Instruct(
              CLIENT,
              earlier.first.reference(),
              order(),
              net.drawSecret(),
              1,
              net.drawTag(order())));
    }
  }

  Draft sale() {
    return new Draft("alpha", Side.DELIVER, "beta");
  }

  Draft purchase() {
    return new Draft("beta", Side.RECEIVE, "alpha");
  }

  /** Also checks that snapshots hold all that has happened. */
  void talk() {
    List.of("alpha", "beta").forEach(net::restoreTwin);
    net.pass(NOTES_MILLIS);
  }

  /** As {@link #talk}, after the time for which a guess lasts, and strangers wait. */
  void talkLater() {
    net.pass(SIX_SECONDS - NOTES_MILLIS);
    talk();
  }

  List<Allegement> allegements(String ledger) {
    return net.ledgers.get(ledger).allegements(0, Integer.MAX_VALUE);
  }

  void hold(Handle instruction, boolean held) {
    net.apply(instruction.ledger, new Control.Hold(CLIENT, instruction.first.reference(), held));
  }

  static boolean isMatched(Handle instruction) {
    return instruction.now().match().isMatched();
  }

  static void assertAll(Status status, Handle... instructions) {
    assertThat(instructions).extracting(Handle::status).containsOnly(status);
  }

  void assertNothingIsLeft() {
    net.assertEverythingEnds();
    net.ledgers.keySet().forEach(ledger -> assertThat(allegements(ledger)).isEmpty());
  }
}
