package org.tidewater.api.json;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.InstructionRequest.Side;

/**
 * The one description of what an {@link InstructionRequest} can say. A field's title is its name in
 * JSON, its column in a CSV file and, with hyphens, its option. InstructionFieldsTest sends every
 * field each of those ways, and holds openapi.json and the console's form to this list.
 */
public enum InstructionField {
  REFERENCE(
      Form.REFERENCE,
      InstructionRequest::reference,
      "Your name for it, which makes sending it again safe."),
  SIDE(
      Form.SIDE,
      InstructionRequest::side,
      "Which way the securities go, or a cash payment's cash: deliver or receive."),
  ISIN(Form.ISIN, InstructionRequest::isin, "The security."),
  QUANTITY(Form.DECIMAL, InstructionRequest::quantity, "How many."),
  AMOUNT(Form.DECIMAL, InstructionRequest::amount, "The price of them all."),
  CURRENCY(Form.CODE, InstructionRequest::currency, "Such as USD."),
  DEADLINE(
      Form.TIME,
      InstructionRequest::deadline,
      "Required, unless it is to be the ticket's, or else the settlement date's cut-off. That date with T23:59:59Z also stands for the cut-off; write +00:00 to mean that second. A look-up has it only if the instruction or its ticket states one."),
  SECURITIES_ACCOUNT(
      Form.ACCOUNT, InstructionRequest::securitiesAccount, "The securities account."),
  CASH_ACCOUNT(
      Form.ACCOUNT,
      InstructionRequest::cashAccount,
      "The cash account, if it is not the securities account."),
  SECURITIES_ALLOCATIONS(
      Form.ALLOCATIONS,
      InstructionRequest::securitiesAllocations,
      "For a block, each account's shares, instead of one securities account."),
  CASH_ALLOCATIONS(
      Form.ALLOCATIONS,
      InstructionRequest::cashAllocations,
      "For a block, each account's cash, instead of one cash account."),
  TICKET(
      Form.TICKET,
      InstructionRequest::ticket,
      "The other party's ticket, which a trade's buyer or a transfer's payer needs."),
  PRIORITY(Form.PRIORITY, InstructionRequest::priority, "When funds are short, higher goes first."),
  INTERNAL(
      Form.STEPS,
      InstructionRequest::internal,
      "Inside one institution: how many ledgers up the lowest one over both parties is."),
  SETTLEMENT_DATE(
      Form.DATE,
      InstructionRequest::settlementDate,
      "It does not settle before this business day, such as 2030-01-31, or this date and time. If both sides state one, the days must agree."),
  HOLD(Form.FLAG, InstructionRequest::hold, "Starts it on hold."),
  PARTY(
      Form.NAME,
      InstructionRequest::party,
      "Your own name, BIC or LEI. Left out, it is the ledger's name if the counterparty is given by name."),
  COUNTERPARTY(
      Form.NAME,
      InstructionRequest::counterparty,
      "The other party's name, BIC or LEI. If both sides name a party, the names must agree."),
  BY_NAME(
      Form.FLAG,
      InstructionRequest::byName,
      "Matches it with the counterparty's own instruction, with no ticket. A common id implies it, and so does a buyer or a payer that names its counterparty and has no ticket."),
  COMMON_ID(
      Form.ID,
      InstructionRequest::commonId,
      "By name: an id that both sides know the trade by. If both give one, they must be equal."),
  TRADE_DATE(
      Form.DATE,
      InstructionRequest::tradeDate,
      "By name: the day on which it was agreed. If both sides give one, they must be equal."),
  ALLEGEMENT(
      Form.ID,
      InstructionRequest::allegement,
      "By name: the id of the allegement that it accepts."),
  AMENDMENT(
      Form.NUMBER,
      InstructionRequest::amendment,
      "By name: 1 replaces the terms of the unmatched instruction with this reference, 2 replaces those, and so on."),
  REALLOCATION(
      Form.NUMBER,
      InstructionRequest::reallocation,
      "1 gives the open instruction with this reference these accounts, 2 replaces those, and so on. It may be matched. Every other term must be as it is now."),
  ACCRUED_INTEREST(
      Form.DECIMAL,
      InstructionRequest::accruedInterest,
      "The part of the amount that is accrued interest. It is shown in your own advices, and is not matched."),
  LEAST_PART(
      Form.DECIMAL,
      InstructionRequest::leastPart,
      "By name: the smallest quantity that may settle as a part, which is at least a sixteenth. The default is a sixteenth or the quantity that is worth 100,000, whichever is more. The larger of the two sides' applies."),
  WHOLE(
      Form.FLAG,
      InstructionRequest::whole,
      "It never settles in parts, as with NPAR in a sese.023. An amendment keeps this unless it says false.");

  /** What kind of value a field has. */
  public enum Form {
    REFERENCE,
    SIDE,
    ISIN,
    CODE,
    DECIMAL,
    TIME,
    DATE,
    ACCOUNT,
    ALLOCATIONS,
    TICKET,
    PRIORITY,
    STEPS,
    FLAG,
    NAME,
    ID,
    NUMBER
  }

  private final String title = Json.name(this);
  private final Form form;

  @SuppressWarnings("ImmutableEnumChecker") // An accessor.
  private final Function<InstructionRequest, @Nullable Object> accessor;

  private final String description;

  InstructionField(
      Form form, Function<InstructionRequest, @Nullable Object> accessor, String description) {
    this.form = form;
    this.accessor = accessor;
    this.description = description;
  }

  public String title() {
    return title;
  }

  public Form form() {
    return form;
  }

  public String description() {
    return description;
  }

  public @Nullable Object of(InstructionRequest request) {
    return accessor.apply(request);
  }

  /** Its value in a request as one line of text, or null if it is left out. */
  public @Nullable String textOf(InstructionRequest request) {
    return switch (of(request)) {
      case null -> null;
      case Side side -> Json.name(side);
      case List<?> shares ->
          shares.stream()
              .map(Share.class::cast)
              .map(share -> share.account() + "=" + share.amount())
              .collect(joining(" "));
      case Object plain -> plain.toString();
    };
  }
}
