package org.tidewater.server.http.message;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.files.iso.ServiceAnswer;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.files.iso.ServiceRequest.Kind;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Premises;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.LookUp;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Refusals;

/** The next few requests of a file: a read of the books, and then at most one log entry. */
final class MessageBatch {
  /** Each may be about a block, which is read whole on the loop. */
  private static final int MOST = 25;

  /** A request, and what the books had for it. */
  private record Found(
      ServiceRequest request, @Nullable Instruction instruction, MessageIds.Use use) {}

  /** One read. {@code seen} is the checksum of all that a control is judged by. */
  private record Reading(List<Found> found, int seen, int grounds) {}

  /** Either its answer is known already, or the ledger's result for its control gives it. */
  private record Step(
      ServiceRequest request,
      @Nullable InstructionState before,
      @Nullable ServiceAnswer answer,
      @Nullable Control control) {}

  private final Caller caller;
  private final SideJob job;
  private final Consistency consistency;
  private final MessageIds ids;
  private final boolean areQueries;

  /** From its first request to the end of the file. */
  private final List<ServiceRequest> later;

  private final List<ServiceRequest> requests = new ArrayList<>();
  private volatile long nowMillis;

  /** Takes the first of {@code left}, up to one that must see what another of them has done. */
  MessageBatch(
      Caller caller,
      SideJob job,
      MessageIds ids,
      Consistency ofQueries,
      List<ServiceRequest> left,
      List<ServiceRequest> later) {
    this.later = later;
    this.caller = caller;
    this.job = job;
    this.ids = ids;
    this.areQueries = left.getFirst().kind() == Kind.QUERY;
    this.consistency = areQueries ? ofQueries : Consistency.AS_IT_STANDS;
    Set<String> references = new HashSet<>();
    for (ServiceRequest next : left.subList(0, Math.min(MOST, left.size()))) {
      if ((next.kind() == Kind.QUERY) != areQueries
          || !references.add(next.reference())
          || requests.stream().anyMatch(earlier -> MessageIds.mayClash(earlier, next))) {
        break;
      }
      requests.add(next);
    }
  }

  /** The ledger's time at its latest answer. */
  long nowMillis() {
    return nowMillis;
  }

  /** {@code silent} has the trees that this file has asked in vain, and gains any more. */
  List<ServiceAnswer> carryOut(Set<Tree> silent) {
    if (areQueries) {
      List<Found> own = job.read(this::lookUp);
      List<Found> fresh = consistency == Consistency.FRESH ? freshen(own, silent) : own;
      return (fresh == null ? own : fresh)
          .stream().map(found -> answerQuery(found, fresh == null)).toList();
    }
    Premises premises =
        new Premises(
            caller.client(),
            requests.stream().map(MessageBatch::referenceOf).filter(Objects::nonNull).toList(),
            MessageIds.digestsOf(requests),
            requests.stream().anyMatch(MessageIds::isCancel));
    List<ServiceAnswer> answers = null;
    while (answers == null) {
      answers =
          control(
              premises,
              job.read(books ->
                  new Reading(lookUp(books), books.checksumOf(premises), books.grounds())));
    }
    return answers;
  }

  /** Null if another write has come between the read and the entry, which then does nothing. */
  private @Nullable List<ServiceAnswer> control(Premises premises, Reading read) {
    List<Step> steps = read.found().stream().map(this::plan).toList();
    List<Command.Request> entry = new ArrayList<>();
    steps.stream().map(Step::control).filter(Objects::nonNull).forEach(entry::add);
    entry.addAll(
        ids.usingUp(
            read.found().stream()
                .filter(one -> one.use() == MessageIds.Use.NONE)
                .map(Found::request)
                .toList()));
    entry.addAll(ids.stamping(requestsOf(steps, step -> step.control() != null)));
    entry.addAll(
        ids.turningAway(requestsOf(steps, step -> step.control() == null), read.grounds()));
    Iterator<Result> results = Collections.emptyIterator();
    if (!entry.isEmpty()) {
      entry.addFirst(new Command.Provided(premises, read.seen(), entry.size()));
      results = submit(entry).iterator();
      if (results.next() instanceof Result.Refused no) {
        if (no.reason() == Refusal.GROUNDS_CHANGED) {
          return null;
        }
        // As for another epoch or a revoked credential, which says nothing of any instruction.
        throw new ApiException(caller.explain(no));
      }
    }
    List<ServiceAnswer> answers = new ArrayList<>();
    List<Command.Request> notes = new ArrayList<>();
    for (Step step : steps) {
      ServiceAnswer answer = step.answer() != null ? step.answer() : conclude(step, results.next());
      answers.add(answer);
      Command.UseUp note =
          step.control() == null || answer.isRefusal()
              ? null
              : ids.notingDone(step.request(), later);
      if (note != null) {
        notes.add(note);
      }
    }
    if (!notes.isEmpty()) {
      // The controls have their answers. Without these, a copy only goes by the present state.
      var _ = offer(notes);
    }
    return answers;
  }

  private static List<ServiceRequest> requestsOf(List<Step> steps, Predicate<Step> which) {
    return steps.stream().filter(which).map(Step::request).toList();
  }

  /** Asks only the trees that a look-up of each would. Null if one of them does not answer. */
  private @Nullable List<Found> freshen(List<Found> own, Set<Tree> silent) {
    Set<Tree> trees = EnumSet.noneOf(Tree.class);
    own.forEach(one -> trees.addAll(treesToAsk(one)));
    if (!Collections.disjoint(trees, silent)) {
      return null;
    }
    try {
      return trees.isEmpty() ? own : job.read(trees, this::lookUp);
    } catch (ApiException e) {
      if (e.error().code() != ErrorCode.NOT_FRESH) {
        throw e;
      }
      silent.addAll(trees);
      return null;
    }
  }

  private Set<Tree> treesToAsk(Found found) {
    return found.instruction() == null ? Set.of() : found.instruction().treesToAsk(nowMillis);
  }

  /** It fails where a look-up would, but that must not stop the requests behind it. */
  private ServiceAnswer answerQuery(Found found, boolean lacksWordFromAbove) {
    Instruction own = found.instruction();
    boolean isUnsure =
        own != null
            && consistency == Consistency.FRESH
            && (own.mayLackASettlement(nowMillis)
                || (lacksWordFromAbove
                    && !treesToAsk(found).isEmpty()
                    && !(LookUp.outOfTime(own) instanceof Answer.Ok)));
    String why =
        "a ledger above is cut off, so no status is sure; ask again, or with"
            + " consistency=as_it_stands (--as-it-stands)";
    return isUnsure
        ? new ServiceAnswer.Rejected(found.request(), "OTHR", why)
        : requireNonNull(plan(found).answer());
  }

  private List<Found> lookUp(LedgerReader books) {
    nowMillis = caller.replica().agreedMillis();
    return requests.stream()
        .map(request -> new Found(request, lookUp(request, books), ids.useOf(request, books)))
        .toList();
  }

  private @Nullable Instruction lookUp(ServiceRequest request, LedgerReader books) {
    Reference reference = referenceOf(request);
    Instruction brief = reference == null ? null : books.lookUpBriefly(caller.client(), reference);
    return brief == null || !caller.subtree().covers(brief.order())
        ? null
        : books.inFull(caller.client(), brief, caller.subtree());
  }

  /** Null if no instruction could have it. */
  private static @Nullable Reference referenceOf(ServiceRequest request) {
    try {
      return new Reference(request.reference());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private Step plan(Found found) {
    ServiceRequest request = found.request();
    InstructionState state =
        found.instruction() == null ? null : view(found.instruction()).ofPart(request.reference());
    ServiceAnswer answer = answerAtOnce(found, state);
    return new Step(request, state, answer, answer == null ? controlOf(request, state) : null);
  }

  /** Null if it is for the ledger to judge. It is told of a control that finds nothing, too. */
  private static @Nullable ServiceAnswer answerAtOnce(
      Found found, @Nullable InstructionState state) {
    ServiceRequest request = found.request();
    MessageIds.Use use = found.use();
    if (request.asks() instanceof ServiceRequest.Unfit unfit) {
      return new ServiceAnswer.Rejected(request, "OTHR", unfit.why());
    } else if (use == MessageIds.Use.BY_ANOTHER) {
      return new ServiceAnswer.Rejected(request, "REFE", "another message had this BizMsgIdr");
    }
    boolean findsNothing =
        state == null
            ? request.kind() == Kind.QUERY
                || use != MessageIds.Use.NONE
                || referenceOf(request) == null
            : state.instruction() == null;
    if (findsNothing) {
      return new ServiceAnswer.Rejected(request, "NRGN", "no trade or transfer has this reference");
    } else if (state == null) {
      return null;
    }
    ServiceAnswer mismatch = request.checkAgainst(requireNonNull(state.instruction()));
    if (mismatch != null) {
      return mismatch;
    } else if (request.kind() == Kind.QUERY) {
      return new ServiceAnswer.Done(request, state);
    }
    return switch (use) {
      case NONE, BY_ANOTHER -> null;
      case DONE_BEFORE -> new ServiceAnswer.Done(request, state);
      case BY_A_COPY -> answerCopy(request, requireNonNull(found.instruction()), state);
      case OVERTAKEN ->
          new ServiceAnswer.Rejected(
              request,
              "OTHR",
              "a request with a later CreDt has come for this instruction, and this one would undo it");
      case REJECTED_BEFORE ->
          state.cancelRequested() || state.status().isFinal()
              ? null
              : new ServiceAnswer.Rejected(
                  request,
                  "REFE",
                  "this cancel was rejected before, and this may be a late copy; to ask again, give"
                      + " a new BizMsgIdr, or send after_refusal");
    };
  }

  private static ServiceAnswer answerCopy(
      ServiceRequest request, Instruction found, InstructionState state) {
    if (isRelease(request) && state.status() == InstructionStatus.SETTLED) {
      return new ServiceAnswer.Done(request, state);
    }
    Standing standing = found.standing();
    boolean onlyAwaitsApproval = standing != null && standing.cause() == Standing.Cause.APPROVAL;
    boolean standsAsAsked =
        switch (request.asks()) {
          case ServiceRequest.Hold(boolean held) -> state.held() == held && !onlyAwaitsApproval;
          case ServiceRequest.Prioritise change ->
              change.priority() == Objects.requireNonNullElse(state.priority(), 0);
          default -> false;
        };
    return standsAsAsked || state.status().isFinal()
        ? ServiceAnswer.of(request, state)
        : new ServiceAnswer.Rejected(
            request,
            "REFE",
            "a copy of this request was answered before, and the instruction does not now stand as"
                + " it asks; to ask again, give a new BizMsgIdr");
  }

  private Control controlOf(ServiceRequest request, @Nullable InstructionState state) {
    Reference reference = requireNonNull(referenceOf(request));
    return switch (request.asks()) {
      case ServiceRequest.Hold(boolean held) ->
          new Control.Hold(
              caller.client(),
              reference,
              held,
              revision(state == null ? null : state.holdRevision()));
      case ServiceRequest.Prioritise change ->
          new Control.Prioritise(
              caller.client(),
              reference,
              change.priority(),
              revision(state == null ? null : state.priorityRevision()));
      case ServiceRequest.Cancel _ -> new Command.Cancel(caller.client(), reference);
      case ServiceRequest.Status _, ServiceRequest.Unfit _ ->
          throw new IllegalStateException("it has its answer already");
    };
  }

  private static Revision revision(@Nullable Long number) {
    return new Revision(number == null ? 0 : number);
  }

  private Answer<List<Result>> offer(List<Command.Request> entry) {
    return job.<List<Result>>visit(done -> caller.submit(entry, job::isAwaited, done)).join();
  }

  private List<Result> submit(List<Command.Request> entry) {
    return switch (offer(entry)) {
      case Answer.Ok<List<Result>>(List<Result> all) -> all;
      case Answer.Failed<List<Result>>(Failure failure) ->
          throw new ApiException(Refusals.of(failure));
    };
  }

  private ServiceAnswer conclude(Step step, Result result) {
    ServiceRequest request = step.request();
    if (result instanceof Result.Refused refused) {
      return ServiceAnswer.of(request, caller.explain(refused));
    }
    InstructionState after = view(((Result.Accepted) result).instruction());
    // A release or a priority may be the very thing that lets it settle at once.
    boolean wasOpen = step.before() != null && !step.before().status().isFinal();
    boolean speeds = isRelease(request) || request.asks() instanceof ServiceRequest.Prioritise;
    return wasOpen && speeds && after.status() == InstructionStatus.SETTLED
        ? new ServiceAnswer.Done(request, after)
        : ServiceAnswer.of(request, after);
  }

  private static boolean isRelease(ServiceRequest request) {
    return request.asks().equals(new ServiceRequest.Hold(false));
  }

  private InstructionState view(Instruction instruction) {
    return InstructionViews.state(caller.client(), instruction, nowMillis, consistency, true);
  }
}
