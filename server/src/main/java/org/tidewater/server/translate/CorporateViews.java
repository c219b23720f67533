package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Terms;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.api.text.Times;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction.Announce;
import org.tidewater.ledger.command.CorporateAction.Correct;
import org.tidewater.ledger.command.CorporateAction.Pay;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.corporate.ActionReader;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.SettlementDate;

/** Corporate actions, between the API's words and the ledger's. */
public final class CorporateViews {
  /** Cash is sold for, and paid out, within seconds of the payment time. */
  private static final long LATE_MILLIS = 60_000;

  private static final int MOST_RATE_DECIMALS = 12;

  private CorporateViews() {}

  public static ActionId id(@Nullable String text) {
    return Fields.required("id", text, ActionId::of);
  }

  /** Finds what is wrong under any calendar and any decimals. */
  public static void check(Terms given) {
    var _ = announcement(given, Rulebook.UNPUBLISHED, SettlementDate.DAY_MILLIS);
  }

  public static Announce announcement(Terms given, Rulebook rules) {
    return announcement(given, rules, 0);
  }

  /** {@code slackMillis} is how far from this calendar's the ledger's own days may lie. */
  private static Announce announcement(Terms given, Rulebook rules, long slackMillis) {
    ActionId id = id(given.id());
    ActionTerms.Type type =
        Fields.required("type", given.type(), one -> ActionTerms.Type.valueOf(one.name()));
    Asset security =
        rules.instruments().resolve(Fields.required("isin", given.isin(), AssetCodes::isin));
    Asset currency = Fields.required("currency", given.currency(), AssetCodes::currency);
    BigDecimal rate = Fields.required("rate", given.rate(), text -> rate(text, security, currency));
    BusinessCalendar calendar = rules.calendar();
    long recordMillis = moment("record_date", given.recordDate(), calendar, calendar::recordMillis);
    long paymentMillis = paymentMillis(given, calendar, recordMillis, slackMillis);
    int exDay =
        Objects.requireNonNullElse(
            Fields.optional("ex_date", given.exDate(), CorporateViews::day), 0);
    if (exDay > calendar.dayAt(paymentMillis + slackMillis) + 1) {
      throw Fields.invalid("ex_date", "this is no later than the day after the payment date");
    }
    return new Announce(
        Fields.required(
            "isin",
            security,
            _ ->
                new ActionTerms(
                    id,
                    type,
                    security,
                    currency,
                    rate.unscaledValue().longValueExact(),
                    BigInteger.TEN.pow(rate.scale()).longValueExact(),
                    recordMillis,
                    paymentMillis,
                    exDay)),
        Fields.required("paying_ledger", given.payingLedger(), LedgerName::new));
  }

  /** Minor units for each stored unit, in one spelling, so that equal rates give equal terms. */
  private static BigDecimal rate(String text, Asset security, Asset currency) {
    if (!text.matches("[0-9]{1,18}(\\.[0-9]{1,30})?")
        || Decimals.places(text) > MOST_RATE_DECIMALS) {
      throw new IllegalArgumentException(
          "a rate is the cash for each share or unit of face amount, in digits with up to 12 decimals, and no percentage");
    }
    BigDecimal plain =
        new BigDecimal(text)
            .movePointRight(AssetCodes.scale(currency) - security.decimals())
            .stripTrailingZeros();
    BigDecimal rate = plain.setScale(Math.max(0, plain.scale()));
    if (rate.signum() == 0) {
      throw new IllegalArgumentException("a rate is more than zero");
    } else if (rate.precision() > 18 || rate.scale() > 18) {
      throw new IllegalArgumentException("this rate has too many digits for that ISIN's decimals");
    }
    return rate;
  }

  /** On the record date itself, the day's opening has passed. */
  private static long paymentMillis(
      Terms given, BusinessCalendar calendar, long recordMillis, long slackMillis) {
    String text = given.paymentDate();
    if (text == null) {
      return recordMillis;
    }
    long millis = moment("payment_date", text, calendar, calendar::opensMillis);
    // Two dates, or two times, are in the same order under any calendar.
    long latest = millis + (hasTime(text) == hasTime(given.recordDate()) ? 0 : 2 * slackMillis);
    if (latest < recordMillis
        && (hasTime(text) || calendar.dayAt(latest) < calendar.dayAt(recordMillis))) {
      throw Fields.invalid("payment_date", "this is not before the record date");
    }
    return Math.max(millis, recordMillis);
  }

  private static long moment(
      String field, @Nullable String given, BusinessCalendar calendar, IntToLongFunction onDay) {
    return Fields.required(
        field,
        given,
        text -> {
          if (hasTime(text)) {
            return time(text);
          } else if (!calendar.isOpen(day(text))) {
            throw new ApiException(
                ErrorCode.NOT_A_BUSINESS_DAY, field, Refusal.NOT_A_BUSINESS_DAY.explanation());
          }
          return onDay.applyAsLong(day(text));
        });
  }

  private static boolean hasTime(String text) {
    return text.indexOf(':') >= 0;
  }

  private static long time(String text) {
    try {
      return Times.parse(text).epochMillis();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "expected a date, or a date and time with an offset, such as 2030-01-31T17:00:00Z", e);
    }
  }

  private static int day(String text) {
    String rule = "expected a date such as 2030-01-31, from 1971 to 2148";
    try {
      long day = LocalDate.parse(text).toEpochDay();
      if (day < 1 || day > ByName.LAST_TRADE_DAY) {
        throw new IllegalArgumentException(rule);
      }
      return (int) day;
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }

  public static Terms terms(ActionView action, Subtree viewer) {
    ActionTerms terms = action.terms();
    return new Terms(
        terms.id().toString(),
        CorporateAction.Type.valueOf(terms.type().name()),
        terms.security().code(),
        terms.currency().code(),
        cash(terms, terms.numerator()).movePointRight(terms.security().decimals()).toPlainString(),
        Times.format(Instant.ofEpochMilli(terms.recordMillis())),
        Times.format(Instant.ofEpochMilli(terms.paymentMillis())),
        terms.exDay() == 0 ? null : LocalDate.ofEpochDay(terms.exDay()).toString(),
        viewer.isWhole() ? Objects.toString(action.payingLedger(), null) : null);
  }

  /** So many parts of a minor unit, out of the terms' denominator, in whole units of cash. */
  private static BigDecimal cash(ActionTerms terms, long parts) {
    return BigDecimal.valueOf(parts, AssetCodes.scale(terms.currency()))
        .divide(BigDecimal.valueOf(terms.denominator()), MathContext.DECIMAL128)
        .stripTrailingZeros();
  }

  /** {@code own} is the status of the viewer's accounts. */
  public static CorporateAction view(
      ActionView action, ActionView.Status own, Subtree viewer, long nowMillis) {
    ActionTerms terms = action.terms();
    CorporateAction.Status status = status(own);
    Boolean unconfirmed = action.isUnconfirmed() ? true : null;
    boolean isLate =
        status != CorporateAction.Status.PAID
            && status != CorporateAction.Status.WITHDRAWN
            && nowMillis > terms.paymentMillis() + LATE_MILLIS;
    if (!viewer.isWhole()) {
      return new CorporateAction(
          terms(action, viewer),
          status,
          isLate,
          unconfirmed,
          null,
          null,
          null,
          null,
          null,
          null,
          null);
    }
    Long unsold = action.unsold();
    ActionView.Wait wait = action.waitsFor();
    List<String> unpaid = action.unpaidChildren().stream().map(LedgerName::value).toList();
    return new CorporateAction(
        terms(action, viewer),
        status,
        isLate,
        unconfirmed,
        Decimals.format(terms.security(), action.position()),
        Decimals.format(terms.currency(), action.proceeds()),
        Decimals.format(terms.currency(), action.paid()),
        unsold == null ? null : Decimals.format(terms.currency(), unsold),
        wait == null ? null : CorporateAction.Wait.valueOf(wait.name()),
        unpaid.isEmpty() ? null : unpaid,
        action.revision().number());
  }

  public static CorporateAction.Entitlement view(ActionView.Entitlement row, ActionTerms terms) {
    return new CorporateAction.Entitlement(
        row.account().value(),
        Decimals.format(terms.security(), row.position()),
        Decimals.format(terms.currency(), row.proceeds()),
        cash(terms, row.fraction()).toPlainString(),
        status(row.status()));
  }

  public static Stream<CorporateAction.Claim> view(MarketClaim claim, ActionTerms terms) {
    return claim.shares().stream()
        .map(share ->
            new CorporateAction.Claim(
                claim.client().value(),
                claim.reference().value(),
                share.account().value(),
                Decimals.format(terms.security(), share.quantity()),
                Decimals.format(terms.currency(), share.amount()),
                claim.owes(),
                claim.isInDoubt() ? true : null));
  }

  /** The figure of a payment or a correction, with its decimals. Null for any other request. */
  static @Nullable String detail(Command word, ActionReader actions) {
    return switch (word) {
      case Pay(var id, long total) when actions.find(id) != null -> {
        Asset currency = requireNonNull(actions.find(id)).terms().currency();
        yield Decimals.format(currency, total) + " " + currency.code();
      }
      case Correct change when actions.find(change.id()) != null -> {
        Asset security = requireNonNull(actions.find(change.id())).terms().security();
        yield "%s held %s %s"
            .formatted(
                change.account(),
                Decimals.format(security, change.position().units()),
                security.code());
      }
      default -> null;
    };
  }

  /** Null if this instruction neither owes nor is owed. */
  public static @Nullable List<CorporateAction.ClaimDue> claimDue(
      LedgerReader books, ClientId client, Instruction instruction) {
    List<CorporateAction.ClaimDue> due = new ArrayList<>();
    for (MarketClaim claim : books.marketClaims().of(client, instruction)) {
      Asset currency =
          requireNonNull(books.corporateActions().find(claim.action())).terms().currency();
      for (MarketClaim.Share share : claim.shares()) {
        due.add(
            new CorporateAction.ClaimDue(
                claim.action().toString(),
                share.account().value(),
                currency.code(),
                Decimals.format(currency, share.amount()),
                claim.owes(),
                claim.isInDoubt() ? true : null));
      }
    }
    return due.isEmpty() ? null : due;
  }

  private static CorporateAction.Status status(ActionView.Status status) {
    return CorporateAction.Status.valueOf(status.name());
  }
}
