package org.tidewater.cli.corporate;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Terms;
import org.tidewater.api.json.Json;
import org.tidewater.cli.client.DocumentText;

/** Corporate actions as a person reads them. */
final class ActionText {
  private static final List<String> TERMS =
      List.of("ID", "TYPE", "ISIN", "RATE", "RECORD", "PAYMENT", "STATUS");

  private ActionText() {}

  static String headline(Terms terms) {
    return "%s: a %s of %s %s for each %s held at %s, paid from %s"
        .formatted(
            terms.id(),
            Json.name(terms.type()),
            terms.rate(),
            terms.currency(),
            terms.isin(),
            terms.recordDate(),
            Objects.requireNonNullElse(terms.paymentDate(), "then"));
  }

  /** A desk is given no totals, and so no columns for them. */
  static String of(List<CorporateAction> actions) {
    List<String> headings = new ArrayList<>(TERMS);
    if (actions.getFirst().proceeds() != null) {
      headings.addAll(List.of("POSITION", "PROCEEDS"));
    }
    List<List<String>> rows =
        actions.stream().map(one -> cells(one).subList(0, headings.size())).toList();
    return DocumentText.table(headings, rows, TERMS.size())
        + actions.stream()
            .map(one -> waiting(one) + unsold(one) + caveat(one.terms(), one.unconfirmed()))
            .collect(Collectors.joining());
  }

  private static List<String> cells(CorporateAction action) {
    Terms terms = action.terms();
    return List.of(
        terms.id(),
        Json.name(terms.type()),
        terms.isin(),
        terms.rate() + " " + terms.currency(),
        terms.recordDate(),
        String.valueOf(terms.paymentDate()),
        status(action) + (action.late() ? ", late" : ""),
        String.valueOf(action.position()),
        String.valueOf(action.proceeds()));
  }

  private static String status(CorporateAction action) {
    if (action.status() != CorporateAction.Status.PAID) {
      return Json.name(action.status());
    } else if (isZero(action.position())) {
      return "paid, none held";
    }
    return action.unsoldVouchers() == null ? "paid" : "paid in vouchers";
  }

  private static boolean isZero(@Nullable String figure) {
    return figure != null && new BigDecimal(figure).signum() == 0;
  }

  private static String unsold(CorporateAction action) {
    return action.unsoldVouchers() == null
            || isZero(action.unsoldVouchers())
            || isZero(action.position())
        ? ""
        : "\n%s: its paying ledger has yet to give cash for vouchers worth %s %s."
            .formatted(action.terms().id(), action.unsoldVouchers(), action.terms().currency());
  }

  static String caveat(Terms terms, @Nullable Boolean unconfirmed) {
    return Boolean.TRUE.equals(unconfirmed)
        ? "\nThe positions in %s are unconfirmed. They may be wrong until the ledger's operator has checked them."
            .formatted(terms.id())
        : "";
  }

  private static String waiting(CorporateAction action) {
    CorporateAction.Wait wait = action.waitsFor();
    List<String> children = action.unpaidChildren();
    return wait == null
        ? ""
        : "\n%s waits for %s.%s"
            .formatted(
                action.terms().id(),
                wait.text(),
                children == null ? "" : " Not yet paid: " + String.join(", ", children) + ".");
  }

  static String ofClaims(Terms terms, List<CorporateAction.Claim> claims) {
    List<List<String>> rows =
        claims.stream()
            .map(one ->
                List.of(
                    one.client(),
                    one.reference(),
                    one.account(),
                    standing(one),
                    one.quantity(),
                    one.amount()))
            .toList();
    List<String> headings = List.of("CLIENT", "REFERENCE", "ACCOUNT", "YOU", "QUANTITY", "AMOUNT");
    return headline(terms)
        + "\n"
        + (rows.isEmpty() ? "No trade here has a claim." : DocumentText.table(headings, rows, 4));
  }

  private static String standing(CorporateAction.Claim claim) {
    if (Boolean.TRUE.equals(claim.inDoubt())) {
      return claim.owes() ? "may owe" : "may be owed";
    }
    return claim.owes() ? "owe" : "are owed";
  }
}
