package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Pool;
import org.tidewater.files.Shares;

/**
 * A block's terms for each of its securities accounts. A pooled message has its own, and the
 * accounts that have no message share what is left.
 */
final class BlockShares {
  /** In place of a cash account, where a message's cash was booked to several. */
  private static final String SEVERAL = "";

  /** In place of a message's reference, for the accounts that have none. */
  private static final String REST = "";

  private BlockShares() {}

  static List<Details> of(InstructionState block, Market market) {
    List<Details> messages =
        block.pooledParts().stream().map(one -> new Details(one, market)).toList();
    Map<String, String> paid = new HashMap<>();
    List<Share> cashLeft = shareCash(block, messages, market, paid);
    List<Details> all = new ArrayList<>();
    for (Details one : messages) {
      InstructionRequest terms = one.instruction();
      all.add(one.of(terms.with(InstructionField.AMOUNT, paid.get(terms.reference()))));
    }
    all.addAll(rest(new Details(block, market), messages, cashLeft));
    return all;
  }

  /**
   * Those that share a cash account share what was booked to it, by the amounts that they gave.
   * Gives {@code paid} each message's amount, and returns what is left of each account.
   */
  private static List<Share> shareCash(
      InstructionState block, List<Details> messages, Market market, Map<String, String> paid) {
    InstructionRequest terms = requireNonNull(block.instruction());
    if (terms.amount() == null) {
      return List.of();
    }
    Map<String, String> booked = new HashMap<>();
    market
        .cashAt(terms, requireNonNullElse(block.matchedAmount(), terms.amount()))
        .forEach(share -> booked.put(share.account(), share.amount()));
    Map<String, List<Share>> stated = new LinkedHashMap<>();
    for (Details one : messages) {
      InstructionRequest own = one.instruction();
      stated
          .computeIfAbsent(requireNonNull(own.cashAccount()), _ -> new ArrayList<>())
          .add(new Share(own.reference(), requireNonNull(own.amount())));
    }
    List<Share> left = new ArrayList<>();
    for (Share account : leg(terms.cashAllocations(), terms.cashAccount(), terms.amount())) {
      List<Share> payers = new ArrayList<>(stated.getOrDefault(account.account(), List.of()));
      String unclaimed = less(account.amount(), payers.stream().map(Share::amount).toList());
      if (unclaimed != null) {
        payers.add(new Share(REST, unclaimed));
      }
      List<Share> amounts =
          Shares.spread(
              new Share(account.account(), booked.getOrDefault(account.account(), "0")), payers);
      for (int place = 0; place < payers.size(); place++) {
        paid.put(payers.get(place).account(), amounts.get(place).amount());
      }
      if (unclaimed != null) {
        left.add(amounts.getLast());
      }
    }
    return left;
  }

  private static List<Details> rest(Details whole, List<Details> messages, List<Share> cashLeft) {
    InstructionRequest terms = whole.instruction();
    Set<@Nullable String> taken =
        messages.stream().map(one -> one.instruction().securitiesAccount()).collect(toSet());
    List<Share> securities =
        leg(terms.securitiesAllocations(), terms.securitiesAccount(), terms.quantity()).stream()
            .filter(share -> !taken.contains(share.account()))
            .toList();
    if (securities.isEmpty()) {
      return List.of();
    }
    List<Share> cash = cashOf(securities, cashLeft);
    String accrued =
        less(
            requireNonNullElse(terms.accruedInterest(), "0"),
            messages.stream()
                .map(one -> requireNonNullElse(one.instruction().accruedInterest(), "0"))
                .toList());
    List<Share> interest =
        accrued == null ? List.of() : Shares.spread(new Share(SEVERAL, accrued), securities);
    List<Details> shares = new ArrayList<>();
    for (int place = 0; place < securities.size(); place++) {
      Share own = securities.get(place);
      Share paid = cash.isEmpty() ? null : cash.get(place);
      Pool.Part part =
          new Pool.Part(
              terms.reference(),
              own.account(),
              own.amount(),
              paid == null || paid.account().equals(SEVERAL) ? null : paid.account(),
              paid == null ? null : paid.amount(),
              interest.isEmpty() ? null : interest.get(place).amount(),
              null);
      shares.add(whole.of(part.of(terms)));
    }
    return shares;
  }

  /** The cash that goes with each securities allocation, or none for a free delivery. */
  private static List<Share> cashOf(List<Share> securities, List<Share> booked) {
    if (booked.isEmpty()) {
      return List.of();
    } else if (booked.size() == 1) {
      return Shares.spread(booked.getFirst(), securities);
    } else if (booked.size() != securities.size()) {
      String total = sum(booked.stream().map(Share::amount).toList()).toPlainString();
      return Shares.spread(new Share(SEVERAL, total), securities);
    }
    Map<String, Share> byAccount = new HashMap<>();
    booked.forEach(share -> byAccount.put(share.account(), share));
    return securities.stream().allMatch(one -> byAccount.containsKey(one.account()))
        ? securities.stream().map(one -> requireNonNull(byAccount.get(one.account()))).toList()
        : booked;
  }

  private static List<Share> leg(
      @Nullable List<Share> allocations, @Nullable String account, @Nullable String total) {
    return allocations != null
        ? allocations
        : List.of(new Share(requireNonNull(account), requireNonNull(total)));
  }

  /** Null if nothing is left. */
  private static @Nullable String less(String total, List<String> parts) {
    BigDecimal left = new BigDecimal(total).subtract(sum(parts));
    return left.signum() > 0 ? left.toPlainString() : null;
  }

  private static BigDecimal sum(List<String> amounts) {
    return amounts.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
