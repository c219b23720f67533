package org.tidewater.rigs.meter;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.link.Link;
import org.tidewater.network.holding.Instruments;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;

/** Times the two roots alone, at 100,000 trades a second in entries of 5 ms. */
public final class RootApply implements Contestant {
  private static final int STEP_MILLIS = 5;
  private static final int TRADES_A_STEP = 500;
  private static final int STEPS_A_TURN = 10;
  private static final int WARM_UP_STEPS = 800;
  private static final int TIMED_STEPS = 1_000;
  private static final int LAST_STEPS = 200;

  private final RandomGenerator random = new SplittableRandom(1);
  private final Map<Integer, List<Runnable>> agenda = new HashMap<>();
  private final Map<Tier, Cost> costs = new EnumMap<>(Tier.class);
  private final Root cash = new Root("cash", Role.CENTRAL_BANK, "depository", RootTrade.BANKS);
  private final Root depository =
      new Root("depository", Role.DEPOSITORY, "cash", RootTrade.CUSTODIANS);
  private int step;

  /** As the depository tells its children, so twice a trade. */
  private long settled;

  /** A root, and what its children have sent it since its last entry. */
  private final class Root {
    final MeteredLedger metered;
    final List<LedgerName> children;
    final Map<LedgerName, List<Message>> inbox = new LinkedHashMap<>();

    Root(String name, Role role, String other, int count) {
      children = IntStream.range(0, count).mapToObj(i -> new LedgerName(name + "-" + i)).toList();
      Branch branch = new Branch(null, 1, children);
      boolean isCash = role == Role.CENTRAL_BANK;
      LedgerConfig config =
          new LedgerConfig(
              new LedgerName(name),
              role,
              isCash ? null : branch,
              isCash ? branch : null,
              new LedgerName(other),
              Ladder.DEFAULT,
              Limits.DEFAULT);
      metered = new MeteredLedger(config, count);
    }

    void hear(LedgerName child, Message message) {
      inbox.computeIfAbsent(child, _ -> new ArrayList<>()).add(message);
    }

    LedgerName anyChild() {
      return RootTrade.skewed(children, random);
    }

    void commit(Root other, BiConsumer<LedgerName, List<Message>> toChild) {
      inbox.forEach((child, messages) -> {
        Link link = metered.ledger().links().get(child);
        metered.deliver(new Command.Deliver(child, link.received() + 1, messages, link.sent()));
      });
      inbox.clear();
      metered.commit(nowMillis());
      metered.send((to, delivery) -> {
        if (to.equals(other.metered.name())) {
          other.metered.deliver(delivery);
        } else {
          toChild.accept(to, delivery.messages());
        }
      });
    }

    void fund(Root other, Asset asset) {
      Deadline deadline = new Deadline(nowMillis() + 60_000);
      Map<HashLock, Secret> secrets = new HashMap<>();
      for (LedgerName child : children) {
        RootTrade.Funding funding = RootTrade.Funding.draw(asset, deadline, random);
        secrets.put(funding.secret().hash(), funding.secret());
        hear(child, funding.expect());
        Split source = Split.of(asset, funding.leg().amount(), MeteredLedger.ISSUER);
        metered.instruct(new Order.Issue(MeteredLedger.ISSUER, funding.leg()), _ -> {});
        metered.instruct(
            ApplyCost.transfer(Side.DELIVER, source, deadline, funding.ticket()), _ -> {});
      }
      commit(
          other,
          (child, messages) -> {
            for (Message message : messages) {
              if (message instanceof Message.Locked locked) {
                Secret secret = requireNonNull(secrets.get(locked.attempt().hash()));
                hear(child, new Message.Claim(asset.tree(), locked.attempt(), secret));
              }
            }
          });
      commit(other, (_, _) -> {});
    }
  }

  public RootApply() {
    cash.fund(depository, Instruments.CURRENCY);
    RootTrade.SHARES.forEach(share -> depository.fund(cash, share));
  }

  private long nowMillis() {
    return 1_800_000_000_000L + (long) step * STEP_MILLIS;
  }

  @Override
  public boolean takeTurn() {
    int end = WARM_UP_STEPS + TIMED_STEPS;
    for (int i = 0; i < STEPS_A_TURN; i++, step++) {
      for (int trade = 0; step < end && trade < TRADES_A_STEP; trade++) {
        begin();
      }
      agenda.getOrDefault(step, List.of()).forEach(Runnable::run);
      agenda.remove(step);
      cash.commit(depository, this::countSettled);
      depository.commit(cash, this::countSettled);
      for (MeteredLedger root : roots()) {
        Cost cost = root.takeCost();
        if (step >= WARM_UP_STEPS && step < end) {
          costs.merge(root.tier(), cost, Cost::plus);
        }
      }
    }
    return step < end + LAST_STEPS;
  }

  private void countSettled(LedgerName child, List<Message> messages) {
    if (depository.children.contains(child)) {
      for (Message message : MessageRun.of(messages).decode(new Hasher())) {
        settled += message instanceof Message.Settled ? 1 : 0;
      }
    }
  }

  private void begin() {
    int bidStep = step + 1 + random.nextInt(2 * RootTrade.BUYER_LAG_MILLIS / STEP_MILLIS);
    RootTrade trade =
        RootTrade.draw(random, nowMillis(), nowMillis() + (long) (bidStep - step) * STEP_MILLIS);
    LedgerName sellerBank = cash.anyChild();
    cash.hear(sellerBank, trade.expectCash());
    at(
        bidStep,
        () -> {
          cash.hear(cash.anyChild(), trade.lockCash());
          depository.hear(depository.anyChild(), trade.expectShares());
        });
    at(
        bidStep + RootTrade.SELLER_TRIP_MILLIS / STEP_MILLIS + random.nextInt(8),
        () -> {
          depository.hear(depository.anyChild(), trade.lockShares());
          cash.hear(sellerBank, trade.claimCash());
        });
  }

  private void at(int laterStep, Runnable action) {
    agenda.computeIfAbsent(laterStep, _ -> new ArrayList<>()).add(action);
  }

  private List<MeteredLedger> roots() {
    return List.of(cash.metered, depository.metered);
  }

  @Override
  public Map<String, Double> micros() {
    return Cost.micros(costs, (long) TIMED_STEPS * TRADES_A_STEP);
  }

  @Override
  public Map<String, String> digests() {
    Books books = Books.of(roots());
    return new Books(settled, books.outcomes(), books.balances(), books.sent()).describe();
  }
}
