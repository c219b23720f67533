package org.tidewater.api.json;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Decimals;
import org.tidewater.api.text.Times;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/**
 * A trade if it has both legs, and a one-leg transfer otherwise. A leg has one account or a list of
 * allocations. A trade's cash account, if left out, is its securities account. {@link
 * InstructionField} describes each field.
 */
public record InstructionRequest(
    String reference,
    Side side,
    @Nullable String isin,
    @Nullable String quantity,
    @Nullable String amount,
    @Nullable String currency,
    @Nullable String deadline,
    @Nullable String securitiesAccount,
    @Nullable String cashAccount,
    @Nullable List<Share> securitiesAllocations,
    @Nullable List<Share> cashAllocations,
    @Nullable Integer priority,
    @Nullable Integer internal,
    @Nullable String ticket,
    @Nullable String settlementDate,
    @Nullable Boolean hold,
    @Nullable String party,
    @Nullable String counterparty,
    @Nullable Boolean byName,
    @Nullable String commonId,
    @Nullable String tradeDate,
    @Nullable String allegement,
    @Nullable Integer amendment,
    @Nullable Integer reallocation,
    @Nullable String accruedInterest,
    @Nullable String leastPart,
    @Nullable Boolean whole) {

  /** Which way the securities go, or a cash payment's cash. */
  public enum Side {
    DELIVER,
    RECEIVE
  }

  /** One account's allocation in a block. */
  public record Share(String account, String amount) {}

  /** Asks for each field's value, which has the type of the component of that name. */
  @SuppressWarnings({"unchecked", "NullAway"}) // As in JSON, a required field may be missing.
  public static InstructionRequest of(Function<InstructionField, @Nullable Object> values) {
    return new InstructionRequest(
        (String) values.apply(InstructionField.REFERENCE),
        (Side) values.apply(InstructionField.SIDE),
        (String) values.apply(InstructionField.ISIN),
        (String) values.apply(InstructionField.QUANTITY),
        (String) values.apply(InstructionField.AMOUNT),
        (String) values.apply(InstructionField.CURRENCY),
        (String) values.apply(InstructionField.DEADLINE),
        (String) values.apply(InstructionField.SECURITIES_ACCOUNT),
        (String) values.apply(InstructionField.CASH_ACCOUNT),
        (List<Share>) values.apply(InstructionField.SECURITIES_ALLOCATIONS),
        (List<Share>) values.apply(InstructionField.CASH_ALLOCATIONS),
        (Integer) values.apply(InstructionField.PRIORITY),
        (Integer) values.apply(InstructionField.INTERNAL),
        (String) values.apply(InstructionField.TICKET),
        (String) values.apply(InstructionField.SETTLEMENT_DATE),
        (Boolean) values.apply(InstructionField.HOLD),
        (String) values.apply(InstructionField.PARTY),
        (String) values.apply(InstructionField.COUNTERPARTY),
        (Boolean) values.apply(InstructionField.BY_NAME),
        (String) values.apply(InstructionField.COMMON_ID),
        (String) values.apply(InstructionField.TRADE_DATE),
        (String) values.apply(InstructionField.ALLEGEMENT),
        (Integer) values.apply(InstructionField.AMENDMENT),
        (Integer) values.apply(InstructionField.REALLOCATION),
        (String) values.apply(InstructionField.ACCRUED_INTEREST),
        (String) values.apply(InstructionField.LEAST_PART),
        (Boolean) values.apply(InstructionField.WHOLE));
  }

  public InstructionRequest with(InstructionField changed, @Nullable Object value) {
    return of(field -> field == changed ? value : field.of(this));
  }

  /**
   * Whether it is to be matched by name. To name a counterparty is not enough for a sale, whose
   * sender may be waiting for a ticket.
   */
  public boolean goesByName() {
    if (byName != null) {
      return byName;
    }
    boolean takesTicket = (side == Side.RECEIVE) == (isin != null && currency != null);
    return commonId != null
        || allegement != null
        || amendment != null
        || (takesTicket && ticket == null && internal == null && counterparty != null);
  }

  /** The same terms as their next amendment. Change them with {@link #with}, and instruct it. */
  public InstructionRequest amended() {
    return with(InstructionField.AMENDMENT, amendment == null ? 1 : amendment + 1)
        .with(InstructionField.ALLEGEMENT, null)
        .with(InstructionField.REALLOCATION, null);
  }

  /** The same terms as their next reallocation. Change the accounts, and instruct it. */
  public InstructionRequest reallocated() {
    return with(InstructionField.REALLOCATION, reallocation == null ? 1 : reallocation + 1);
  }

  public static Builder deliver(String reference, Instant deadline) {
    return new Builder(reference, Side.DELIVER, deadline);
  }

  public static Builder receive(String reference, Instant deadline) {
    return new Builder(reference, Side.RECEIVE, deadline);
  }

  /** Takes amounts in whole shares or minor units, and spells them at each asset's scale. */
  public static final class Builder {
    private record Part(
        @Nullable String asset,
        @Nullable String total,
        @Nullable String account,
        @Nullable List<Share> shares) {
      static final Part ABSENT = new Part(null, null, null, null);
    }

    private final String reference;
    private final Side side;
    private final Instant deadline;
    private Part securities = Part.ABSENT;
    private Part cash = Part.ABSENT;
    private @Nullable Integer priority;
    private @Nullable Integer internal;
    private @Nullable String ticket;
    private @Nullable String settlementDate;
    private boolean hold;
    private @Nullable String party;
    private @Nullable String counterparty;
    private boolean byName;
    private @Nullable String commonId;
    private @Nullable String tradeDate;
    private @Nullable String allegement;
    private int amendment;
    private int reallocation;
    private @Nullable String accruedInterest;
    private @Nullable String leastPart;
    private @Nullable Boolean whole;

    private Builder(String reference, Side side, Instant deadline) {
      this.reference = reference;
      this.side = side;
      this.deadline = deadline;
    }

    /** Sets the securities leg or the cash leg, whichever the asset belongs to. */
    public Builder leg(Asset asset, long units, String account) {
      return set(asset, new Part(asset.code(), Decimals.format(asset, units), account, null));
    }

    /** Sets a trade's cash leg, which is booked to its securities account. */
    public Builder against(Asset currency, long units) {
      cash = new Part(currency.code(), Decimals.format(currency, units), null, null);
      return this;
    }

    /** Sets a leg that is shared among up to 1,000 accounts, in the map's order. */
    public Builder block(Asset asset, Map<String, Long> unitsByAccount) {
      List<Share> shares = new ArrayList<>();
      unitsByAccount.forEach(
          (account, units) -> shares.add(new Share(account, Decimals.format(asset, units))));
      long total = unitsByAccount.values().stream().reduce(0L, Math::addExact);
      return set(asset, new Part(asset.code(), Decimals.format(asset, total), null, shares));
    }

    public Builder priority(@Nullable Integer priority) {
      this.priority = priority;
      return this;
    }

    public Builder internal(@Nullable Integer stepsUp) {
      this.internal = stepsUp;
      return this;
    }

    public Builder ticket(@Nullable String ticket) {
      this.ticket = ticket;
      return this;
    }

    public Builder settlementDate(@Nullable String date) {
      this.settlementDate = date;
      return this;
    }

    public Builder hold(boolean hold) {
      this.hold = hold;
      return this;
    }

    public Builder party(@Nullable String name) {
      this.party = name;
      return this;
    }

    public Builder counterparty(@Nullable String name) {
      this.counterparty = name;
      return this;
    }

    /** Matches it with this counterparty's own instruction, so that no ticket is needed. */
    public Builder byName(String counterparty) {
      this.byName = true;
      return counterparty(counterparty);
    }

    public Builder commonId(@Nullable String id) {
      this.commonId = id;
      return this;
    }

    public Builder tradeDate(@Nullable String day) {
      this.tradeDate = day;
      return this;
    }

    public Builder allegement(@Nullable String id) {
      this.allegement = id;
      return this;
    }

    public Builder amendment(int number) {
      this.amendment = number;
      return this;
    }

    public Builder reallocation(int number) {
      this.reallocation = number;
      return this;
    }

    /** The part of the cash leg that is accrued interest. */
    public Builder accruedInterest(Asset currency, long units) {
      this.accruedInterest = units == 0 ? null : Decimals.format(currency, units);
      return this;
    }

    /** The smallest quantity that may settle as a part. */
    public Builder leastPart(Asset security, long units) {
      this.leastPart = Decimals.format(security, units);
      return this;
    }

    /** Whether it refuses to settle in parts. An amendment that says neither keeps what it had. */
    public Builder whole(boolean whole) {
      this.whole = whole;
      return this;
    }

    public InstructionRequest build() {
      return new InstructionRequest(
          reference,
          side,
          securities.asset,
          securities.total,
          cash.total,
          cash.asset,
          Times.format(deadline),
          securities.account,
          cash.account,
          securities.shares,
          cash.shares,
          priority,
          internal,
          ticket,
          settlementDate,
          hold ? true : null,
          party,
          counterparty,
          byName ? true : null,
          commonId,
          tradeDate,
          allegement,
          amendment == 0 ? null : amendment,
          reallocation == 0 ? null : reallocation,
          accruedInterest,
          leastPart,
          whole);
    }

    private Builder set(Asset asset, Part part) {
      if (asset.tree() == Tree.SECURITIES) {
        securities = part;
      } else {
        cash = part;
      }
      return this;
    }
  }
}
