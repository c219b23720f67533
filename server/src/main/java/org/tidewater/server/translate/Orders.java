package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Pool;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.api.text.PartyCodes;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartList;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** Turns a client's request into the ledger's order, or refuses it with an {@link ApiException}. */
public final class Orders {
  /** What one leg's fields are called. */
  private record LegFields(
      String asset,
      String amount,
      String account,
      String allocations,
      Function<String, Asset> assets) {}

  private static final LegFields SECURITIES =
      new LegFields(
          "isin", "quantity", "securities_account", "securities_allocations", AssetCodes::isin);
  private static final LegFields CASH =
      new LegFields("currency", "amount", "cash_account", "cash_allocations", AssetCodes::currency);

  private static final List<InstructionField> ONLY_BY_NAME =
      List.copyOf(EnumSet.range(InstructionField.COMMON_ID, InstructionField.AMENDMENT));

  private Orders() {}

  public static Reference reference(@Nullable String text) {
    return Fields.required("reference", text, Reference::new);
  }

  public static AccountPath account(String field, @Nullable String text) {
    return Fields.required(field, text, AccountPath::new);
  }

  /** As on a network that has listed no instruments. */
  public static Order.Settle settle(InstructionRequest request) {
    return settle(request, InstrumentList.NONE);
  }

  /** For judging its form, in which the calendar has no part. */
  public static Order.Settle settle(InstructionRequest request, InstrumentList listed) {
    return settle(request, listed, BusinessCalendar.ALWAYS_OPEN);
  }

  private static Order.Settle settle(
      InstructionRequest request, InstrumentList listed, BusinessCalendar calendar) {
    Side side = Fields.required("side", request.side(), Orders::side);
    Split securities =
        split(
            SECURITIES,
            listed,
            request.isin(),
            request.quantity(),
            request.securitiesAccount(),
            given(request.securitiesAllocations()));
    Split cash =
        split(
            CASH,
            InstrumentList.NONE,
            request.currency(),
            request.amount(),
            cashAccount(request),
            given(request.cashAllocations()));
    if (securities == null && cash == null) {
      throw new ApiException(
          ErrorCode.MISSING_FIELD,
          "isin",
          "an instruction needs isin and quantity, or currency and amount, or all four");
    }
    SettlementDate date =
        Objects.requireNonNullElse(
            Fields.optional("settlement_date", request.settlementDate(), SettlementDay::stated),
            SettlementDate.NONE);
    Ticket ticket = Fields.optional("ticket", request.ticket(), Ticket::parse);
    Until until = Deadlines.of(request.deadline(), ticket, date, calendar);
    Scope scope =
        Objects.requireNonNullElse(
            Fields.optional("internal", request.internal(), Scope::internal), Scope.NETWORK);
    PartyName counterparty = name("counterparty", request.counterparty());
    PartyNames names =
        new PartyNames(name("party", request.party()), counterparty, byName(request, counterparty));
    Order.Settle order =
        Fields.required(
                "priority",
                Objects.requireNonNullElse(request.priority(), 0),
                priority ->
                    new Order.Settle(
                        side, securities, cash, until.deadline(), scope, priority, ticket))
            .ending(until)
            .deferred(date, Objects.requireNonNullElse(request.hold(), false))
            .named(names);
    Order.Settle numbered =
        Objects.requireNonNullElse(
            Fields.optional(
                "reallocation",
                request.reallocation(),
                n -> Reallocation.of(order, n, securities, cash)),
            order);
    return splitting(
        request.accruedInterest() == null
            ? numbered
            : accruing(numbered, request.accruedInterest()),
        request);
  }

  /** Any instruction may refuse parts, but that is kept only where it could have some. */
  private static Order.Settle splitting(Order.Settle order, InstructionRequest request) {
    boolean isWhole = Boolean.TRUE.equals(request.whole());
    if (request.leastPart() == null && request.whole() == null) {
      return order;
    }
    Split securities = order.securities();
    Split cash = order.cash();
    boolean isTradeByName = order.byName() != null && securities != null && cash != null;
    if (request.leastPart() == null) {
      PartRule rule = new PartRule(null, isWhole ? PartRule.Stance.WHOLE : PartRule.Stance.ALLOWS);
      return isTradeByName ? order.remarked(order.remarks().splitting(rule)) : order;
    } else if (isWhole) {
      throw Fields.invalid("least_part", "an instruction has either this or whole");
    } else if (!isTradeByName
        || requireNonNull(securities).allocations().size() > 1
        || requireNonNull(cash).allocations().size() > 1) {
      throw Fields.invalid(
          "least_part", "this is only for a trade by name, with one account on each leg");
    }
    Asset asset = requireNonNull(securities).asset();
    Leg least =
        Fields.required(
            "least_part", request.leastPart(), text -> new Leg(asset, Decimals.parse(asset, text)));
    long sixteenth = PartRule.leastOf(securities.units());
    if (least.amount().units() < sixteenth) {
      throw Fields.invalid(
          "least_part",
          "a trade has at most 16 parts, so this must be at least "
              + Decimals.format(asset, sixteenth));
    }
    return order.remarked(order.remarks().splitting(new PartRule(least, false)));
  }

  private static Order.Settle accruing(Order.Settle order, String interest) {
    Split cash = order.cash();
    if (cash == null) {
      throw Fields.invalid("accrued_interest", "this is only for a trade");
    }
    return Fields.required(
        "accrued_interest",
        interest,
        text -> order.withAccrued(Decimals.parse(cash.asset(), text).units()));
  }

  /**
   * The same, at a ledger. A file's row names only the other side, so the ledger's name stands for
   * this one, unless both are desks of that ledger. A taker that gives what looks like a BIC or an
   * LEI is held to that name too, but is left unnamed here so that a refusal asks for its own code.
   */
  public static Order.Settle settle(InstructionRequest request, LedgerName ledger, Rulebook rules) {
    Order.Settle order = settle(request, rules.instruments(), rules.calendar());
    PartyName other = order.names().counterparty();
    return order.byName() == null
            && order.names().party() == null
            && other != null
            && (order.holdsSecret() || !PartyCodes.isCode(other.value()))
            && order.scope().stepsUp() != 0
        ? order.named(new PartyNames(new PartyName(ledger.value()), other))
        : order;
  }

  /** The same, with what only a file can say. */
  public static Order.Settle settle(InstructionRow row, LedgerName ledger, Rulebook rules) {
    Order.Settle order = settle(row.instruction(), ledger, rules);
    Pool pool = row.pool();
    Remarks remarks = order.remarks().described(row.description(), PartList.NONE);
    return order.remarked(
        pool == null
            ? remarks
            : remarks.in(new Remarks.Pool(reference(pool.id()), requireNonNull(pool.size()))));
  }

  private static @Nullable ByName byName(
      InstructionRequest request, @Nullable PartyName counterparty) {
    if (!request.goesByName()) {
      for (InstructionField field : ONLY_BY_NAME) {
        if (field.of(request) != null) {
          throw Fields.invalid(field.title(), "this is only for an instruction that goes by name");
        }
      }
      return null;
    }
    if (counterparty == null) {
      throw new ApiException(
          ErrorCode.MISSING_FIELD, "counterparty", "an instruction by name needs its counterparty");
    }
    CommonId id = Fields.optional("common_id", request.commonId(), CommonId::new);
    int tradeDay =
        Objects.requireNonNullElse(
            Fields.optional("trade_date", request.tradeDate(), Orders::tradeDay), 0);
    long allegement =
        Objects.requireNonNullElse(
            Fields.optional("allegement", request.allegement(), MatchViews::allegementId), 0L);
    return Fields.required(
        "amendment",
        Objects.requireNonNullElse(request.amendment(), 0),
        number -> new ByName(id, tradeDay, number, allegement));
  }

  private static int tradeDay(String text) {
    String rule = "a trade date is a date such as 2030-01-31, from 1971 to 2148";
    try {
      LocalDate day = LocalDate.parse(text);
      if (day.toEpochDay() < 1 || day.toEpochDay() > ByName.LAST_TRADE_DAY) {
        throw new IllegalArgumentException(rule);
      }
      return (int) day.toEpochDay();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }

  private static @Nullable PartyName name(String field, @Nullable String text) {
    PartyName name = Fields.optional(field, text, PartyName::new);
    return name == null || name.isPlaceholder() ? null : name;
  }

  public static Order.Move move(MoveRequest request, InstrumentList listed) {
    return new Order.Move(
        account("from", request.from()),
        account("to", request.to()),
        leg(request.asset(), request.amount(), listed),
        Boolean.TRUE.equals(request.opening()));
  }

  public static Order.Issue issue(SupplyRequest request, InstrumentList listed) {
    return new Order.Issue(
        account("account", request.account()),
        leg(request.asset(), request.amount(), listed),
        Boolean.TRUE.equals(request.opening()));
  }

  public static Order.Redeem redeem(SupplyRequest request, InstrumentList listed) {
    if (Boolean.TRUE.equals(request.opening())) {
      throw Fields.invalid("opening", "a redemption is no opening position");
    }
    return new Order.Redeem(
        account("account", request.account()), leg(request.asset(), request.amount(), listed));
  }

  private static Side side(InstructionRequest.Side side) {
    return switch (side) {
      case DELIVER -> Side.DELIVER;
      case RECEIVE -> Side.RECEIVE;
    };
  }

  /** Generated clients send an empty list for one that was never set. */
  private static @Nullable List<Share> given(@Nullable List<Share> shares) {
    return shares == null || shares.isEmpty() ? null : shares;
  }

  private static @Nullable String cashAccount(InstructionRequest request) {
    boolean leftOut =
        request.currency() != null
            && request.cashAccount() == null
            && given(request.cashAllocations()) == null;
    return leftOut ? request.securitiesAccount() : request.cashAccount();
  }

  private static Leg leg(@Nullable String code, @Nullable String amount, InstrumentList listed) {
    Asset asset =
        scaled(Fields.required("asset", code, AssetCodes::parse), listed, Decimals.places(amount));
    return Fields.required("amount", amount, text -> new Leg(asset, Decimals.parse(asset, text)));
  }

  /**
   * This replica's list may be behind, or grow. So only the ledger may refuse a fraction of an ISIN
   * that is not on it.
   */
  static Asset scaled(Asset code, InstrumentList listed, int places) {
    return places > 0 && code.tree() == Tree.SECURITIES && listed.find(code) == null
        ? code.withDecimals(Math.min(places, Asset.MOST_DECIMALS))
        : listed.resolve(code);
  }

  private static @Nullable Split split(
      LegFields names,
      InstrumentList listed,
      @Nullable String code,
      @Nullable String total,
      @Nullable String account,
      @Nullable List<Share> shares) {
    if (code == null && total == null && account == null && shares == null) {
      return null;
    }
    if (code == null) {
      String present =
          total != null ? names.amount : account != null ? names.account : names.allocations;
      throw new ApiException(
          ErrorCode.MISSING_FIELD, names.asset, "this field is required with " + present);
    }
    int places =
        shares == null
            ? Decimals.places(total)
            : shares.stream()
                .filter(Objects::nonNull)
                .mapToInt(share -> Decimals.places(share.amount()))
                .max()
                .orElse(0);
    Asset asset = scaled(Fields.required(names.asset, code, names.assets), listed, places);
    if (shares == null) {
      return new Split(
          asset, List.of(allocation(asset, names.account, account, names.amount, total)));
    }
    if (account != null) {
      throw Fields.invalid(names.allocations, "a leg has either this or " + names.account);
    }
    Split block =
        Fields.required(names.allocations, shares, all -> block(asset, names.allocations, all));
    Amount stated = Fields.optional(names.amount, total, text -> Decimals.parse(asset, text));
    Amount sum = block.leg().amount();
    if (stated != null && !stated.equals(sum)) {
      throw Fields.invalid(
          names.amount, "the allocations add up to " + Decimals.format(asset, sum.units()));
    }
    return block;
  }

  private static Split block(Asset asset, String field, List<Share> shares) {
    List<Allocation> allocations = new ArrayList<>(shares.size());
    for (Share given : shares) {
      String item = field + "[" + allocations.size() + "]";
      Share share = Fields.required(item, given, Function.identity());
      allocations.add(
          allocation(asset, item + ".account", share.account(), item + ".amount", share.amount()));
    }
    return new Split(asset, allocations);
  }

  private static Allocation allocation(
      Asset asset,
      String accountField,
      @Nullable String account,
      String amountField,
      @Nullable String amount) {
    AccountPath path = account(accountField, account);
    return Fields.required(
        amountField, amount, text -> new Allocation(path, Decimals.parse(asset, text)));
  }
}
