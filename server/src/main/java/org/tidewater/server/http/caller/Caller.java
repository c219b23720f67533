package org.tidewater.server.http.caller;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.protocol.value.Asset;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.translate.Conditions;
import org.tidewater.server.translate.CorporateViews;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Refusals;

/**
 * Who sent a request, and to which ledger.
 *
 * @param issued the credential, unless it is from the server's own file
 * @param epoch that its request bears
 */
public record Caller(
    ServedLedger ledger,
    ClientId client,
    Rights rights,
    @Nullable Grant issued,
    Quota quota,
    long epoch) {
  Caller(ServedLedger ledger, ClientId client, Rights rights, @Nullable Grant issued, Quota quota) {
    this(ledger, client, rights, issued, quota, 0);
  }

  public Caller inEpoch(long other) {
    return new Caller(ledger, client, rights, issued, quota, other);
  }

  public Replica replica() {
    return ledger.replica();
  }

  public Subtree subtree() {
    return issued == null ? Subtree.WHOLE : issued.subtree();
  }

  /**
   * Every write goes this way, so that the ledger checks the credential and the epoch at its place
   * in the log.
   */
  public void submit(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    replica().submit(signed(requests), awaited, done);
  }

  public List<? extends Command.Request> signed(List<? extends Command.Request> requests) {
    return requests.stream().map(request -> Command.InEpoch.of(epoch, signed(request))).toList();
  }

  /** An instruction names its client, which is all the name that a credential in the file has. */
  private Command.Request signed(Command.Request request) {
    if (issued != null) {
      return new Access.Signed(issued, request);
    }
    return request instanceof Command.Instruct
        ? request
        : new Access.FromFile(client, rights, request);
  }

  /** Any thread may ask. */
  public ApiError explain(Result.Refused refused) {
    return refused.reason() == Refusal.BOOKS_LOST
        ? Refusals.ofOtherEpoch(Conditions.loss(replica().inspect()))
        : Refusals.of(refused);
  }

  /** The books as they stand. A damaged page fails this read alone: another replica has it. */
  public <T> Answer<T> read(Function<LedgerReader, T> query) {
    try {
      return replica().readAsItStands(query);
    } catch (PageLostException e) {
      return new Answer.Failed<>(Failure.UNAVAILABLE);
    }
  }

  /** As far as this replica's books know. */
  public boolean isRevoked() {
    return issued != null && !ledger.holdsValid(issued);
  }

  /**
   * The account to read: the one asked for, or else the top of the caller's sub-tree. One outside
   * is refused in the same words whether or not it exists.
   */
  public @Nullable AccountPath confine(String field, @Nullable AccountPath asked) {
    if (asked != null && !subtree().covers(asked)) {
      throw new ApiException(ErrorCode.FORBIDDEN, field, Refusal.OUTSIDE_SUBTREE.explanation());
    }
    return asked != null ? asked : subtree().top();
  }

  /** Whether it may read that client's events. */
  public boolean mayFollow(ClientId other, LedgerReader books) {
    return subtree().covers(books.credentials().subtreeOf(other));
  }

  /**
   * Any client's instruction, as this caller may see it. A wider client's event numbers would count
   * its work for other desks.
   */
  public InstructionState view(ClientId owner, Instruction instruction, Consistency consistency) {
    return view(owner, instruction, consistency, null);
  }

  /** The same with its market claims, which are read from disk. */
  public InstructionState lookUp(ClientId owner, Instruction instruction, Consistency consistency) {
    try {
      return view(
          owner,
          instruction,
          consistency,
          CorporateViews.claimDue(replica().inspect(), owner, instruction));
    } catch (PageLostException e) {
      throw new ApiException(ErrorCode.UNAVAILABLE, null, "this replica is repairing its history");
    }
  }

  private InstructionState view(
      ClientId owner,
      Instruction instruction,
      Consistency consistency,
      @Nullable List<CorporateAction.ClaimDue> claimDue) {
    LedgerReader books = replica().inspect();
    return InstructionViews.state(
        owner,
        instruction,
        replica().agreedMillis(),
        consistency,
        mayFollow(owner, books),
        claimDue);
  }

  public void require(Rights needed, @Nullable String field) {
    if (!rights.include(needed)) {
      String whose = needed == Rights.OPERATOR ? "an operator's" : "a " + Json.name(needed) + "'s";
      throw new ApiException(ErrorCode.FORBIDDEN, field, "this needs " + whose + " credential");
    }
    // That desk would be told of every instruction, whichever accounts it named.
    if (needed == Rights.TRADER
        && issued == null
        && !replica().inspect().credentials().subtreeOf(client).isWhole()) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          field,
          "this token's client is a desk's; give it another client in credentials.json");
    }
  }

  public void requireOperator(@Nullable String field) {
    require(Rights.OPERATOR, field);
  }

  /** For figures that count every desk's work. */
  public void requireWholeLedger() {
    if (!subtree().isWhole()) {
      throw new ApiException(
          ErrorCode.FORBIDDEN, null, "this needs a credential for the whole ledger");
    }
  }

  /**
   * As this replica has them. Any thread may ask, since the ledger checks again what it is sent.
   */
  public InstrumentList instruments() {
    return rulebook().instruments();
  }

  public Rulebook rulebook() {
    return replica().inspect().rulebook();
  }

  public Asset asset(String code) {
    return instruments().resolve(AssetCodes.parse(code));
  }
}
