package org.tidewater.harness.generate;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tidewater.harness.generate.WorkloadDraft.Lot;
import org.tidewater.harness.generate.WorkloadDraft.Timing;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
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
  private final WorkloadDraft draft;
  private final List<LedgerName> institutions;
  private final List<Asset> instruments = Instruments.first(20);
  private int accounts;

  Scarcity(Load load, RandomGenerator random) {
    this.load = load;
    this.random = random;
    Topology topology = Networks.small();
    draft = new WorkloadDraft(topology);
    institutions = topology.names(LedgerKind.INSTITUTION);
  }

  /** One lot passes through five hands, instructed in any order within a second. */
  Workload chains() {
    return every(CHAIN_LENGTH, at -> chain(() -> tight(at + random.nextInt(1_000))));
  }

  /**
   * A whole run instructed at time zero: chains with their last link first, and dealers that have
   * cash for a twentieth of their purchases.
   */
  Workload backlog() {
    Timing atOnce = new Timing(0, 0, DEADLINE_MILLIS);
    List<LedgerAccount> dealers = List.of(newAccount(), newAccount(), newAccount());
    return every(
        2 * CHAIN_LENGTH + 10,
        _ -> {
          chain(() -> atOnce);
          chain(() -> atOnce);
          for (int pair = 0; pair < 5; pair++) {
            LedgerAccount dealer = pick(dealers);
            Lot lot = newLot();
            draft.hold(new AssetPosition(dealer, Instruments.CURRENCY), lot.amount() / 20);
            draft.fundBuyer(draft.trade(dealer, newAccount(), lot, atOnce));
            draft.fundSeller(draft.trade(newAccount(), dealer, lot, atOnce));
          }
        });
  }

  /**
   * A dealer has cash for one second of buying, and sells each purchase on a second later on
   * average. One of its trades in five is with a party that is short or never comes, and one
   * purchase costs about four times all its cash.
   */
  Workload dealer() {
    LedgerAccount dealer = newAccount();
    long tooMany = (long) load.rate() * MAX_QUANTITY / 4;
    Lot hopeless = new Lot(instruments.getFirst(), tooMany, tooMany * PRICE_CENTS);
    draft.fundSeller(draft.trade(newAccount(), dealer, hopeless, timing(0)));
    return every(
        5,
        at -> {
          for (int pair = 0; pair < 2; pair++) {
            Lot lot = unevenLot();
            draft.hold(
                new AssetPosition(dealer, Instruments.CURRENCY), lot.amount() / load.seconds());
            draft.fundSeller(draft.trade(newAccount(), dealer, lot, tight(at)));
            Timing later = tight(at + random.nextInt(2_000));
            draft.fundBuyer(draft.trade(dealer, newAccount(), lot, later));
          }
          if (random.nextBoolean()) {
            draft.trade(newAccount(), dealer, unevenLot(), tight(at));
          } else {
            draft.trade(dealer, newAccount(), unevenLot(), tight(at).withoutBuyer());
          }
        });
  }

  /**
   * The seller's only shares are promised to three buyers who never come, and then sold again. A
   * third of the sellers hold the shares, a third are still waiting for them, and the last third
   * are all one busy desk, which waits too.
   */
  Workload resale() {
    LedgerAccount desk = newAccount();
    Lot deskLot = newLot();
    return every(
        15,
        at -> {
          Lot lot = newLot();
          LedgerAccount holder = newAccount();
          draft.hold(new AssetPosition(holder, lot.isin()), lot.quantity());
          promiseAndResell(holder, lot, at);
          buyPromiseAndResell(newAccount(), lot, at);
          buyPromiseAndResell(desk, deskLot, at);
          draft.fundedTrade(newAccount(), newAccount(), newLot(), tight(at));
        });
  }

  private void buyPromiseAndResell(LedgerAccount seller, Lot lot, long at) {
    draft.fundedTrade(newAccount(), seller, lot, tight(at + random.nextInt(1_000)));
    promiseAndResell(seller, lot, at);
  }

  private void promiseAndResell(LedgerAccount seller, Lot lot, long at) {
    for (int promise = 0; promise < 3; promise++) {
      draft.trade(seller, newAccount(), lot, timing(at).withoutBuyer());
    }
    // The last deadline is the earliest, so waiting out the promises is too late.
    draft.fundBuyer(draft.trade(seller, newAccount(), lot, tight(at + 200 + random.nextInt(800))));
  }

  /** While a buyer takes 8 to 14 seconds, its seller sells the same shares and buys them back. */
  Workload lateBuyers() {
    return every(
        3,
        at -> {
          LedgerAccount seller = newAccount();
          LedgerAccount prompt = newAccount();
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
    LedgerAccount[] desks = new LedgerAccount[Math.max(1, load.rate() / 200)];
    for (int index = 0; index < desks.length; index++) {
      desks[index] = newAccount();
      draft.fundedTrade(desks[index], newAccount(), large, largeTiming);
    }
    return every(
        2,
        at -> {
          LedgerAccount desk = desks[random.nextInt(desks.length)];
          draft.fundedTrade(newAccount(), desk, small, timing(at));
          draft.fundBuyer(draft.trade(desk, newAccount(), small, timing(at)));
        });
  }

  /**
   * A desk starts empty, and sells small lots as fast as it buys them. A large sale waits from the
   * start, and only gets its shares if the small ones stand aside.
   */
  Workload tidyingPace() {
    Lot small = new Lot(instruments.getFirst(), 10, 10 * PRICE_CENTS);
    Lot large = new Lot(small.isin(), 10 * small.quantity(), 10 * small.amount());
    LedgerAccount desk = newAccount();
    draft.fundBuyer(draft.trade(desk, newAccount(), large, tight(0)));
    return every(
        2,
        at -> {
          draft.fundBuyer(draft.trade(desk, newAccount(), small, timing(at)));
          draft.fundedTrade(newAccount(), desk, small, timing(at));
        });
  }

  /**
   * Forty accounts with thin holdings trade at random with each other, so both sides are often
   * short and many trades can never settle. One buyer in twenty never comes.
   */
  Workload thinMarket() {
    List<LedgerAccount> traders = Stream.generate(this::newAccount).limit(40).toList();
    List<Asset> traded = instruments.subList(0, 4);
    for (LedgerAccount trader : traders) {
      draft.hold(new AssetPosition(trader, Instruments.CURRENCY), MAX_QUANTITY * PRICE_CENTS);
      traded.forEach(
          isin -> draft.hold(new AssetPosition(trader, isin), random.nextInt(MAX_QUANTITY)));
    }
    return every(
        1,
        at -> {
          LedgerAccount seller = pick(traders);
          LedgerAccount buyer =
              pick(traders.stream().filter(other -> !other.equals(seller)).toList());
          Lot size = unevenLot();
          Timing timing = new Timing(at, at + random.nextInt(500), at + DEADLINE_MILLIS);
          draft.trade(
              seller,
              buyer,
              new Lot(pick(traded), size.quantity(), size.amount()),
              random.nextInt(20) == 0 ? timing.withoutBuyer() : timing);
        });
  }

  /** One account sells half as much again as it buys, so the choice of sales decides the count. */
  Workload oversold() {
    LedgerAccount desk = newAccount();
    Supplier<Lot> lots =
        () -> {
          Lot size = unevenLot();
          return new Lot(instruments.getFirst(), size.quantity(), size.amount());
        };
    return every(
        5,
        at -> {
          for (int sale = 0; sale < 3; sale++) {
            Timing timing = timing(at + random.nextInt(100));
            draft.fundBuyer(draft.trade(desk, newAccount(), lots.get(), timing));
          }
          draft.fundedTrade(newAccount(), desk, lots.get(), timing(at));
          draft.fundedTrade(newAccount(), desk, lots.get(), timing(at + random.nextInt(100)));
        });
  }

  /**
   * A desk with cash for one purchase makes two, and a sale that pays for the second. Both sellers
   * lock before the sale has settled, so one attempt is declined and must be tried again.
   */
  Workload declined() {
    return every(
        3,
        at -> {
          LedgerAccount desk = newAccount();
          Lot lot = newLot();
          draft.fundedTrade(newAccount(), desk, lot, tight(at));
          draft.fundedTrade(desk, newAccount(), lot, tight(at));
          draft.fundSeller(draft.trade(newAccount(), desk, lot, tight(at)));
        });
  }

  /** Rings of three, where each pays with what the next pays it, among as many funded trades. */
  Workload gridlock() {
    return every(
        6,
        at -> {
          List<LedgerAccount> ring = List.of(newAccount(), newAccount(), newAccount());
          Lot size = newLot();
          for (int index = 0; index < ring.size(); index++) {
            Lot lot = new Lot(instruments.get(index), size.quantity(), size.amount());
            LedgerAccount buyer = ring.get((index + 1) % ring.size());
            draft.fundSeller(draft.trade(ring.get(index), buyer, lot, timing(at)));
            draft.fundedTrade(newAccount(), newAccount(), newLot(), timing(at));
          }
        });
  }

  private void chain(Supplier<Timing> timingOfLink) {
    Lot lot = newLot();
    LedgerAccount buyer = newAccount();
    for (int link = CHAIN_LENGTH; link > 0; link--) {
      LedgerAccount seller = newAccount();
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
        Arrivals.STEADY.arrivals(Math.ceilDiv(load.trades(), trades), load.seconds(), random)) {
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

  /** Two seconds more than the ideal settler asks for. */
  private static Timing tight(long atMillis) {
    return new Timing(atMillis, atMillis, atMillis + SHORT_DEADLINE_MILLIS);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Sizes are spread evenly over three orders of magnitude. */
  private Lot unevenLot() {
    long quantity = (long) StrictMath.pow(MAX_QUANTITY, random.nextDouble());
    return new Lot(pick(instruments), quantity, quantity * PRICE_CENTS);
  }

  private LedgerAccount newAccount() {
    accounts++;
    LedgerName ledger = institutions.get(random.nextInt(institutions.size()));
    return new LedgerAccount(ledger, "desk-" + accounts % 100 + "/a" + accounts);
  }

  private Lot newLot() {
    long quantity = 1L + random.nextInt(MAX_QUANTITY);
    Asset isin = instruments.get(random.nextInt(instruments.size()));
    return new Lot(isin, quantity, quantity * PRICE_CENTS);
  }
}
