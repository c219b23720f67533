package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.FourEyes;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.oversight.Actions;
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.ledger.posting.Action;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** The rule for approvals, and what waits under it, between the API's words and the ledger's. */
public final class ApprovalViews {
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
    return Fields.required(
        "on",
        given.on(),
        on ->
            new ApprovalRule(
                on,
                Objects.requireNonNullElse(given.payments(), false),
                Objects.requireNonNullElse(given.moves(), false),
                limits));
  }

  public static FourEyes view(ApprovalRule rule) {
    Map<String, String> limits = new TreeMap<>();
    rule.tradesAbove()
        .forEach(limit ->
            limits.put(
                limit.asset().code(), Decimals.format(limit.asset(), limit.amount().units())));
    return new FourEyes(rule.on(), rule.payments(), rule.moves(), limits);
  }

  public static Approving.Decide decision(Approval.Decision given) {
    boolean approves = Fields.required("approve", given.approve(), Boolean::booleanValue);
    return Fields.required("id", given.id(), id -> new Approving.Decide(id, approves));
  }

  /** Empty if its instruction has ended. */
  public static Optional<Approval> view(Proposal proposal, LedgerReader books) {
    Action asked = requireNonNull(Actions.of(proposal.maker(), proposal.request()));
    String text =
        switch (proposal.request()) {
          case Command.Cancel(var client, var reference) -> {
            Instruction held = books.lookUp(client, reference);
            yield held == null || held.standing() == null ? null : text(held.order());
          }
          case Command.Instruct sent -> text(sent.order());
          case Approving.SetRule change ->
              "set the rule for approvals to "
                  + Json.MAPPER.writeValueAsString(view(change.rule()));
          default ->
              "%s %s: %s"
                  .formatted(
                      Json.name(asked.verb()).replace('_', ' '), asked.subject(), asked.detail());
        };
    return Optional.ofNullable(text)
        .map(words ->
            new Approval(
                proposal.id(),
                proposal.maker().name(),
                Objects.toString(asked.client(), null),
                asked.client() == null ? null : asked.subject(),
                words,
                Instant.ofEpochMilli(proposal.madeMillis()),
                Instant.ofEpochMilli(proposal.lapsesMillis())));
  }

  private static String text(Order order) {
    return switch (order) {
      case Order.Move move ->
          "move %s from %s to %s"
              .formatted(text(move.leg()), move.from().value(), move.to().value());
      case Order.Issue issue ->
          "issue %s into %s".formatted(text(issue.leg()), issue.account().value());
      case Order.Redeem redeem ->
          "redeem %s from %s".formatted(text(redeem.leg()), redeem.account().value());
      case Order.Settle settle ->
          text("give %s from %s, ", settle.gives())
              + text("get %s into %s, ", settle.gets())
              + (settle.byName() == null ? "by ticket" : "with " + settle.names().counterparty());
    };
  }

  private static String text(String form, @Nullable Split split) {
    if (split == null) {
      return "";
    }
    int accounts = split.allocations().size();
    return form.formatted(
        text(split.leg()),
        accounts == 1 ? split.allocations().getFirst().account().value() : accounts + " accounts");
  }

  private static String text(Leg leg) {
    return Decimals.format(leg.asset(), leg.amount().units()) + " " + leg.asset().code();
  }
}
