package org.tidewater.ledger;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;

/**
 * The same trades, made by a house, by desks or by funds. Each fund has keys and draws of its own,
 * so addresses, seals and hashes are left out. All else that other ledgers get or count must be
 * equal.
 */
class OnePartyTest {
  /** Two traders share a counterparty, or a channel for each pair would pass. */
  private static final List<String> OTHERS = List.of("beta", "gamma", "beta");

  private static final List<String> INSIDE = List.of("alpha", "fund1", "fund2", "deep");

  private enum Way {
    TICKET,
    COMMON_ID,
    NOTES
  }

  /** What delays this side, or makes it wait for the other. */
  private enum Start {
    FIRST,
    SECOND,
    HELD,
    SHORT
  }

  /** Whoever trades with one of the others: a ledger's house or a desk, on so many accounts. */
  private record Trader(String ledger, boolean isDesk, int accounts) {
    static Trader parse(String text) {
      String[] words = text.split("/", -1);
      return new Trader(words[0], words[1].equals("desk"), Integer.parseInt(words[2]));
    }
  }

  private static final String A_HOUSE = "alpha/house/1 alpha/house/1 alpha/house/1";
  private static final List<String> OF_A_HOUSE =
      new Run().outside(A_HOUSE, List.of(Start.values()));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alpha/desk/1 alpha/house/5 alpha/desk/4",
        "fund1/house/1 fund1/house/1 fund1/desk/2",
        "fund1/house/1 fund2/desk/5 deep/house/2",
        "alpha/house/1 deep/desk/1 fund1/house/1"
      })
  void theOutsideIsTheSameWhoeverTrades(String traders) {
    assertThat(String.join(" ", OF_A_HOUSE))
        .contains("alpha>cust1 Note", "alpha>bank1 Lock", "Refunded", "bid");

    assertIsAsOfAHouse(new Run().outside(traders, List.of(Start.values())));
  }

  @Test
  void norDoesItShowWhetherASideIsHeldOrShort() {
    assertIsAsOfAHouse(
        new Run().outside(A_HOUSE, List.of(Start.FIRST, Start.SECOND, Start.SHORT, Start.HELD)));
  }

  private static void assertIsAsOfAHouse(List<String> seen) {
    for (int line = 0; line < OF_A_HOUSE.size(); line++) {
      assertThat(seen.get(line)).isEqualTo(OF_A_HOUSE.get(line));
    }
    assertThat(seen).hasSameSizeAs(OF_A_HOUSE);
  }

  private static final class Run {
    private final TestNetwork net =
        Cards.withInstitutionKeys(
            new TestNetwork(
                Limits.DEFAULT,
                "cust1 M -",
                "bank1 - C",
                "alpha cust1 bank1",
                "beta M C",
                "gamma M C",
                "fund1 alpha alpha",
                "fund2 alpha alpha",
                "deep fund2 fund2"));
    private final List<String> seen = new ArrayList<>();
    private int references;

    List<String> outside(String traders, List<Start> starts) {
      net.bids = true;
      Iterator<String> others = OTHERS.iterator();
      for (Trader trader : Stream.of(traders.split(" ", -1)).map(Trader::parse).toList()) {
        Pair pair = new Pair(trader, others.next());
        look("cards");
        for (Way way : Way.values()) {
          for (Start start : starts) {
            for (Side side : Side.values()) {
              pair.trade(way, start, side, 20_000, 20_000);
              look(way + " " + starts.indexOf(start) + " " + side);
            }
          }
        }
        pair.trade(Way.COMMON_ID, Start.FIRST, Side.RECEIVE, 200, 20);
        look("a price that no one account of a block could absorb");
        tradeInsideByName(trader.ledger());
        look("a trade inside");
        net.reopenMail("cust1", "M");
        net.pass(10_000);
        look("the depository's rebuild");
      }
      return seen;
    }

    private void tradeInsideByName(String fund) {
      if (fund.equals("alpha")) {
        return;
      }
      Cards.exchange(net, fund, "alpha");
      ByName terms = new ByName(new CommonId("inside"), 0, 0, 0);
      for (Side side : Side.values()) {
        List<String> parties =
            side == Side.DELIVER ? List.of(fund, "alpha") : List.of("alpha", fund);
        net.submit(
            parties.getFirst(),
            new Order.Settle(
                    side, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null)
                .named(new PartyNames(null, new PartyName(parties.getLast()), terms)));
      }
    }

    private void look(String after) {
      net.pass(3_000);
      net.acknowledgeAll();
      net.hops.stream()
          .filter(hop -> !INSIDE.contains(hop.from()) || !INSIDE.contains(hop.to()))
          .collect(groupingBy(hop -> hop + termsOf(hop.message()), TreeMap::new, counting()))
          .forEach((message, count) -> seen.add(after + ": " + count + " of " + message));
      net.hops.clear();
      for (String hub : List.of("cust1", "bank1")) {
        seen.add(
            after
                + ": "
                + hub
                + " uses "
                + net.ledgers.get(hub).usedBytes()
                + ", "
                + net.health(hub));
      }
    }

    private static String termsOf(Message message) {
      return switch (message) {
        case Message.Expect expect ->
            " "
                + expect.terms()
                + expect.via().isPresent()
                + (expect.tag().isPresent() ? " bid" : "");
        case Message.Lock lock ->
            " " + lock.terms() + lock.via().isPresent() + (lock.tag().isPresent() ? " bid" : "");
        case Message.Settled settled -> " " + settled.balance();
        case Message.Box box -> box.address().isDoor() ? " door" : "";
        case Message.Note note -> note.address().isDoor() ? " door" : "";
        case Message.Probe probe -> " " + probe;
        default -> "";
      };
    }

    /** One trader and its counterparty, funded and with each other's cards. */
    private final class Pair {
      private final Trader trader;
      private final String other;
      private final String desk = "desk" + references;
      private final Grant grant;

      Pair(Trader trader, String other) {
        this.trader = trader;
        this.other = other;
        this.grant =
            CredentialsTest.grant(desk, desk, Rights.TRADER, trader.isDesk() ? desk : null);
        net.apply(trader.ledger(), new Access.Issue(grant));
        // A pause is drawn afresh by each ledger, and PauseTest judges it.
        net.apply(
            trader.ledger(), new Command.SetPause(Subtree.WHOLE, PausePolicy.OFF, Revision.ANY));
        accounts().forEach(account -> net.apply(trader.ledger(), new Command.Open(account)));
        for (String ledger : List.of(trader.ledger(), other)) {
          net.fund(ledger, SHARE, 100_000);
          net.fund(ledger, EURO, 10_000_000);
        }
        Cards.exchange(net, trader.ledger(), other);
      }

      private Stream<AccountPath> accounts() {
        return IntStream.range(0, trader.accounts())
            .mapToObj(n -> new AccountPath(desk + "/a" + n));
      }

      private Split spread(Asset asset, long units) {
        return new Split(
            asset,
            accounts()
                .map(one -> new Allocation(one, new Amount(units / trader.accounts())))
                .toList());
      }

      void trade(Way way, Start start, Side side, long ourCents, long theirCents) {
        Order.Settle ours =
            new Order.Settle(
                    side,
                    spread(SHARE, 20),
                    spread(EURO, ourCents),
                    net.in(60_000),
                    Scope.NETWORK,
                    0,
                    null)
                .deferred(0, start == Start.HELD);
        Order.Settle theirs =
            new Order.Settle(
                side == Side.DELIVER ? Side.RECEIVE : Side.DELIVER,
                split(SHARE, 20),
                split(EURO, theirCents),
                ours.deadline(),
                Scope.NETWORK,
                0,
                null);
        Reference reference = new Reference("t" + references++);
        if (way != Way.TICKET) {
          ByName terms =
              new ByName(way == Way.NOTES ? null : new CommonId(reference.value()), 0, 0, 0);
          ours = ours.named(new PartyNames(null, new PartyName(other), terms));
          theirs = theirs.named(new PartyNames(null, new PartyName(trader.ledger()), terms));
        }
        if (start != Start.SHORT) {
          move(ours.gives(), true);
        }
        Handle counterpart;
        if (way == Way.TICKET ? ours.holdsSecret() : start != Start.SECOND) {
          Ticket ticket = instruct(reference, ours).ticket();
          net.pass(1_500);
          counterpart = net.instruct(other, theirs.withTicket(ticket));
        } else {
          counterpart = net.instruct(other, theirs);
          net.pass(1_500);
          instruct(reference, ours.withTicket(counterpart.ticket()));
        }
        net.pass(9_000);
        if (start == Start.SHORT) {
          move(ours.gives(), true);
        } else if (start == Start.HELD) {
          net.apply(
              trader.ledger(),
              new Access.Signed(grant, new Control.Hold(grant.client(), reference, false)));
        }
        net.pass(5_000);
        assertThat(counterpart.status()).isEqualTo(Status.SETTLED);
        move(ours.gets(), false);
      }

      private Instruction instruct(Reference reference, Order order) {
        Command.Instruct request =
            new Command.Instruct(
                grant.client(),
                reference,
                order,
                net.drawSecret(),
                net.entropy.nextLong(),
                net.drawTag(order));
        return ((Result.Accepted) net.apply(trader.ledger(), new Access.Signed(grant, request)))
            .instruction();
      }

      /** Between the house's account and the trader's. */
      private void move(Split shares, boolean toTrader) {
        for (Allocation share : shares.allocations()) {
          Leg leg = new Leg(shares.asset(), share.amount());
          net.instruct(
              trader.ledger(),
              toTrader
                  ? new Order.Move(MAIN, share.account(), leg)
                  : new Order.Move(share.account(), MAIN, leg));
        }
      }
    }
  }
}
