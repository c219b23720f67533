package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.corporate.CorporateActions;
import org.tidewater.ledger.feed.Feeds;
import org.tidewater.ledger.gazette.Publisher;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.operate.Restrictions;
import org.tidewater.ledger.operate.Roster;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.partial.Partials;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;

/** Hands a request that is allowed to the part that carries it out. */
public record Dispatch(
    Context context,
    Book book,
    Allocator allocator,
    Partials partials,
    Journal journal,
    Restrictions restrictions,
    Roster roster,
    Publisher publisher,
    CorporateActions actions,
    Rebuild rebuild,
    OldClaims claims,
    Counterparties counterparties,
    Credentials credentials,
    PastRefusals refusals,
    AccessChanges access,
    Intake intake,
    Controls controls,
    Feeds feeds) {
  Result carryOut(Command.Request request, @Nullable Grant signer) {
    return switch (request) {
      case Command.Open open -> open(open.account());
      case Command.Instruct instruct -> intake.instruct(claims.marked(instruct));
      case Command.Claim claim -> claims.claim(claim);
      case Command.Invalid _ -> new Result.Refused(Refusal.INVALID_ITEM, Field.NONE);
      case Command.TurnedAway refused -> remember(refused);
      case Command.UseUp used -> refusals.note(used);
      case Command.Stamp stamp -> refusals.note(stamp);
      case Command.Watch change ->
          refusals.guard(change, feeds.isOnFor(change.client()), () -> feeds.change(change));
      case Command.Admit admit -> admit(admit.child());
      case Carding.Revoke revoke -> refusals.guard(revoke, () -> counterparties.change(revoke));
      case Carding.Add add when !counterparties.trusts(add.card()) ->
          refusals.guard(add, () -> counterparties.change(add));
      case Carding change -> counterparties.change(change);
      case Control control -> controls.apply(control, signer);
      case Access.Issue issue -> access.issue(issue);
      case Access.Revoke revoke -> access.revoke(revoke);
      case Command.InEpoch _,
          Access.Signed _,
          Access.FromFile _,
          Approving _,
          Command.InOrder _,
          Command.Provided _ ->
          new Result.Refused(Refusal.FORBIDDEN, Field.NONE);
      case Command.Restrict restrict -> noting(restrict.child(), restrictions.change(restrict));
      case Command.CloseChild close -> {
        Result result = restrictions.close(close);
        rebuild.noteClosing(close.child());
        yield noting(close.child(), result);
      }
      case Clearing word -> rebuild.clear(word);
      case CorporateAction word ->
          refusals.guard(word, actions.judge(word), () -> actions.apply(word));
      case Command.RaiseLimit raise -> context.raiseLimit(raise.limit(), raise.value());
      case Command.SetPause change -> allocator.pauses().policies().change(change, book);
      case Command.SetPartials change -> partials.change(change);
      case Command.Shipped pages -> journal.note(pages);
      case Command.Amended found -> refusals.note(found);
      case Command.Publish change -> publish(change);
      case Command.MemoryShare share -> context.memory().takeShare(share);
      case Command.RequireTotals rule -> context.requireTotals(rule.required(), rule.revision());
      case Command.ClearAlarms clear -> context.clearAlarms(clear.revision());
    };
  }

  private Result publish(Command.Publish change) {
    BusinessCalendar before = context.rulebook().calendar();
    Result result = publisher.publish(change);
    actions.followCalendar(before);
    return result;
  }

  public boolean isSoAlready(Command.Request request) {
    return switch (request) {
      case Command.Open open ->
          book.has(open.account()) && book.whyUnusable(open.account()) == null;
      case Access.Issue issue ->
          credentials.findByToken(issue.grant().tokenSha256()) != null
              || refusals.binding(Subject.issue(issue)) != null;
      case Carding.Add add -> counterparties.trusts(add.card()) || refusals.wasRefused(add);
      case Command.Publish change -> context.rulebook().has(change.bulletin());
      case CorporateAction word -> actions.judge(word) != null || refusals.wasRefused(word);
      default -> false;
    };
  }

  /** As {@link Command.TurnedAway#grounds}. */
  int grounds() {
    Directory cards = counterparties.directory();
    ByteWriter out =
        new ByteWriter()
            .writeLong(context.rulebook().calendarEdition())
            .writeInt(context.rulebook().instruments().checksum())
            .writeInt(cards.generation())
            .writeInt(cards.oldestGeneration());
    context.totalsRule().revision().write(out);
    cards.entries().forEach(entry -> out.writeList(entry.cards(), Card::write));
    return Damage.checksum(out.toArray(), 0, out.size());
  }

  /** So whatever would let a copy pass is logged after this, and no replica knows only of that. */
  private Result remember(Command.TurnedAway refused) {
    if (refused.grounds() != grounds()) {
      return new Result.Refused(Refusal.GROUNDS_CHANGED, Field.NONE);
    }
    refusals.note(refused);
    return Result.DONE;
  }

  private Result noting(@Nullable LedgerName child, Result result) {
    if (result instanceof Result.Refused refused && refused.reason() == Refusal.NOT_A_CHILD) {
      refusals.keep(Subject.child(requireNonNull(child)), refused);
    }
    return result;
  }

  /** A suspension that was refused before its child joined must find its revision overtaken. */
  private Result admit(Newcomer child) {
    int before = roster.joined().size();
    Result result = roster.admit(child);
    if (roster.joined().size() > before && refusals.binding(Subject.child(child.name())) != null) {
      context.closures().set(child.name(), false);
    }
    return result;
  }

  private Result open(AccountPath account) {
    if (!context.memory().hasRoomForAccount()
        && book.whyUnusable(account) == Refusal.UNKNOWN_ACCOUNT) {
      return new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
    }
    Refusal refusal = book.open(account, context.limits().accounts());
    return refusal == null ? Result.DONE : new Result.Refused(refusal, Field.ACCOUNT);
  }
}
