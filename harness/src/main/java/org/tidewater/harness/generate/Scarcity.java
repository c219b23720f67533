package org.tidewater.harness.generate;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.tidewater.harness.generate.Draft.Lot;
import org.tidewater.harness.generate.Draft.Timing;
import org.tidewater.harness.topology.LedgerKind;
import org.tidewater.harness.topology.Topology;
import org.tidewater.harness.workload.Account;
import org.tidewater.harness.workload.Position;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** Workloads with no spare shares or cash, where a needless lock costs settlements. */
final class Scarcity {
  private static final int CHAIN_LENGTH = 5;
  private static final long DEADLINE_MILLIS = 25_000;
  private static final long SHORT_DEADLINE_MILLIS = 12_000;
  private static final int MAX_QUANTITY = 1_000;
  private static final long PRICE_CENTS = 2_500;

  private final Load load;
  private final RandomGenerator random;
  private final Draft draft;
  private final List<LedgerName> institutions;
  private final List<Asset> instruments = Instruments.first(20);
  private int accounts;

  Scarcity(Load load, RandomGenerator random) {
    this.load = load;
    this.random = random;
    Topology topology = Networks.small();
    draft = new Draft(topology);
    institutions = topology.names(LedgerKind.INSTITUTION);
  }

  /** One lot passes through five hands, instructed in any order within a second. */
  Workload chains() {
    return every(CHAIN_LENGTH, at -> chain(() -> timing(at + random.nextInt(1_000))));
  }

  /** The chains of a whole run, all instructed at time zero and last link first. */
  Workload backlog() {
    Timing atOnce = new Timing(0, 0, load.millis() + DEADLINE_MILLIS);
    return every(CHAIN_LENGTH, _ -> chain(() -> atOnce));
  }

  /** A dealer sells each purchase on within a second, and has cash for one second of buying. */
  Workload dealer() {
    Account dealer = newAccount();
    long secondOfCash = Math.max(2, load.rate() / 2) * PRICE_CENTS * (MAX_QUANTITY + 1) / 2;
    draft.hold(new Position(dealer, Instruments.CURRENCY), secondOfCash);
    return every(
        2,
        at -> {
          Lot lot = newLot();
          draft.fundSeller(draft.trade(newAccount(), dealer, lot, timing(at)));
          Timing later = timing(at + random.nextInt(1_000));
          draft.fundBuyer(draft.trade(dealer, newAccount(), lot, later));
        });
  }

  /** The seller's only shares are promised to a buyer who never comes, and then sold again. */
  Workload resale() {
    return every(
        2,
        at -> {
          Account seller = newAccount();
          Lot lot = newLot();
          draft.fundSeller(draft.trade(seller, newAccount(), lot, timing(at).withoutBuyer()));
          // The second deadline is the earlier one, so waiting out the first trade is too late.
          long resoldAt = at + 200 + random.nextInt(800);
          Timing resold = new Timing(resoldAt, resoldAt, resoldAt + SHORT_DEADLINE_MILLIS);
          draft.fundBuyer(draft.trade(seller, newAccount(), lot, resold));
        });
  }

  /** While a buyer takes 8 to 14 seconds, its seller sells the same shares and buys them back. */
  Workload lateBuyers() {
    return every(
        3,
        at -> {
          Account seller = newAccount();
          Account prompt = newAccount();
          Lot lot = newLot();
          long lateAt = at + 8_000 + random.nextInt(6_000);
          Timing late = new Timing(at, lateAt, lateAt + SHORT_DEADLINE_MILLIS);
          draft.fundedTrade(seller, newAccount(), lot, late);
          Timing meanwhile = new Timing(at + 500, at + 500, at + SHORT_DEADLINE_MILLIS);
          draft.fundBuyer(draft.trade(seller, prompt, lot, meanwhile));
          draft.trade(prompt, seller, lot, timing(at + 3_000));
        });
  }

  /** Three trades in four can never settle, and all expire at once while the rest flow. */
  Workload massExpiry() {
    long cutoff = Math.max(load.millis(), SHORT_DEADLINE_MILLIS);
    return every(
        4,
        at -> {
          long deadline = Math.max(cutoff, at + SHORT_DEADLINE_MILLIS);
          draft.fundedTrade(newAccount(), newAccount(), newLot(), new Timing(at, at, deadline));
          long early = random.nextLong(cutoff - 10_000);
          Timing doomed = new Timing(early, early, cutoff);
          draft.fundBuyer(strangers(doomed));
          draft.fundSeller(strangers(doomed));
          draft.fundSeller(strangers(doomed.withoutBuyer()));
        });
  }

  /**
   * Each desk sells small lots and buys them straight back, so some of its shares are nearly always
   * locked. A sixth of the way through, it sells everything that it holds in one trade.
   */
  Workload starvation() {
    Lot small = new Lot(instruments.getFirst(), 10, 10 * PRICE_CENTS);
    Lot large = new Lot(small.isin(), 100 * small.quantity(), 100 * small.amount());
    long largeAt = load.millis() / 6;
    Timing largeTiming = new Timing(largeAt, largeAt, largeAt + SHORT_DEADLINE_MILLIS);
    Account[] desks = new Account[Math.max(1, load.rate() / 200)];
    for (int index = 0; index < desks.length; index++) {
      desks[index] = newAccount();
      draft.fundedTrade(desks[index], newAccount(), large, largeTiming);
    }
    return every(
        2,
        at -> {
          Account desk = desks[random.nextInt(desks.length)];
          draft.fundedTrade(newAccount(), desk, small, timing(at));
          draft.fundBuyer(draft.trade(desk, newAccount(), small, timing(at)));
        });
  }

  /** Rings of three, where each pays with what the next pays it, among as many funded trades. */
  Workload gridlock() {
    return every(
        6,
        at -> {
          List<Account> ring = List.of(newAccount(), newAccount(), newAccount());
          Lot size = newLot();
          for (int index = 0; index < ring.size(); index++) {
            Lot lot = new Lot(instruments.get(index), size.quantity(), size.amount());
            Account buyer = ring.get((index + 1) % ring.size());
            draft.fundSeller(draft.trade(ring.get(index), buyer, lot, timing(at)));
            draft.fundedTrade(newAccount(), newAccount(), newLot(), timing(at));
          }
        });
  }

  private void chain(Supplier<Timing> timingOfLink) {
    Lot lot = newLot();
    Account buyer = newAccount();
    for (int link = CHAIN_LENGTH; link > 0; link--) {
      Account seller = newAccount();
      Trade trade = draft.trade(seller, buyer, lot, timingOfLink.get());
      draft.fundBuyer(trade);
      if (link == 1) {
        draft.fundSeller(trade);
      }
      buyer = seller;
    }
  }

  /** Repeats a pattern of so many trades, often enough to make the rate. */
  private Workload every(int trades, LongConsumer patternAt) {
    for (long at :
        Pace.STEADY.arrivals(Math.ceilDiv(load.trades(), trades), load.seconds(), random)) {
      patternAt.accept(at);
    }
    return draft.build();
  }

  private Trade strangers(Timing timing) {
    return draft.trade(newAccount(), newAccount(), newLot(), timing);
  }

  private static Timing timing(long atMillis) {
    return new Timing(atMillis, atMillis, atMillis + DEADLINE_MILLIS);
  }

  private Account newAccount() {
    accounts++;
    LedgerName ledger = institutions.get(random.nextInt(institutions.size()));
    return new Account(ledger, "desk-" + accounts % 100 + "/a" + accounts);
  }

  private Lot newLot() {
    long quantity = 1L + random.nextInt(MAX_QUANTITY);
    Asset isin = instruments.get(random.nextInt(instruments.size()));
    return new Lot(isin, quantity, quantity * PRICE_CENTS);
  }
}
