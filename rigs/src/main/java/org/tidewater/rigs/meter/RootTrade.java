package org.tidewater.rigs.meter;

import java.util.List;
import java.util.random.RandomGenerator;
import org.tidewater.network.holding.Instruments;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** What the two roots hear of one trade from their children. */
public record RootTrade(Secret secret, Attempt attempt, Terms cash, Terms shares, Tag tag) {
  public static final int BANKS = 10;
  public static final int CUSTODIANS = 14;
  public static final List<Asset> SHARES = Instruments.first(2_000);

  /** From the buyer's lock at the cash root until the seller's answer is back. */
  public static final int SELLER_TRIP_MILLIS = 100;

  public static final int BUYER_LAG_MILLIS = 250;

  private static final int DEADLINE_MILLIS = 25_000;

  public static RootTrade draw(RandomGenerator random, long nowMillis, long bidMillis) {
    Secret secret = MeteredLedger.secret(random);
    Deadline deadline = new Deadline(nowMillis + DEADLINE_MILLIS);
    Amount amount = new Amount(1 + random.nextInt(100_000));
    return new RootTrade(
        secret,
        new Attempt(secret.hash(), Ladder.DEFAULT.bidCutoff(bidMillis, deadline)),
        new Terms(Kind.TRADE, Scope.NETWORK, new Leg(Instruments.CURRENCY, amount), deadline),
        new Terms(Kind.TRADE, Scope.NETWORK, new Leg(skewed(SHARES, random), amount), deadline),
        new Tag(random.nextLong() | 1));
  }

  /** The first few take most of the traffic. */
  public static <T> T skewed(List<T> all, RandomGenerator random) {
    return all.get((int) StrictMath.pow(all.size() + 1, random.nextDouble()) - 1);
  }

  public Message expectCash() {
    return new Message.Expect(attempt.hash(), cash);
  }

  public Message lockCash() {
    return new Message.Lock(attempt, cash, tag);
  }

  public Message expectShares() {
    return new Message.Expect(attempt.hash(), shares, tag);
  }

  public Message lockShares() {
    return new Message.Lock(attempt, shares);
  }

  public Message claimCash() {
    return new Message.Claim(Tree.CASH, attempt, secret);
  }

  /** A root's transfer to a child, which then has enough of that asset for any run. */
  public record Funding(Secret secret, Leg leg, Deadline deadline) {
    public static Funding draw(Asset asset, Deadline deadline, RandomGenerator random) {
      return new Funding(
          MeteredLedger.secret(random), new Leg(asset, new Amount(1L << 45)), deadline);
    }

    public Message expect() {
      return new Message.Expect(
          secret.hash(), new Terms(Kind.TRANSFER, Scope.NETWORK, leg, deadline));
    }

    public Ticket ticket() {
      boolean cash = leg.asset().tree() == Tree.CASH;
      return new Ticket(secret.hash(), false, cash ? null : leg, cash ? leg : null, deadline);
    }
  }
}
