package org.tidewater.ledger.intake;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.StoredRefusal;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;

/**
 * Sees that no copy of a request acts after that request was refused. A copy may be held up for any
 * time, and has the same bytes as a new try, so a refusal that other books would lift is kept.
 */
public final class PastRefusals {
  private static final Result.Refused USED_BY_REFUSAL =
      new Result.Refused(Refusal.REFERENCE_REFUSED, Field.REFERENCE);
  private static final Result.Refused USED_BY_CONTROL =
      new Result.Refused(Refusal.REFERENCE_CONTROLLED, Field.REFERENCE);
  private static final Result.Refused USED_BEFORE =
      new Result.Refused(Refusal.REFERENCE_USED_FOR_DATE, Field.REFERENCE);
  private static final Result.Refused TOO_SOON =
      new Result.Refused(Refusal.CONTROLLED_TOO_SOON, Field.NONE);

  private static final Result.Refused REVOCATION_REFUSED =
      new Result.Refused(Refusal.REVOCATION_WAS_REFUSED, Field.NONE);
  private static final Result.Refused CARD_REFUSED =
      new Result.Refused(Refusal.CARD_WAS_REFUSED, Field.NONE);
  private static final Result.Refused ACTION_REFUSED =
      new Result.Refused(Refusal.ACTION_WAS_REFUSED, Field.NONE);
  private static final Result.Refused STOPPED =
      new Result.Refused(Refusal.CHANGES_WERE_STOPPED, Field.NONE);
  private static final Set<Refusal> CONFLICTS =
      Set.of(
          Refusal.CARD_CONFLICT,
          Refusal.CARD_OF_ANOTHER,
          Refusal.CARD_RENAMED,
          Refusal.CARD_WAS_REFUSED);

  private final Archive archive;

  public PastRefusals(Archive archive) {

    this.archive = archive;
  }

  /** The answer that an earlier refusal of its reference dictates, if any does. */
  Result.@Nullable Refused binding(Command.Instruct request) {
    StoredRefusal latest = archive.latestRefusal(Subject.of(request));
    if (latest == null || isNewTry(request, latest)) {
      if (request.order().reallocation() > 0) {
        return null; // It repeats a deadline that only its own instruction can have had.
      }
      Subject date = request.order().amendment() == 0 ? Subject.date(request) : null;
      Result.Refused used = date == null ? null : binding(date);
      return used == null && request.order() instanceof Order.Settle order && order.byName() != null
          ? binding(Subject.version(request.client(), request.reference(), order))
          : used;
    }
    if (latest.answer().equals(USED_BY_CONTROL)) {
      return USED_BY_CONTROL;
    }
    return latest.content() == OrderCodec.contentOf(request.order())
        ? latest.answer().again()
        : USED_BY_REFUSAL;
  }

  /**
   * One that may come after its date has no deadline to stop a copy, once it has been forgotten.
   */
  void noteDate(Command.Instruct accepted) {
    Subject date = Subject.date(accepted);
    if (date != null) {
      keep(date, USED_BEFORE);
    }
  }

  /**
   * An instruction is forgotten by its last version's deadline, which may not stop a copy of
   * another.
   */
  void noteAmendment(Command.Instruct amendment, Order.Settle replaced) {
    for (Order.Settle version : List.of(replaced, (Order.Settle) amendment.order())) {
      keep(Subject.version(amendment.client(), amendment.reference(), version), USED_BEFORE);
    }
  }

  /** Their first versions are unknown, so any new instruction may be a copy of one. */
  Result note(Command.Amended found) {
    for (Command.Amended.Of one : found.instructions()) {
      keep(Subject.reference(one.client(), one.reference()), USED_BY_CONTROL);
    }
    if (found.isLast()) {
      archive.noteAmendmentsRecorded();
    }
    return Result.DONE;
  }

  /** A number that was never given out shows nothing of when its request was sent. */
  private boolean isNewTry(ClientId client, long afterRefusal, StoredRefusal latest) {
    return latest.number() <= afterRefusal && afterRefusal <= archive.lastRefusal(client);
  }

  private boolean isNewTry(Command.Instruct request, StoredRefusal latest) {
    return isNewTry(request.client(), request.afterRefusal(), latest);
  }

  /** A revocation of an unknown name must not act on a card that is added later. */
  Result guard(Carding.Revoke request, Supplier<Result> revoke) {
    if (!(request.sent() instanceof Carding.Try(var client, var afterRefusal))) {
      return revoke.get();
    }
    Subject subject = Subject.revocationOfCards(client, request.name());
    Result result = stands(subject, client, afterRefusal) ? REVOCATION_REFUSED : revoke.get();
    if (result instanceof Result.Refused refused) {
      keepUntilANewTry(subject, client, refused);
    }
    return result;
  }

  /** A feed that is off shows no revision, so a start must show that it is newer than the stop. */
  Result guard(Command.Watch request, boolean isOn, Supplier<Result> change) {
    Subject start = Subject.screened(request.client(), "changes/start");
    boolean isLate =
        request.isOn() && !isOn && stands(start, request.client(), request.afterRefusal());
    Result result = isLate ? STOPPED : change.get();
    if (isLate || (isOn && !request.isOn() && result instanceof Result.Done)) {
      keepUntilANewTry(start, request.client(), STOPPED);
    }
    return result;
  }

  /** A card that conflicted must not be added once the other is revoked. No other refusal lifts. */
  Result guard(Carding.Add request, Supplier<Result> add) {
    Result result = wasRefused(request) ? CARD_REFUSED : add.get();
    if (result instanceof Result.Refused refused && CONFLICTS.contains(refused.reason())) {
      note(request, refused);
    }
    return result;
  }

  /**
   * A payment that came before the record, say, must not be made once that has come.
   *
   * @param answer null if the books would carry it out
   */
  Result guard(CorporateAction request, @Nullable Result answer, Supplier<Result> carryOut) {
    Result result = answer != null ? answer : wasRefused(request) ? ACTION_REFUSED : carryOut.get();
    if (request instanceof CorporateAction.Tried tried
        && result instanceof Result.Refused refused
        && !refused.reason().putsOff()) {
      keepUntilANewTry(Subject.of(tried), tried.client(), refused);
    }
    return result;
  }

  boolean wasRefused(CorporateAction request) {
    if (!(request instanceof CorporateAction.Tried tried)) {
      return false;
    }
    Subject unread =
        switch (tried.word()) {
          case CorporateAction.Announce _ -> Subject.unread(tried, true);
          case CorporateAction.Pay _, CorporateAction.Correct _ -> Subject.unread(tried, false);
          default -> null;
        };
    return stands(Subject.of(tried), tried.client(), tried.afterRefusal())
        || (unread != null && stands(unread, tried.client(), tried.afterRefusal()));
  }

  boolean wasRefused(Carding.Add request) {
    return request.sent() instanceof Carding.Try(var client, var afterRefusal)
        && stands(Subject.card(client, request.card()), client, afterRefusal);
  }

  void note(Carding.Add request, Result.Refused answer) {
    if (request.sent() instanceof Carding.Try(var client, _)) {
      keepUntilANewTry(Subject.card(client, request.card()), client, answer);
    }
  }

  void note(Command.TurnedAway request) {
    keepUntilANewTry(
        Subject.screened(request.client(), request.digest()),
        request.client(),
        new Result.Refused(Refusal.INVALID_ITEM, Field.NONE));
  }

  Result note(Command.UseUp request) {
    keep(Subject.screened(request.client(), request.digest()), USED_BY_CONTROL);
    return Result.DONE;
  }

  /** The time takes the place of a refusal's number, since it too shuts out all that is older. */
  Result note(Command.Stamp stamp) {
    Subject subject = Subject.screened(stamp.client(), stamp.digest());
    if (stamp.madeMillis() > stampOn(subject)) {
      long count = countAfter(archive.latestRefusal(subject));
      archive.add(subject, new StoredRefusal(count, stamp.madeMillis(), USED_BY_CONTROL, 0));
    }
    return Result.DONE;
  }

  long stampOn(Subject subject) {
    StoredRefusal latest = archive.latestRefusal(subject);
    return latest == null ? 0 : latest.number();
  }

  /** Grows with everything that is kept of it. */
  long countOf(Subject subject) {
    return countAfter(archive.latestRefusal(subject));
  }

  /** Whether it has been refused, and its sender has not heard of that. */
  boolean stands(Subject subject, ClientId client, long afterRefusal) {
    StoredRefusal latest = archive.latestRefusal(subject);
    return latest != null && !isNewTry(client, afterRefusal, latest);
  }

  private void keepUntilANewTry(Subject subject, ClientId client, Result.Refused answer) {
    long count = countAfter(archive.latestRefusal(subject));
    archive.add(subject, new StoredRefusal(count, archive.numberRefusal(client), answer, 0));
  }

  /** Even a refusal that is only repeated is numbered anew, since it too ends every earlier try. */
  void note(Command.Instruct request, Result.Refused refused) {
    if (!refused.reason().usesUpReferenceOf(request.order())) {
      return;
    }
    Subject subject = Subject.of(request);
    StoredRefusal latest = archive.latestRefusal(subject);
    if (isForGood(latest)) {
      return;
    }
    StoredRefusal repeated = latest == null || isNewTry(request, latest) ? null : latest;
    long number =
        request.order() instanceof Order.Settle
            ? archive.numberRefusal(request.client())
            : StoredRefusal.FOR_GOOD;
    archive.add(
        subject,
        repeated != null
            ? new StoredRefusal(countAfter(latest), number, repeated.answer(), repeated.content())
            : new StoredRefusal(
                countAfter(latest), number, refused, OrderCodec.contentOf(request.order())));
  }

  /**
   * A later batch may wait for any item of a list, so even a fault of form is answered for good.
   */
  void noteItem(Command.Request item, Result.Refused refused) {
    if (refused.reason() == Refusal.REVOKED || refused.reason() == Refusal.FORBIDDEN) {
      return;
    }
    switch (Access.unsigned(item)) {
      case Command.Invalid(var client, var reference) ->
          keep(Subject.reference(client, reference), refused);
      case Command.Instruct move ->
          keep(Subject.reference(move.client(), move.reference()), refused);
      default -> {}
    }
  }

  /**
   * A copy of a control must find no other instruction than this one did, even once that has been
   * forgotten. So no new one may take the reference.
   */
  void note(Control control) {
    keep(Subject.reference(control.client(), control.reference()), USED_BY_CONTROL);
  }

  /**
   * The same, for a control that found no instruction. Another client may not use up a reference
   * that is free, and instead loses its own say in the instruction.
   */
  void noteUnknown(Control control, ClientId sender) {
    if (sender.equals(control.client())) {
      note(control);
    } else {
      keep(Subject.controlBy(sender, control), TOO_SOON);
    }
  }

  Result.@Nullable Refused binding(Control control, ClientId sender) {
    return sender.equals(control.client()) ? null : binding(Subject.controlBy(sender, control));
  }

  Result.@Nullable Refused binding(Subject subject) {
    StoredRefusal latest = archive.latestRefusal(subject);
    return latest == null ? null : latest.answer();
  }

  /** For good. */
  void keep(Subject subject, Result.Refused answer) {
    StoredRefusal latest = archive.latestRefusal(subject);
    if (!isForGood(latest)) {
      archive.add(
          subject, new StoredRefusal(countAfter(latest), StoredRefusal.FOR_GOOD, answer, 0));
    }
  }

  private static boolean isForGood(@Nullable StoredRefusal refusal) {
    return refusal != null && refusal.number() == StoredRefusal.FOR_GOOD;
  }

  private static long countAfter(@Nullable StoredRefusal latest) {
    return latest == null ? 0 : latest.count() + 1;
  }
}
