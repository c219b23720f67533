package org.tidewater.server.http.upload;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Wire;
import org.tidewater.files.instruct.FileAnswers;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.files.instruct.NamedAccounts;
import org.tidewater.files.instruct.RowVerdict;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Refusals;

/** Puts a file's instructions to the ledger in order, a batch at a time, and answers for each. */
final class FileSubmission {
  /** 500 plain trades, or fewer blocks, so that applying a batch does not hold up the loop. */
  private static final int MAX_BATCH_ACCOUNTS = 1_000;

  /** So that preparing, replicating, applying and answering all overlap. */
  private static final int BATCHES_IN_FLIGHT = 4;

  private record Flight(List<Integer> places, CompletableFuture<Answer<List<Result>>> answer) {}

  private static final ApiError NOT_SENT =
      ApiError.of(ErrorCode.UNAVAILABLE, null, "this row was not tried; send the file again");

  private static final Set<ErrorCode> PASSING =
      Set.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_OUTCOME);

  private final Caller caller;
  private final SideJob sideJob;
  private final List<InstructionRow> rows;
  private final Function<InstructionRow, Command.Request> commands;
  private final Runnable onceFresh;
  private final List<RowVerdict> verdicts = new ArrayList<>();

  /** The rows of which a copy went unanswered, and may yet arrive. */
  private final BitSet unanswered = new BitSet();

  /** The log's time before any row was sent. It tells this upload's own copy from a repeat. */
  private OptionalLong beganMillis = OptionalLong.empty();

  /** The same from before an earlier copy of the whole file, which its client got no answer to. */
  private final OptionalLong firstCopyMillis;

  /** The ledger's time at its latest answer. Only the loop may ask for it. */
  private volatile long nowMillis;

  /** {@code onceFresh} runs after the first fresh read, and may throw to refuse the whole file. */
  FileSubmission(
      Caller caller,
      SideJob sideJob,
      List<InstructionRow> rows,
      Function<InstructionRow, Command.Request> commands,
      OptionalLong firstCopyMillis,
      Runnable onceFresh) {
    this.firstCopyMillis = firstCopyMillis;
    this.onceFresh = onceFresh;
    this.caller = caller;
    this.sideJob = sideJob;
    this.rows = rows;
    this.commands = commands;
    rows.forEach(row -> verdicts.add(new RowVerdict.Refused(row, NOT_SENT)));
  }

  /** Sends again for a while what met overload or a change of leader. */
  FileAnswers carryOut() {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Wire.FILE_RETRY_SECONDS);
    List<Integer> left = all();
    while (true) {
      if (begin()) {
        send(left);
      }
      left = left.stream().filter(this::isWorthResending).toList();
      if (left.isEmpty() || System.nanoTime() - endNanos > 0) {
        unanswered.stream().forEach(this::doubt);
        return new FileAnswers(false, Instant.ofEpochMilli(nowMillis), verdicts);
      }
      SideJob.pause(TimeUnit.SECONDS.toMillis(Wire.RETRY_AFTER_SECONDS));
    }
  }

  /** Says what {@link #carryOut} would, but for overload, and changes nothing. */
  FileAnswers rehearse() {
    Map<String, String> takers = new HashMap<>();
    for (List<Integer> batch : batches(all())) {
      List<Command.Request> requests = requests(batch);
      List<Result> results =
          sideJob.read(ledger -> ledger.rehearse(caller.signed(requests), noteTime()));
      Predicate<Command.Request> needsApproval = sideJob.read(FileSubmission::needsApproval);
      for (int i = 0; i < batch.size(); i++) {
        Result alone = results.get(i);
        note(
            batch.get(i),
            alone instanceof Result.Done ? take(rows.get(batch.get(i)), takers) : alone);
        if (verdicts.get(batch.get(i)) instanceof RowVerdict.Acceptable(var row, _)) {
          verdicts.set(
              batch.get(i), new RowVerdict.Acceptable(row, needsApproval.test(requests.get(i))));
        }
      }
    }
    onceFresh.run();
    return new FileAnswers(true, Instant.ofEpochMilli(nowMillis), verdicts);
  }

  private static Predicate<Command.Request> needsApproval(LedgerReader books) {
    ApprovalRule rule = books.proposals().rule();
    Rulebook rulebook = books.rulebook();
    return request ->
        request instanceof Command.Instruct sent && rule.covers(sent.order(), rulebook);
  }

  /** The ledger rehearses each row alone, but only one may take a ticket or an allegement. */
  private static Result take(InstructionRow row, Map<String, String> takers) {
    InstructionRequest terms = row.instruction();
    String taker = row.pool() == null ? terms.reference() : row.pool().id();
    Predicate<@Nullable String> isTaken =
        what -> what != null && !takers.computeIfAbsent(what, _ -> taker).equals(taker);
    if (isTaken.test(terms.ticket())) {
      return new Result.Refused(Refusal.TICKET_IN_USE, Field.TICKET);
    }
    return isTaken.test(terms.allegement())
        ? new Result.Refused(Refusal.UNKNOWN_ALLEGEMENT, Field.ALLEGEMENT)
        : Result.DONE;
  }

  private boolean begin() {
    if (beganMillis.isEmpty()) {
      switch (sideJob.<Long>visit(this::readTime).join()) {
        case Answer.Ok<Long>(Long millis) -> {
          onceFresh.run();
          beganMillis = OptionalLong.of(millis);
        }
        case Answer.Failed<Long>(Failure failure) -> {
          boolean leaderless = failure == Failure.NOT_FRESH || failure == Failure.UNKNOWN_OUTCOME;
          ApiError error = leaderless ? NOT_SENT : Refusals.of(failure);
          all().forEach(place -> refuse(place, error));
        }
      }
    }
    return beganMillis.isPresent();
  }

  private void readTime(Consumer<Answer<Long>> done) {
    noteTime();
    caller.replica().readFresh(Set.of(), LedgerReader::nowMillis, done);
  }

  /** Stops at a batch that fails as a whole, as those after it would only do the same. */
  private void send(List<Integer> places) {
    Deque<Flight> flights = new ArrayDeque<>();
    for (List<Integer> batch : batches(places)) {
      List<Command.Request> requests = requests(batch);
      flights.add(new Flight(batch, sideJob.visit(done -> submit(requests, done))));
      if (flights.size() == BATCHES_IN_FLIGHT && !land(flights.remove())) {
        break;
      }
    }
    flights.forEach(this::land);
  }

  private void submit(List<Command.Request> requests, Consumer<Answer<List<Result>>> done) {
    caller.submit(
        requests,
        sideJob::isAwaited,
        answer -> {
          noteTime();
          done.accept(answer);
        });
  }

  private long noteTime() {
    nowMillis = caller.replica().agreedMillis();
    return nowMillis;
  }

  /** Whether the ledger gave each row a result. */
  private boolean land(Flight flight) {
    List<Integer> places = flight.places;
    return switch (flight.answer.join()) {
      case Answer.Ok<List<Result>>(List<Result> results) -> {
        IntStream.range(0, places.size()).forEach(i -> note(places.get(i), results.get(i)));
        yield true;
      }
      case Answer.Failed<List<Result>>(Failure failure) -> {
        places.forEach(place -> refuse(place, Refusals.of(failure)));
        yield false;
      }
    };
  }

  private void note(int place, Result result) {
    InstructionRow row = rows.get(place);
    switch (result) {
      case Result.Accepted(var instruction, var created) -> {
        // No parent was asked, so an old one may have settled without this ledger having heard.
        Consistency consistency = created ? null : Consistency.AS_IT_STANDS;
        InstructionState state =
            InstructionViews.state(caller.client(), instruction, nowMillis, consistency, true)
                .ofPart(row.instruction().reference());
        verdicts.set(
            place, new RowVerdict.Accepted(row, state, created || isOwn(place, instruction)));
      }
      case Result.Refused refused -> refuse(place, row.explain(caller.explain(refused)));
      case Result.Done _ -> verdicts.set(place, new RowVerdict.Acceptable(row, false));
    }
  }

  private boolean isOwn(int place, Instruction instruction) {
    OptionalLong since =
        firstCopyMillis.isEmpty() && unanswered.get(place) ? beganMillis : firstCopyMillis;
    return since.isPresent() && instruction.takenMillis() > since.getAsLong();
  }

  private void refuse(int place, ApiError error) {
    verdicts.set(place, new RowVerdict.Refused(rows.get(place), error));
    if (error.isInDoubt()) {
      unanswered.set(place);
    }
  }

  /** Only at the end, or a row would be sent again for a refusal that is not about to lift. */
  private void doubt(int place) {
    if (verdicts.get(place) instanceof RowVerdict.Refused(var row, var error)) {
      verdicts.set(place, new RowVerdict.Refused(row, error.afterDoubt()));
    }
  }

  private boolean isWorthResending(int place) {
    return verdicts.get(place) instanceof RowVerdict.Refused(_, var error)
        && PASSING.contains(error.code());
  }

  private List<Integer> all() {
    return IntStream.range(0, rows.size()).boxed().toList();
  }

  private List<List<Integer>> batches(List<Integer> places) {
    List<List<Integer>> batches = new ArrayList<>();
    long accounts = 0;
    for (int place : places) {
      long more = Math.max(2, NamedAccounts.of(rows.get(place).instruction()).count());
      if (batches.isEmpty() || accounts + more > MAX_BATCH_ACCOUNTS) {
        batches.add(new ArrayList<>());
        accounts = 0;
      }
      batches.getLast().add(place);
      accounts += more;
    }
    return batches;
  }

  private List<Command.Request> requests(List<Integer> batch) {
    return batch.stream().map(place -> commands.apply(rows.get(place))).toList();
  }
}
