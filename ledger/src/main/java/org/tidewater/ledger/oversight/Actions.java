package org.tidewater.ledger.oversight;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Actor;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.Action;
import org.tidewater.ledger.posting.Action.Verb;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CurrencyScales;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tolerance;

/** How each request reads in the record of who did what. */
public final class Actions {
  private final Actor actor;

  private Actions(Actor actor) {
    this.actor = actor;
  }

  /** Null for a request that is nobody's own doing. */
  public static @Nullable Action of(Sender sender, Command.Request request) {
    return new Actions(sender.actor()).of(request);
  }

  /** For a step towards the approval of a proposal. */
  static Action of(Sender sender, Verb step, Proposal proposal) {
    Action asked = requireNonNull(of(sender, proposal.request()));
    String what =
        asked.client() != null
            ? proposal.request() instanceof Command.Instruct move ? text(move.order()) : ""
            : (asked.verb().name().toLowerCase(Locale.ROOT) + " " + asked.detail()).trim();
    return new Action(sender.actor(), step, asked.client(), asked.subject(), what);
  }

  private @Nullable Action of(Command.Request request) {
    return switch (request) {
      case Command.Instruct sent when sent.order().reallocation() > 0 ->
          new Action(
              actor,
              Verb.REALLOCATE,
              sent.client(),
              sent.reference().value(),
              "reallocation " + sent.order().reallocation());
      case Command.Instruct sent ->
          new Action(
              actor,
              sent.order().amendment() > 0 ? Verb.AMEND : Verb.INSTRUCT,
              sent.client(),
              sent.reference().value(),
              "");
      case Command.Claim(var sent, boolean isCertain, _) ->
          new Action(
              actor,
              Verb.INSTRUCT,
              sent.client(),
              sent.reference().value(),
              isCertain ? "claimed as certain" : "claimed");
      case Command.Cancel cancel -> on(cancel, Verb.CANCEL, "");
      case Control.Hold hold -> on(hold, hold.held() ? Verb.HOLD : Verb.RELEASE, "");
      case Control.Prioritise change -> on(change, Verb.PRIORITISE, change.priority());
      case Command.Open open -> plain(Verb.OPEN_ACCOUNT, open.account().value(), "");
      case Access.Issue issue -> issue(issue.grant());
      case Access.Revoke revoke -> plain(Verb.REVOKE_CREDENTIAL, revoke.name().value(), "");
      case Carding.Add add -> add(add.card());
      case Carding.Revoke revoke -> plain(Verb.REVOKE_CARD, revoke.name(), revoke.upToGeneration());
      case Carding.Rotate rotate -> plain(Verb.ROTATE_CARD, "", rotate.generation());
      case Carding.Retire retire -> plain(Verb.RETIRE_CARDS, "", retire.upToGeneration());
      case Command.Admit admit -> plain(Verb.ADMIT, admit.child().name(), "");
      case Command.Restrict(var child, var closed, _, _) ->
          plain(
              !closed ? Verb.RESUME : child == null ? Verb.DRAIN : Verb.SUSPEND,
              Objects.toString(child, ""),
              "");
      case Command.CloseChild close -> plain(Verb.SUSPEND, close.child(), "closed");
      case Command.RaiseLimit raise -> plain(Verb.RAISE_LIMIT, lower(raise.limit()), raise.value());
      case Command.SetPause(var subtree, var policy, _) ->
          plain(Verb.SET_PAUSE, name(subtree), policy == null ? "inherit" : lower(policy));
      case Command.SetPartials(var subtree, var isOn, _) ->
          plain(Verb.SET_PARTIALS, name(subtree), isOn == null ? "inherit" : isOn ? "on" : "off");
      case Command.RequireTotals rule ->
          plain(Verb.SET_TOTALS_RULE, "", rule.required() ? "required" : "waived");
      case Clearing.Allocate(var hash, var asset, var side, var account) ->
          plain(
              Verb.ALLOCATE,
              hash.toString(),
              (asset == null ? "" : asset + " ")
                  + (side == null ? "" : side == Direction.OUT ? "debit " : "credit ")
                  + "to "
                  + account);
      case Clearing.Decide(var hash, var settled) ->
          plain(Verb.DECIDE_HELD, hash.toString(), settled ? "settled" : "refunded");
      case Clearing.StateLeg(var hash, var leg) ->
          plain(Verb.DECIDE_HELD, hash.toString(), "settled for " + text(leg));
      case Command.Publish change -> publish(change.bulletin());
      case CorporateAction word -> corporate(word);
      case Command.ClearAlarms _ -> plain(Verb.CLEAR_ALARMS, "", "");
      case Approving.SetRule change -> plain(Verb.SET_APPROVAL_RULE, "", text(change.rule()));
      default -> null;
    };
  }

  private @Nullable Action corporate(CorporateAction word) {
    return switch (word) {
      case CorporateAction.Announce(var terms, var payer) ->
          plain(Verb.ANNOUNCE_ACTION, word.id(), text(terms) + ", through " + payer);
      case CorporateAction.Tried tried -> corporate(tried.word());
      case CorporateAction.Unread _ -> null;
      case CorporateAction.Withdraw _ -> plain(Verb.WITHDRAW_ACTION, word.id(), "");
      case CorporateAction.Pay pay ->
          plain(Verb.PAY_ACTION, word.id(), pay.total() + " minor units");
      case CorporateAction.Correct change ->
          plain(
              Verb.CORRECT_POSITION,
              word.id(),
              change.account() + " held " + change.position() + " units");
      case CorporateAction.Confirm _ -> plain(Verb.CONFIRM_POSITIONS, word.id(), "");
    };
  }

  private static String text(ActionTerms terms) {
    return "%s of %s for each %s, recorded at %s and paid at %s%s"
        .formatted(
            lower(terms.type()),
            text(terms.currency(), terms.numerator()),
            text(terms.security(), terms.denominator()),
            Instant.ofEpochMilli(terms.recordMillis()),
            Instant.ofEpochMilli(terms.paymentMillis()),
            terms.exDay() == 0 ? "" : ", ex on " + LocalDate.ofEpochDay(terms.exDay()));
  }

  private Action issue(Grant grant) {
    return plain(
        Verb.ISSUE_CREDENTIAL,
        grant.name().value(),
        lower(grant.rights())
            + " of "
            + name(grant.subtree())
            + ", as client "
            + grant.client()
            + ", for the token whose SHA-256 is "
            + grant.tokenSha256());
  }

  private Action publish(Bulletin bulletin) {
    return switch (bulletin) {
      case BusinessCalendar calendar -> plain(Verb.PUBLISH, "calendar", text(calendar));
      case Bulletin.Tolerances(var all) ->
          plain(Verb.PUBLISH, "tolerances", all.stream().map(Actions::text).collect(joining("; ")));
      case Bulletin.Listed(var all, _) ->
          plain(
              Verb.PUBLISH, "instruments", all.stream().map(Actions::text).collect(joining("; ")));
    };
  }

  private Action add(Card card) {
    return plain(
        Verb.ADD_CARD,
        card.name(),
        "generation " + card.generation() + ", key " + card.key() + ", aliases " + card.aliases());
  }

  private static String text(ApprovalRule rule) {
    return (rule.on() ? "on" : "off")
        + (rule.payments() ? ", payments" : "")
        + (rule.moves() ? ", moves" : "")
        + rule.tradesAbove().stream()
            .map(limit -> ", trades above " + text(limit.asset(), limit.amount().units()))
            .collect(joining())
        + rule.salesAbove().entrySet().stream()
            .map(most -> ", sales above " + most.getValue() + " " + most.getKey())
            .collect(joining());
  }

  private static String text(Asset asset, long units) {
    int decimals = CurrencyScales.ALL.getOrDefault(asset, asset.decimals());
    return BigDecimal.valueOf(units, decimals).toPlainString() + " " + asset.code();
  }

  private static String text(Leg leg) {
    return text(leg.asset(), leg.amount().units());
  }

  /** The terms of a move, an issue or a redemption. Empty for an order that can be looked up. */
  public static String text(Order order) {
    return switch (order) {
      case Order.Move(var from, var to, var leg, _) ->
          "move " + text(leg) + " from " + from.value() + " to " + to.value();
      case Order.Issue(var account, var leg, _) ->
          "issue " + text(leg) + " into " + account.value();
      case Order.Redeem(var account, var leg) -> "redeem " + text(leg) + " from " + account.value();
      case Order.Settle _ -> "";
    };
  }

  private static String text(Tolerance one) {
    Asset currency = one.currency();
    return text(currency, one.small())
        + ", or "
        + text(currency, one.large())
        + " above "
        + text(currency, one.largeAbove());
  }

  private static String text(Instrument one) {
    return one.asset()
        + (one.isFaceAmount() ? " as a face amount" : " in units")
        + " with "
        + one.asset().decimals()
        + " decimals";
  }

  private static String text(BusinessCalendar calendar) {
    BusinessCalendar.Hours hours = calendar.hours();
    return "%s, open on %s from %s, with cut-offs at %s for trades, %s for free deliveries and %s for payments, and the holidays %s"
        .formatted(
            calendar.zone(),
            Stream.of(DayOfWeek.values())
                .filter(day -> (calendar.weekdays() & (1 << (day.getValue() - 1))) != 0)
                .map(Actions::lower)
                .toList(),
            LocalTime.ofSecondOfDay(hours.opens()),
            LocalTime.ofSecondOfDay(hours.trades()),
            LocalTime.ofSecondOfDay(hours.freeDeliveries()),
            LocalTime.ofSecondOfDay(hours.payments()),
            calendar.holidays().stream().map(LocalDate::ofEpochDay).toList());
  }

  private static String name(Subtree subtree) {
    return subtree.top() != null ? subtree.top().value() : "the whole ledger";
  }

  private static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private Action on(Control control, Verb verb, Object detail) {
    return new Action(
        actor, verb, control.client(), control.reference().value(), detail.toString());
  }

  private Action plain(Verb verb, Object subject, Object detail) {
    return new Action(actor, verb, null, subject.toString(), detail.toString());
  }
}
