package org.tidewater.files.instruct;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Description;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Pool;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.api.text.Times;
import org.tidewater.files.Encoding;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Ticket;

/** One row or message on its way to being an instruction, with the first fault of each field. */
final class InstructionDraft {
  private final long number;
  private final Function<Column, String> places;
  private final Map<Column, String> values = new EnumMap<>(Column.class);
  private final Map<Column, String> faults = new EnumMap<>(Column.class);
  private final List<Problem> otherFaults = new ArrayList<>();
  private List<String> firmNames = List.of();
  private Consumer<ApiRules> whenByName = _ -> {};

  private List<String> otherNames = List.of();
  private List<String> codesBeside = List.of();
  private String descriptionByName = "";
  private String descriptionByTicket = "";
  private @Nullable Pool pool;

  // What the file says that its quantity counts.
  private boolean countsUnits;
  private boolean countsFaceAmount;

  /** {@code places} says where the format keeps a field, if its name does not. */
  InstructionDraft(long number, Function<Column, String> places) {
    this.number = number;
    this.places = places;
  }

  long number() {
    return number;
  }

  /** Sets a field, unless its text is empty. {@code plain} spells it as the API does. */
  void set(Column column, String text, UnaryOperator<String> plain) {
    try {
      if (!text.isEmpty()) {
        values.put(column, plain.apply(text));
      }
    } catch (IllegalArgumentException e) {
      refuse(column, Problems.quote(text) + ": " + e.getMessage());
    }
  }

  @Nullable String get(Column column) {
    return values.get(column);
  }

  void refuse(Column column, String message) {
    faults.putIfAbsent(column, message);
  }

  /** For a part of the file that is no column. */
  void refuse(String field, String message) {
    otherFaults.add(new Problem(number, field, message));
  }

  void require(Column... columns) {
    for (Column column : columns) {
      if (!values.containsKey(column)) {
        refuse(column, "is missing");
      }
    }
  }

  /** Unless it says otherwise, or has a ticket, or is internal and so needs one. */
  void goByName() {
    if (!has(Column.BY_NAME) && !has(Column.TICKET) && !has(Column.INTERNAL)) {
      values.put(Column.BY_NAME, "true");
    }
  }

  void counts(boolean units, boolean faceAmount) {
    countsUnits = units;
    countsFaceAmount = faceAmount;
  }

  void alsoCallsCounterparty(List<String> names, List<String> noCodes) {
    firmNames = noCodes;
    otherNames = names;
  }

  /** Such codes must be the counterparty's, but never say who that is. */
  void mentionsBesideCounterparty(List<String> codes) {
    codesBeside = codes;
  }

  /** Refuses it, and says so, if another of its names for the counterparty is somebody else's. */
  boolean refuseSecondCounterparty(ApiRules rules) {
    String name = get(Column.COUNTERPARTY);
    for (String other : Stream.concat(otherNames.stream(), codesBeside.stream()).toList()) {
      if (name != null
          && (otherNames.contains(other)
              ? rules.areTwoParties(name, other, firmNames)
              : rules.isAnotherFirms(other, name))) {
        refuse(
            Column.COUNTERPARTY,
            "is given as both %s and %s, which by this ledger's cards are not one party"
                .formatted(Problems.quote(name), Problems.quote(other)));
        return true;
      }
    }
    return false;
  }

  private void preferTheNameOnACard(ApiRules rules) {
    if (!otherNames.isEmpty() && !rules.isOnACard(requireNonNull(get(Column.COUNTERPARTY)))) {
      List<String> names = new ArrayList<>(otherNames);
      names.add(requireNonNull(get(Column.COUNTERPARTY)));
      names.stream()
          .filter(rules::isOnACard)
          .findFirst()
          .ifPresent(name -> values.put(Column.COUNTERPARTY, name));
      otherNames = names;
    }
  }

  void describe(Description byName, Description byTicket) {
    descriptionByName = byName.toLine();
    descriptionByTicket = byTicket.toLine();
  }

  String description(InstructionRequest finished) {
    return finished.goesByName() ? descriptionByName : descriptionByTicket;
  }

  void joinPool(String id, int size) {
    pool = new Pool(id, size, null);
  }

  @Nullable Pool pool() {
    return pool;
  }

  boolean isInBlock() {
    return Boolean.parseBoolean(get(Column.BLOCK));
  }

  /** Every name that a row gives the two parties. */
  record Names(Map<Column, String> chief, List<String> others, List<String> ofFirms) {}

  Names names() {
    Map<Column, String> chief = new EnumMap<>(values);
    chief.keySet().retainAll(Set.of(Column.PARTY, Column.COUNTERPARTY));
    return new Names(Map.copyOf(chief), otherNames, firmNames);
  }

  void inherit(Names first) {
    if (!has(Column.COUNTERPARTY)) {
      alsoCallsCounterparty(first.others(), first.ofFirms());
    }
    first.chief().forEach(values::putIfAbsent);
  }

  /** For what is a term of a trade by name, and only describes a trade by ticket. */
  void readIfByName(Consumer<ApiRules> reading) {
    whenByName = reading;
  }

  /** The instruction, or null if there are {@link #problems}. */
  @Nullable InstructionRequest finish(ApiRules rules) {
    require(Column.REFERENCE, Column.SIDE);
    if (!has(Column.SETTLEMENT_DATE)) {
      require(Column.DEADLINE);
    }
    check(Column.REFERENCE, Encoding::refuseGarbled);
    check(Column.REFERENCE, rules::checkReference);
    checkPool(rules);
    check(Column.SECURITIES_ACCOUNT, rules::checkAccount);
    check(Column.CASH_ACCOUNT, rules::checkAccount);
    check(Column.COMMON_ID, Encoding::refuseGarbled);
    check(Column.TICKET, Ticket::parse);
    check(Column.SETTLEMENT_DATE, SettlementDay::parse);
    checkLeg(Column.ISIN, rules::security, Column.QUANTITY);
    checkKindOfQuantity(rules);
    checkLeg(Column.CURRENCY, AssetCodes::currency, Column.AMOUNT);
    if (has(Column.ISIN) || has(Column.QUANTITY)) {
      require(Column.SECURITIES_ACCOUNT);
    }
    if (faults.isEmpty() && has(Column.COUNTERPARTY) && request().goesByName()) {
      whenByName.accept(rules);
      preferTheNameOnACard(rules);
    }
    if (!faults.isEmpty() || !otherFaults.isEmpty()) {
      return null;
    }
    try {
      return rules.plainest(withinItsDay(request(), rules));
    } catch (ApiException e) {
      refuse(Objects.requireNonNullElse(e.error().field(), ""), e.error().message());
      return null;
    }
  }

  private void checkPool(ApiRules rules) {
    try {
      if (pool != null) {
        Encoding.refuseGarbled(pool.id());
        rules.checkReference(pool.id());
      }
    } catch (IllegalArgumentException e) {
      refuse("pool", "Lnkgs/Ref/PoolId is the block's reference: " + e.getMessage());
    }
  }

  List<Problem> problems() {
    List<Problem> problems = new ArrayList<>();
    faults.forEach((column, message) -> {
      String place = places.apply(column);
      problems.add(
          new Problem(number, column.title(), place.isEmpty() ? message : place + " " + message));
    });
    problems.addAll(otherFaults);
    return problems;
  }

  private boolean has(Column column) {
    return values.containsKey(column) || faults.containsKey(column);
  }

  private void check(Column column, Consumer<String> rule) {
    set(
        column,
        values.getOrDefault(column, ""),
        text -> {
          rule.accept(text);
          return text;
        });
  }

  private void checkLeg(Column code, Function<String, Asset> assets, Column amount) {
    if (!has(code) && !has(amount)) {
      return;
    }
    require(code, amount);
    set(code, values.getOrDefault(code, ""), text -> assets.apply(Words.code(text)).code());
    if (!faults.containsKey(code)) {
      Asset asset = assets.apply(requireNonNull(values.get(code)));
      check(
          amount,
          text -> {
            if (Decimals.parse(asset, text).units() == 0) {
              throw new IllegalArgumentException("must be more than zero");
            }
          });
    }
  }

  private void checkKindOfQuantity(ApiRules rules) {
    String isin = faults.containsKey(Column.ISIN) ? null : get(Column.ISIN);
    if (isin == null || faults.containsKey(Column.QUANTITY)) {
      return;
    }
    if (countsFaceAmount && !rules.isFaceAmount(isin)) {
      refuse(
          Column.QUANTITY.title(),
          "only a number of units can settle, since this ISIN is not listed by face amount");
    } else if (countsUnits && rules.isFaceAmount(isin)) {
      refuse(
          Column.QUANTITY.title(),
          "this ISIN is listed by face amount, so give FaceAmt and not a number of units");
    }
  }

  private InstructionRequest request() {
    return InstructionRequest.of(this::value);
  }

  private @Nullable Object value(InstructionField field) {
    String text = field.form() == InstructionField.Form.ALLOCATIONS ? null : get(Column.of(field));
    if (text == null) {
      return null;
    }
    return switch (field.form()) {
      case SIDE -> InstructionRequest.Side.valueOf(text);
      case PRIORITY, STEPS, NUMBER -> Integer.valueOf(text);
      case FLAG -> Boolean.valueOf(text);
      case REFERENCE, ISIN, CODE, DECIMAL, TIME, DATE, ACCOUNT, ALLOCATIONS, TICKET, NAME, ID ->
          text;
    };
  }

  /**
   * A file that states no deadline means that day's. So it does not take the deadline of a ticket
   * that ends on another, and the ledger refuses the difference.
   */
  private static InstructionRequest withinItsDay(InstructionRequest row, ApiRules rules) {
    if (row.deadline() != null || row.ticket() == null || row.settlementDate() == null) {
      return row;
    }
    Deadline own =
        rules.endOfDayUnless(
            Ticket.parse(row.ticket()), SettlementDay.stated(row.settlementDate()));
    return own == null ? row : row.with(InstructionField.DEADLINE, Times.format(own));
  }
}
