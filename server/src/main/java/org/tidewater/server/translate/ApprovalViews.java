package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.FourEyes;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.oversight.Actions;
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.ledger.posting.Action;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Ticket;

/** The rule for approvals, and what waits under it, between the API's words and the ledger's. */
public final class ApprovalViews {
  /** An approver is shown every other field under its title. */
  private static final EnumSet<InstructionField> IN_WORDS =
      EnumSet.of(
          InstructionField.REFERENCE,
          InstructionField.SIDE,
          InstructionField.ISIN,
          InstructionField.QUANTITY,
          InstructionField.AMOUNT,
          InstructionField.CURRENCY,
          InstructionField.SECURITIES_ACCOUNT,
          InstructionField.CASH_ACCOUNT,
          InstructionField.SECURITIES_ALLOCATIONS,
          InstructionField.CASH_ALLOCATIONS,
          InstructionField.COUNTERPARTY,
          InstructionField.BY_NAME);

  private ApprovalViews() {}

  public static ApprovalRule rule(FourEyes given) {
    List<ApprovalRule.Ceiling> limits = new ArrayList<>();
    Objects.requireNonNullElse(given.tradesAbove(), Map.<String, String>of())
        .forEach((code, amount) -> {
          Asset currency = Fields.required("trades_above", code, AssetCodes::currency);
          limits.add(
              Fields.required(
                  "trades_above",
                  amount,
                  text -> new ApprovalRule.Ceiling(currency, Decimals.parse(currency, text))));
        });
    SortedMap<String, Long> quantities = new TreeMap<>();
    Objects.requireNonNullElse(given.salesAbove(), Map.<String, String>of())
        .forEach((code, most) ->
            quantities.put(
                code.equals(ApprovalRule.OTHER)
                    ? code
                    : Fields.required("sales_above", code, AssetCodes::isin).code(),
                Fields.required("sales_above", most, ApprovalViews::wholeQuantity)));
    return Fields.required(
        "on",
        given.on(),
        on ->
            new ApprovalRule(
                on,
                Objects.requireNonNullElse(given.payments(), false),
                Objects.requireNonNullElse(given.moves(), false),
                limits,
                quantities));
  }

  private static long wholeQuantity(String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException("a quantity here is a whole number, in plain digits");
    }
    return Long.parseLong(text);
  }

  public static FourEyes view(ApprovalRule rule) {
    Map<String, String> limits = new TreeMap<>();
    rule.tradesAbove()
        .forEach(limit ->
            limits.put(
                limit.asset().code(), Decimals.format(limit.asset(), limit.amount().units())));
    Map<String, String> quantities = new TreeMap<>();
    rule.salesAbove().forEach((code, most) -> quantities.put(code, most.toString()));
    return new FourEyes(
        rule.on(), rule.payments(), rule.moves(), limits, quantities.isEmpty() ? null : quantities);
  }

  public static Approving.Decide decision(Approval.Decision given) {
    boolean approves = Fields.required("approve", given.approve(), Boolean::booleanValue);
    return Fields.required("id", given.id(), id -> new Approving.Decide(id, approves));
  }

  private static String text(Action asked, @Nullable String detail) {
    return "%s %s: %s"
        .formatted(
            Json.name(asked.verb()).replace('_', ' '),
            asked.subject(),
            Objects.requireNonNullElse(detail, asked.detail()));
  }

  /** Empty if its instruction has ended. */
  public static Optional<Approval> view(Proposal proposal, LedgerReader books) {
    Action asked = requireNonNull(Actions.of(proposal.maker(), proposal.request()));
    String text =
        switch (proposal.request()) {
          case Command.Cancel(var client, var reference) -> {
            Instruction held = books.lookUp(client, reference);
            yield held == null || held.standing() == null
                ? null
                : text(held.order()) + agreedPrice(held);
          }
          case Command.Instruct sent ->
              books.lookUpBriefly(sent.client(), sent.reference()) == null
                  ? text(sent.order())
                  : null;
          case Command.Claim claim ->
              "claim a lost settlement%s: %s"
                  .formatted(claim.isCertain() ? " as certain" : "", text(claim.request().order()));
          case Approving.SetRule change ->
              "set the rule for approvals to "
                  + Json.MAPPER.writeValueAsString(view(change.rule()));
          case CorporateAction request ->
              text(asked, CorporateViews.detail(request.word(), books.corporateActions()));
          default -> text(asked, null);
        };
    return Optional.ofNullable(text)
        .map(words ->
            new Approval(
                proposal.id(),
                proposal.maker().name(),
                Objects.toString(asked.client(), null),
                asked.client() == null ? null : asked.subject(),
                proposal.maker().isRevoked(books.credentials())
                    ? words + " (its maker's credential has been revoked)"
                    : words,
                Instant.ofEpochMilli(proposal.madeMillis()),
                Instant.ofEpochMilli(proposal.lapsesMillis())));
  }

  private static String agreedPrice(Instruction held) {
    Match.Agreed agreed = held.match() == null ? null : held.match().agreed();
    Split cash = ((Order.Settle) held.order()).cash();
    return agreed == null || cash == null || agreed.cashUnits() == cash.leg().amount().units()
        ? ""
        : "; matched at %s %s"
            .formatted(Decimals.format(cash.asset(), agreed.cashUnits()), cash.asset().code());
  }

  private static String text(Order order) {
    if (!(order instanceof Order.Settle settle)) {
      return Actions.text(order);
    }
    return text("give %s from %s, ", settle.gives())
        + text("get %s into %s, ", settle.gets())
        + otherSide(settle)
        + otherTerms(InstructionViews.request("", settle))
        + ticketsDate(settle);
  }

  /** It binds this side too, though this side may state none. */
  private static String ticketsDate(Order.Settle order) {
    Ticket ticket = order.ticket();
    String date =
        ticket == null || ticket.date().equals(order.date())
            ? null
            : InstructionViews.date(ticket.date());
    return date == null ? "" : "; the ticket's settlement date " + date;
  }

  /** Whoever issued a ticket is paid, and chose any name that it bears. */
  private static String otherSide(Order.Settle order) {
    PartyName named = order.names().counterparty();
    if (order.byName() != null) {
      return "with " + named;
    }
    return (order.ticket() == null
            ? "with whoever takes its ticket"
            : "with whoever issued the ticket")
        + (named == null ? "" : ", said to be " + named);
  }

  private static String otherTerms(InstructionRequest terms) {
    return EnumSet.complementOf(IN_WORDS).stream()
        .filter(field -> field.textOf(terms) != null)
        .map(field -> "; " + field.title().replace('_', ' ') + " " + field.textOf(terms))
        .collect(joining());
  }

  private static String text(String form, @Nullable Split split) {
    if (split == null) {
      return "";
    }
    List<Allocation> shares = split.allocations();
    return form.formatted(
        text(split.leg()),
        shares.size() == 1
            ? shares.getFirst().account().value()
            : shares.stream()
                .map(one ->
                    "%s (%s)"
                        .formatted(
                            one.account().value(),
                            Decimals.format(split.asset(), one.amount().units())))
                .collect(joining(" and ")));
  }

  private static String text(Leg leg) {
    return Decimals.format(leg.asset(), leg.amount().units()) + " " + leg.asset().code();
  }
}
