package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.corporate.OwnInstructions;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.lifecycle.Changes;
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.ledger.oversight.Proposals;

/** Cancels, holds, releases and changes of priority. */
public record Controls(
    Context context,
    InstructionTable table,
    Changes changes,
    References references,
    PastRefusals refusals,
    Proposals proposals) {
  /** That of an instruction that starts on hold, and awaits approval too. */
  private static final int HIGHEST_FIRST_REVISION = 2;

  Result apply(Control request, @Nullable Grant signer) {
    if (request.client().equals(OwnInstructions.CLIENT)) {
      return new Result.Refused(Refusal.FORBIDDEN, Field.NONE);
    }
    ClientId client = signer == null ? request.client() : signer.client();
    Result.Refused bound = refusals.binding(request, client);
    if (bound != null) {
      return bound;
    }
    Subtree sender = signer == null ? Subtree.WHOLE : signer.subtree();
    InstructionRow row = table.find(request.client(), request.reference());
    if (row != null) {

      Proposal stopping = proposals.stopping(row.client(), row.reference(), context.nowMillis());
      Result result =
          switch (request) {
            case Control _ when row.predatesLoss() ->
                new Result.Refused(Refusal.PREDATES_LOSS, Field.NONE);
            case Command.Cancel _ -> {
              changes.cancel(row, sender);
              yield Result.DONE;
            }
            case Control.Prioritise change -> changes.prioritise(row, change);
            case Control.Hold change when !change.held() && stopping != null ->
                new Result.Refused(
                    stopping.state() == Proposal.State.REJECTED
                        ? Refusal.NOT_APPROVED
                        : Refusal.RELEASE_UNAPPROVED,
                    Field.NONE);
            case Control.Hold change -> changes.changeHold(row, change, sender);
          };
      if (result instanceof Result.Refused refused) {
        if (request instanceof Control.Hold release && mayPassUnderItsRevision(refused.reason())) {
          row.setHold(row.hold().afterRefusalOf(release));
        }
        refusals.note(request);
        return result;
      }
      context.runErrands();
    }
    Instruction state = references.lookUp(request.client(), request.reference(), Abridgement.BRIEF);
    if (state == null) {
      return unknown(request, client);
    }
    refusals.note(request);
    return new Result.Accepted(state, false);
  }

  /** These reasons can go with no change to the hold, and a late copy would then release it. */
  private static boolean mayPassUnderItsRevision(Refusal reason) {
    return reason == Refusal.RELEASE_UNAPPROVED || reason == Refusal.COUNTERPARTY_REVOKED;
  }

  void noteEarly(Control control) {
    Revision named =
        switch (control) {
          case Control.Hold change -> change.revision();
          case Control.Prioritise change -> change.revision();
          case Command.Cancel _ -> Revision.ANY;
        };
    if (named.number() <= HIGHEST_FIRST_REVISION) {
      var _ =
          refusals.note(
              new Command.Stamp(control.client(), early(control.reference()), named.number() + 1));
    }
  }

  void outrunEarly(ClientId client, Reference reference) {
    long least = refusals.stampOn(Subject.screened(client, early(reference)));
    InstructionRow row = least == 0 ? null : table.find(client, reference);
    if (row != null) {
      HoldState hold = row.hold();
      Revision next = new Revision(Math.max(least, hold.revision().number()));
      row.setHold(new HoldState(hold.placedBy(), next, hold.cause()));
      row.setPriorityRevision(new Revision(least));
    }
  }

  private static String early(Reference pool) {
    return "pool\n" + pool.composed();
  }

  void reject(ClientId client, Reference reference) {
    InstructionRow row = requireNonNull(table.find(client, reference));
    changes.setHold(row, row.hold().rejected());
  }

  Result approve(ClientId client, Reference reference, boolean lifts) {
    InstructionRow row = requireNonNull(table.find(client, reference));
    row.setHold(row.hold().approved());
    return lifts ? lift(row) : Result.DONE;
  }

  /** For an approval. No copy of that can come as a release, so the reference stays free. */
  private Result lift(InstructionRow row) {
    Control.Hold release = new Control.Hold(row.client(), row.reference(), false);
    Result result = changes.changeHold(row, release, Subtree.WHOLE);
    context.runErrands();
    return result;
  }

  Result unknown(Control control, ClientId sender) {
    if (sender.equals(control.client())
        && proposals.hasMove(sender, control.reference(), context.nowMillis())) {
      return new Result.Refused(Refusal.MOVE_IS_WAITING, Field.REFERENCE);
    }
    refusals.noteUnknown(control, sender);
    return new Result.Refused(Refusal.UNKNOWN_REFERENCE, Field.REFERENCE);
  }
}
