package org.tidewater.rigs.meter.roots;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.rigs.meter.RootTrade;

/** The roots' children, and the trades that they pass up. One thread offers, and others hear. */
final class MockMarket {
  static final LedgerName DEPOSITORY = new LedgerName("meridian-csd");
  static final LedgerName CASH_ROOT = new LedgerName("caldera-reserve");

  private static final int FUNDING_MILLIS = 120_000;
  private static final int ASSETS_A_CALL = 500;

  /** What one step came to. A wait leaves out the pauses that the mocks make on purpose. */
  record Tally(Histogram settledWaitMillis, long refundedBids, long refundedSales) {}

  private record Open(
      RootTrade trade,
      long bidMillis,
      MockChild sellerBank,
      MockChild sellerCustodian,
      MockChild buyerBank,
      MockChild buyerCustodian) {}

  private record Locked(Open open, long answerMillis) {}

  private final List<MockChild> banks = children("bank", CASH_ROOT, RootTrade.BANKS);
  private final List<MockChild> custodians =
      children("custodian", DEPOSITORY, RootTrade.CUSTODIANS);
  private final Map<HashLock, Open> open = new ConcurrentHashMap<>();
  private final Map<HashLock, Secret> funding = new ConcurrentHashMap<>();
  private final Queue<Open> unbid = new ArrayDeque<>();
  private final Queue<Locked> unsold = new ConcurrentLinkedQueue<>();
  private final Recorder waits = new Recorder(3);
  private final AtomicLong refundedBids = new AtomicLong();
  private final AtomicLong refundedSales = new AtomicLong();
  private final RandomGenerator random = new SplittableRandom();

  private List<MockChild> children(String kind, LedgerName root, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new MockChild(new LedgerName(kind + "-" + i), root, this::hear))
        .toList();
  }

  List<MockChild> childrenOf(LedgerName root) {
    return root.equals(CASH_ROOT) ? banks : custodians;
  }

  Topology topology() {
    List<Member> members = new ArrayList<>();
    members.add(new Member(DEPOSITORY, LedgerKind.DEPOSITORY, null, null));
    members.add(new Member(CASH_ROOT, LedgerKind.CENTRAL_BANK, null, null));
    custodians.forEach(
        one -> members.add(new Member(one.name(), LedgerKind.CUSTODIAN, DEPOSITORY, null)));
    banks.forEach(one -> members.add(new Member(one.name(), LedgerKind.BANK, null, CASH_ROOT)));
    return new Topology(members);
  }

  /** By real transfers from the root's own account. */
  void fund(LedgerName root, LedgerClient client) throws IOException, InterruptedException {
    client.open("issuer").join();
    List<Asset> assets = root.equals(CASH_ROOT) ? List.of(Instruments.CURRENCY) : RootTrade.SHARES;
    for (List<Asset> some : assets.stream().gather(Gatherers.windowFixed(ASSETS_A_CALL)).toList()) {
      client
          .issue(
              some.stream().map(it -> SupplyRequest.of(it.code(), "issuer", it, 1L << 50)).toList())
          .join()
          .forEach(ItemResult::orThrow);
      for (MockChild child : childrenOf(root)) {
        client
            .instruct(some.stream().map(asset -> payment(child, asset)).toList())
            .join()
            .forEach(ItemResult::orThrow);
      }
    }
    long endMillis = System.currentTimeMillis() + FUNDING_MILLIS;
    while (!funding.isEmpty()) {
      if (System.currentTimeMillis() > endMillis) {
        throw new IOException(funding.size() + " transfers from " + root + " did not settle");
      }
      Thread.sleep(100);
    }
  }

  private InstructionRequest payment(MockChild child, Asset asset) {
    Instant deadline = Instant.ofEpochMilli(System.currentTimeMillis() + FUNDING_MILLIS);
    RootTrade.Funding transfer =
        RootTrade.Funding.draw(asset, new Deadline(deadline.toEpochMilli()), random);
    funding.put(transfer.secret().hash(), transfer.secret());
    child.tell(transfer.expect());
    return InstructionRequest.deliver(child.name() + "." + asset, deadline)
        .leg(asset, transfer.leg().amount().units(), "issuer")
        .ticket(transfer.ticket().text())
        .build();
  }

  /** It begins no trade while half a second's worth are open, since more would only queue. */
  Tally offer(int rate, int seconds) {
    waits.reset();
    refundedBids.set(0);
    refundedSales.set(0);
    long startMillis = System.currentTimeMillis();
    long due = 0;
    for (long now = startMillis;
        now < startMillis + 1_000L * seconds;
        now = System.currentTimeMillis()) {
      for (; due < (now - startMillis) * rate / 1_000; due++) {
        if (open.size() <= rate / 2) {
          begin(now);
        }
      }
      carryOn(now);
      LockSupport.parkNanos(1_000_000);
    }
    return new Tally(waits.getIntervalHistogram(), refundedBids.get(), refundedSales.get());
  }

  private void begin(long nowMillis) {
    long bidMillis = nowMillis + RootTrade.BUYER_LAG_MILLIS;
    Open one =
        new Open(
            RootTrade.draw(random, nowMillis, bidMillis),
            bidMillis,
            RootTrade.skewed(banks, random),
            RootTrade.skewed(custodians, random),
            RootTrade.skewed(banks, random),
            RootTrade.skewed(custodians, random));
    open.put(one.trade().attempt().hash(), one);
    one.sellerBank().tell(one.trade().expectCash());
    unbid.add(one);
  }

  private void carryOn(long nowMillis) {
    while (!unbid.isEmpty() && unbid.element().bidMillis() <= nowMillis) {
      Open one = unbid.remove();
      one.buyerBank().tell(one.trade().lockCash());
      one.buyerCustodian().tell(one.trade().expectShares());
    }
    while (!unsold.isEmpty() && unsold.element().answerMillis() <= nowMillis) {
      Open one = unsold.remove().open();
      one.sellerCustodian().tell(one.trade().lockShares());
      one.sellerBank().tell(one.trade().claimCash());
    }
  }

  private void hear(MockChild child, Message message) {
    long nowMillis = System.currentTimeMillis();
    switch (message) {
      case Message.Locked locked -> {
        HashLock hash = locked.attempt().hash();
        Secret secret = funding.get(hash);
        Open one = locked.tree() == Tree.CASH ? open.get(hash) : null;
        if (secret != null) {
          child.tell(new Message.Claim(locked.tree(), locked.attempt(), secret));
        } else if (one != null) {
          unsold.add(new Locked(one, nowMillis + RootTrade.SELLER_TRIP_MILLIS));
        }
      }
      case Message.Settled settled -> {
        HashLock hash = settled.attempt().hash();
        funding.remove(hash);
        Open one = settled.tree() == Tree.SECURITIES ? open.remove(hash) : null;
        if (one != null) {
          waits.recordValue(
              Math.max(0, nowMillis - one.bidMillis() - RootTrade.SELLER_TRIP_MILLIS));
        }
      }
      case Message.Refunded refund -> {
        HashLock hash = refund.attempt().hash();
        Open one = open.remove(hash);
        if (one != null) {
          (refund.tree() == Tree.CASH ? refundedBids : refundedSales).incrementAndGet();
          one.sellerBank().tell(new Message.Withdraw(Tree.CASH, hash));
          one.buyerCustodian().tell(new Message.Withdraw(Tree.SECURITIES, hash));
        }
      }
      default -> {}
    }
  }
}
