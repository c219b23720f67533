package org.tidewater.ledger.intake;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.AccessCheck;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Premises;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.listing.InstructionViews;
import org.tidewater.ledger.oversight.Clerk;
import org.tidewater.ledger.oversight.MoveList;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.oversight.Proposals;
import org.tidewater.ledger.oversight.Sender;
import org.tidewater.ledger.pool.Pools;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.ByteWriter;

/** Takes clients' requests, and lets each through if its sender, its turn and four eyes allow. */
public final class Reception implements Clerk {
  private static final Result OUT_OF_TURN = new Result.Refused(Refusal.OUT_OF_TURN, Field.NONE);
  private static final Result JUST_LISTED = new Result.Refused(Refusal.JUST_LISTED, Field.NONE);

  private static final Result BOOKS_LOST = new Result.Refused(Refusal.BOOKS_LOST, Field.NONE);

  private static final Result GROUNDS_CHANGED =
      new Result.Refused(Refusal.GROUNDS_CHANGED, Field.NONE);

  private final Context context;
  private final Archive archive;
  private final Credentials credentials;
  private final InstructionTable table;
  private final InstructionViews views;
  private final Pacer pacer;
  private final Days days;
  private final Oversight oversight;
  private final PastRefusals refusals;

  private final OldClaims claims;
  private final Intake intake;
  private final Controls controls;
  private final Dispatch dispatch;
  private final AccessCheck accessCheck;
  private final Pools pools;

  /** How many of this entry's next requests rest on a {@link Command.Provided} that has failed. */
  private int unfounded;

  public Reception(
      Context context,
      Archive archive,
      Credentials credentials,
      InstructionTable table,
      InstructionViews views,
      Pacer pacer,
      Days days,
      Oversight oversight,
      PastRefusals refusals,
      References references,
      OldClaims claims,
      Intake intake,
      Controls controls,
      Dispatch dispatch) {
    this.context = context;
    this.archive = archive;
    this.credentials = credentials;
    this.table = table;
    this.views = views;
    this.pacer = pacer;
    this.days = days;
    this.oversight = oversight;
    this.refusals = refusals;

    this.claims = claims;
    this.intake = intake;
    this.controls = controls;
    this.dispatch = dispatch;
    this.accessCheck = new AccessCheck(credentials, this::lookUpBriefly);
    this.pools = new Pools(context, archive, days::timed, oversight, this, references::lookUp);
  }

  public Result serve(Command.Request sent) {
    if (unfounded > 0) {
      unfounded--;
      return GROUNDS_CHANGED;
    }
    MoveList list = oversight.list();
    boolean inList = list.next();
    Command.Request request = ifOfThisEpoch(sent);
    if (request == null) {
      return BOOKS_LOST;
    }
    Result result = isMisread(request) ? JUST_LISTED : oversee(request);
    boolean waits = inList && oversight.endTurn(request);
    if (inList && result instanceof Result.Refused refused) {
      if (refused.reason().putsOff()) {
        list.putOff();
      } else if (list.isOutOfTurn()) {
        return OUT_OF_TURN;
      } else if (!waits) {
        refusals.noteItem(request, refused);
      }
    }
    return result;
  }

  /** Null for one that was sent to other books, whose answer to it may be lost. */
  private Command.@Nullable Request ifOfThisEpoch(Command.Request sent) {
    long epoch = sent instanceof Command.InEpoch wrapped ? wrapped.epoch() : 0;
    Command.Request request = sent instanceof Command.InEpoch wrapped ? wrapped.request() : sent;
    return epoch == context.loss().epoch() || isTheServersOwn(request) ? request : null;
  }

  private static boolean isTheServersOwn(Command.Request request) {
    return request instanceof Command.MemoryShare
        || request instanceof Command.Shipped
        || request instanceof Command.Amended
        || request instanceof Command.InOrder;
  }

  /** A fraction that was read before its ISIN was listed would not be known for a copy. */
  private boolean isMisread(Command.Request request) {
    InstrumentList listed = context.rulebook().instruments();
    Command.Request asked = Access.unsigned(request);
    return listed.size() > 0
        && (asked instanceof Command.Claim claim ? claim.request() : asked)
            instanceof Command.Instruct sent
        && !sent.order()
            .equals(
                sent.order()
                    .rescaled(asset -> asset.decimals() == 0 ? asset : listed.resolve(asset)));
  }

  /** No list runs on into the next entry, so no snapshot need hold one. */
  public void endEntry() {
    oversight.list().end();
    pools.forgetBlocks();
    unfounded = 0;
  }

  private Result oversee(Command.Request request) {
    return switch (request) {
      case Command.Instruct sent ->
          pools.serve(sent, Sender.fromFile(sent.client(), Rights.TRADER));
      case Access.Signed signed -> serveSigned(signed);
      case Access.FromFile sent ->
          pools.serve(sent.request(), Sender.fromFile(sent.client(), sent.rights()));
      default -> pools.serve(request, Sender.SERVER);
    };
  }

  public int grounds() {
    return dispatch.grounds();
  }

  public boolean wasTurnedAway(ClientId client, String digest, long afterRefusal) {
    return refusals.stands(Subject.screened(client, digest), client, afterRefusal);
  }

  public Proposals proposals() {
    return oversight.proposals();
  }

  @Override
  public Result carryOut(Command.Request request, @Nullable Grant signer) {
    if (request instanceof Command.Provided condition) {
      return check(condition);
    }
    Result result = dispatch.carryOut(request, signer);
    if (request instanceof Command.Claim claim) {
      pools.followClaim(claim, result);
    }
    return result;
  }

  private Result check(Command.Provided condition) {
    if (checksumOf(condition.premises()) == condition.seen()) {
      return Result.DONE;
    }
    unfounded = condition.requests();
    return GROUNDS_CHANGED;
  }

  public int checksumOf(Premises premises) {
    ByteWriter out = new ByteWriter().writeInt(premises.withGrounds() ? grounds() : 0);
    for (Reference reference : premises.references()) {
      out.writeNullable(
          lookUpBriefly(premises.client(), reference),
          (found, _) -> out.writeInt(OrderCodec.contentOf(found.order())));
    }
    for (String digest : premises.digests()) {
      out.writeVarint(refusals.countOf(Subject.screened(premises.client(), digest)));
    }
    return Damage.checksum(out.toArray(), 0, out.size());
  }

  public long stampOn(ClientId client, String digest) {
    return refusals.stampOn(Subject.screened(client, digest));
  }

  private Result serveSigned(Access.Signed signed) {
    Result.Refused refused = accessCheck.check(signed);
    if (refused != null && refused.reason() != Refusal.UNKNOWN_REFERENCE) {
      return refused;
    }
    Grant signer = requireNonNull(credentials.find(signed.signer())).grant();
    return refused != null && signed.request() instanceof Control control
        ? controls.unknown(control, signer.client())
        : pools.serve(signed.request(), Sender.of(signer));
  }

  @Override
  public boolean hasAnswered(ClientId client, Reference reference) {
    return lookUpBriefly(client, reference) != null
        || refusals.binding(Subject.reference(client, reference)) != null;
  }

  @Override
  public void refuseForGood(Command.Request request, Result.Refused answer) {
    if (request instanceof Command.Instruct move) {
      archive.seed(move.entropy());
      refusals.note(move, answer);
    } else if (request instanceof Carding.Add card) {
      refusals.note(card, answer);
    } else {
      refusals.keep(Subject.issue((Access.Issue) request), answer);
    }
  }

  @Override
  public void markRejected(ClientId client, Reference reference) {
    controls.reject(client, reference);
  }

  @Override
  public Result markApproved(ClientId client, Reference reference, boolean lifts) {
    return controls.approve(client, reference, lifts);
  }

  @Override
  public void noteEarly(Control control) {
    controls.noteEarly(control);
  }

  @Override
  public void outrunEarlyControls(ClientId client, Reference reference) {
    controls.outrunEarly(client, reference);
  }

  public Pools pools() {
    return pools;
  }

  public Credentials credentials() {
    return credentials;
  }

  public @Nullable Instruction lookUp(
      ClientId client, Reference reference, Abridgement abridgement) {
    return pools.lookUp(client, reference, abridgement);
  }

  public Instruction withNearMiss(ClientId client, Instruction view, Subtree viewer) {
    InstructionRow row = view.isUnmatched() ? table.find(client, view.reference()) : null;
    return row == null ? view : views.withNearMiss(view, row, viewer);
  }

  @Override
  public @Nullable Instruction lookUpBriefly(ClientId client, Reference reference) {
    return lookUp(client, reference, Abridgement.BRIEF);
  }

  public boolean paces(Command.Request request, long nowMillis) {
    return Access.unsigned(request) instanceof Command.Instruct instruct
        && instruct.order() instanceof Order.Settle order
        && order.remarks().pool() == null
        && pacer.paces(days.timed(order, nowMillis), nowMillis);
  }

  public BitSet wouldPutOff(
      List<? extends Command.Request> requests, long nowMillis, Pacer.Ahead ahead) {
    BitSet places = new BitSet();
    for (int place = 0; place < requests.size() && pacer.isOn(ahead, nowMillis); place++) {
      if (paces(requests.get(place), nowMillis)) {
        Command.Instruct sale = (Command.Instruct) Access.unsigned(requests.get(place));
        Order.Settle timed = days.timed((Order.Settle) sale.order(), nowMillis);
        if (pacer.admits(timed, ahead.of(sale), nowMillis)) {
          ahead = ahead.withOneMore();
        } else if (lookUpBriefly(sale.client(), sale.reference()) == null) {
          places.set(place);
        }
      }
    }
    return places;
  }

  /** What an instruction would be told if there were room for it, or DONE if it would be new. */
  public Result rehearseAsSent(Command.Request request, long nowMillis) {
    Command.Request current = ifOfThisEpoch(request);
    return current == null ? BOOKS_LOST : rehearse(current, nowMillis);
  }

  @Override
  public Result rehearse(Command.Request request, long nowMillis) {
    Result answer = request instanceof Access.Signed signed ? accessCheck.check(signed) : null;
    Command.Instruct instruct = claims.marked((Command.Instruct) Access.unsigned(request));
    if (answer == null) {
      answer = oversight.rehearse(instruct, nowMillis);
    }
    return answer != null ? answer : pools.rehearse(instruct, intake.rehearse(instruct, nowMillis));
  }

  /** Why it would refuse every new instruction, or null if it would not. */
  public @Nullable Refusal whyClosed() {
    return intake.whyClosed();
  }
}
