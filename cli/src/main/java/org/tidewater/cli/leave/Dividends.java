package org.tidewater.cli.leave;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Status;
import org.tidewater.cli.leave.LedgerAccess.Holdings;
import org.tidewater.cli.leave.LedgerAccess.Position;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/** Says when corporate actions keep a move from beginning, or from being complete. */
record Dividends(LedgerAccess old, LedgerAccess next) {
  /** What is in transit at a record time earns its proceeds there, and not for its owners. */
  private static final Duration CLEAR_OF_RECORD_TIMES = Duration.ofHours(1);

  /** Either ledger may be the only one whose parents pass an announcement on. */
  void requireClearOfRecordTimes(Holdings all, Instant now) throws IOException {
    Set<String> held = all.positions().stream().map(Position::asset).collect(toSet());
    List<CorporateAction> known = new ArrayList<>(old.corporateActions());
    if (!old.hearsActions()) {
      known.addAll(next.corporateActions());
    }
    for (CorporateAction action : known) {
      if (action.status() == Status.ANNOUNCED
          && held.contains(action.terms().isin())
          && Instant.parse(action.terms().recordDate()).isBefore(now.plus(CLEAR_OF_RECORD_TIMES))) {
        throw new IOException(
            "the record time of %s is at %s, within an hour; run this again once it is recorded"
                .formatted(action.terms().id(), action.terms().recordDate()));
      }
    }
  }

  /**
   * How to read the old ledger between steps. While it is owed a dividend, each fresh read asks its
   * custodian, who could time the steps and so count the positions. The move cannot be complete
   * then anyway.
   */
  Consistency discreetly() {
    return old.corporateActions().stream()
            .anyMatch(one -> one.status() != Status.ANNOUNCED && mayPay(one))
        ? Consistency.AS_IT_STANDS
        : Consistency.FRESH;
  }

  /** What the old ledger is owed, or may be. */
  List<String> unpaid() {
    // First, so that the list is from no earlier than the word that it is whole.
    List<String> left = new ArrayList<>(whyUnsure().stream().toList());
    for (CorporateAction action : old.corporateActions()) {
      if (mayPay(action)) {
        left.add(
            "%s is yet to be paid, at %s; run this again afterwards"
                .formatted(action.terms().id(), old.ledger()));
      }
    }
    return left;
  }

  /**
   * A custodian that has just upgraded may have yet to hear the notices that it can now pass on. A
   * transfer of securities brings them, so only a run that makes none asks. It does so before its
   * first step, or the custodian could time the steps.
   */
  Optional<String> whyUnheard() throws IOException {
    boolean holdsSecurities =
        old.holdings(null, Consistency.AS_IT_STANDS).positions().stream()
            .anyMatch(one -> Asset.of(one.asset()).tree() == Tree.SECURITIES);
    if (holdsSecurities) {
      return Optional.empty();
    } else if (!old.hearsActions()) {
      return whyUnsure();
    }
    return old.reachesDepository()
        ? Optional.empty()
        : Optional.of(
            "%s cannot tell whether it is owed a dividend, since the depository does not answer; run this again once it does"
                .formatted(old.ledger()));
  }

  Optional<String> whyUnsure() {
    return old.hearsActions()
        ? Optional.empty()
        : Optional.of(
            "%s cannot tell whether it is owed a dividend, until it hears that the ledgers above it run 0.6.0 or later; keep it running, and run this again once they do"
                .formatted(old.ledger()));
  }

  /** One is still announced for a moment after its record time. */
  private static boolean mayPay(CorporateAction action) {
    return switch (action.status()) {
      case ANNOUNCED -> hasPosition(action);
      case RECORDED, DUE -> hasPosition(action) || action.unconfirmed() != null;
      case PAID, WITHDRAWN -> false;
    };
  }

  private static boolean hasPosition(CorporateAction action) {
    return action.position() != null && new BigDecimal(action.position()).signum() != 0;
  }
}
