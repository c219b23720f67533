package org.tidewater.cli.leave;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.leave.LedgerAccess.Holdings;
import org.tidewater.cli.leave.LedgerAccess.Open;
import org.tidewater.cli.leave.LedgerAccess.Position;
import org.tidewater.cli.leave.LedgerAccess.Posting;
import org.tidewater.cli.leave.Transit.Share;
import org.tidewater.cli.local.Polling;

/**
 * Moves an institution in three steps. It gathers every position into one account, transfers each
 * asset's total, and spreads the positions again. Each step works out what is left to do from the
 * two ledgers, so a run may end anywhere.
 */
final class Leaving {
  /** As long as a second person has to approve. */
  private static final Duration TIME_TO_SETTLE = Duration.ofDays(1);

  private static final int MOST_GATHERINGS = 3;

  /** Each ledger opens this group for itself. */
  private static final Pattern OF_ACTIONS = Pattern.compile("corporate-actions(-\\d+)?/.*");

  /** A ledger opens these when it needs them, so they are carried over only with a balance. */
  private static final Pattern LEDGERS_OWN =
      Pattern.compile("suspense(-\\d+)?|corporate-actions(-\\d+)?/fractions");

  private static final Pattern INCOME = Pattern.compile("corporate-actions(-\\d+)?/income");

  private final LedgerAccess old;
  private final LedgerAccess next;
  private final Transit out;
  private final Transit in;
  private final Transfers transfers;
  private final Dividends dividends;
  private final String run;
  private final InstantSource clock;
  private final Consumer<String> progress;

  /** {@code run} is random, and makes this run's references differ from any other's. */
  Leaving(
      LedgerAccess old,
      LedgerAccess next,
      String run,
      InstantSource clock,
      Polling patience,
      Consumer<String> progress) {
    this.old = old;
    this.next = next;
    this.out = Transit.out(old, next);
    this.in = Transit.in(old, next);
    this.transfers = new Transfers(out, in, patience);
    this.dividends = new Dividends(old, next);
    this.run = run;
    this.clock = clock;
    this.progress = progress;
  }

  /** Does all that can be done now. Returns what then keeps the move from being complete. */
  List<String> carryOut() throws IOException {
    Optional<String> unheard = dividends.whyUnheard();
    resume();
    gather();
    // A deadline that was fixed any sooner would tell the parents how long gathering took.
    int sent =
        transfers.send(run, clock.instant().plus(TIME_TO_SETTLE).truncatedTo(ChronoUnit.SECONDS));
    if (sent > 0) {
      progress.accept("instructed one transfer for each asset, " + sent + " in all");
      awaitAndSpread();
    }
    return Stream.concat(unheard.stream(), leftOver().stream()).distinct().toList();
  }

  /** Sends nothing more, and spreads what has left already. Returns what is then in transit. */
  List<String> windUp() throws IOException {
    resume();
    return leftInTransit(Consistency.FRESH);
  }

  private void resume() throws IOException {
    if (out.exists(dividends.discreetly())) {
      Transit.open(next, List.of(in.account()));
      awaitAndSpread();
      Answers.requireNoneUnapproved(old);
    }
  }

  /** One asset that cannot go must not keep the others from their accounts. */
  private void awaitAndSpread() throws IOException {
    try {
      transfers.await();
    } catch (IOException | UncheckedIOException stopped) {
      try {
        spread();
      } catch (IOException | CompletionException also) {
        stopped.addSuppressed(also);
      }
      throw stopped;
    }
    spread();
  }

  /** Changes nothing. Says what a run would move, or throws why it would not begin. */
  String rehearse() throws IOException {
    Holdings all = old.holdings(null, dividends.discreetly());
    requireReady(all);
    List<Position> held = toGather(all);
    dividends.whyUnsure().ifPresent(why -> progress.accept("it could not finish yet: " + why));
    return "%d accounts would be opened, and %d positions would go in %d transfers"
        .formatted(
            toOpen(all).size(), held.size(), held.stream().map(Position::asset).distinct().count());
  }

  /**
   * It returns only once a snapshot shows everything in transit. A transfer that lacked one
   * account's position would show that position to the parents.
   */
  private void gather() throws IOException {
    for (int pass = 1; ; pass++) {
      Holdings all = old.holdings(null, dividends.discreetly());
      List<Position> held = toGather(all);
      if (!held.isEmpty()) {
        requireReady(all);
      }
      if (pass == 1) {
        Transit.open(next, toOpen(all));
        Transit.open(next, List.of(in.account()));
        Transit.open(old, List.of(out.account()));
      }
      if (held.isEmpty()) {
        requireNothingElsewhere(all);
        return;
      } else if (pass > MOST_GATHERINGS) {
        throw new IOException(
            "the balances at "
                + old.ledger()
                + " keep changing; stop its desks, and run this again");
      }
      String thisPass = run + "-" + pass;
      move(held.stream().map(one -> out.gathering(one, thisPass)).toList());
    }
  }

  private void move(List<MoveRequest> moves) throws IOException {
    Answers answers = new Answers(old);
    var results = old.move(moves);
    for (int at = 0; at < results.size(); at++) {
      ApiError error = results.get(at).error();
      // A desk was quicker, and the next pass takes what it has left.
      if (error == null || error.code() != ErrorCode.INSUFFICIENT_BALANCE) {
        answers.note("for a move from " + moves.get(at).from(), error);
      }
    }
    answers.requireDone();
    long done = results.stream().filter(one -> one.error() == null).count();
    progress.accept("gathered " + done + " positions at " + old.ledger());
  }

  /** An asset's shares have all arrived once the old transit account holds none of it. */
  private void spread() throws IOException {
    List<Posting> sent = old.postings(out.account());
    Set<String> underWay = Transit.sums(sent).keySet();
    Set<String> returned = sent.stream().map(Transit::handedOutBy).collect(toSet());
    List<Share> arrived =
        Transit.gathered(sent).stream()
            .filter(one -> !underWay.contains(one.asset()) && !returned.contains(one.id()))
            .toList();
    int count = in.handOut(arrived, old, dividends.discreetly(), Leaving::placeOf);
    if (count > 0) {
      progress.accept("spread " + count + " positions at " + next.ledger());
    }
  }

  private void requireReady(Holdings all) throws IOException {
    requireNothingElsewhere(all);
    Optional<String> open = openWork(dividends.discreetly());
    if (open.isPresent()) {
      throw new IOException(open.get());
    }
    dividends.requireClearOfRecordTimes(all, clock.instant());
    // As it stands, since a question to the new parents would tell them when gathering began.
    next.room().require(next.holdings(null, Consistency.AS_IT_STANDS), toOpen(all), arrivals(all));
  }

  private void requireNothingElsewhere(Holdings all) throws IOException {
    for (Position one : all.positions()) {
      if (one.account().startsWith("@")) {
        throw new IOException(
            one + " at " + old.ledger() + "; a fund's ledger must be emptied first");
      } else if (one.account().startsWith(Transit.GROUP) && !one.account().equals(out.account())) {
        throw new IOException(ofAnotherMove(one, old));
      }
    }
  }

  private List<String> leftOver() throws IOException {
    // What can still bring something comes first, or it could arrive between the two reads.
    List<String> left = new ArrayList<>(dividends.unpaid());
    Consistency consistency = left.isEmpty() ? Consistency.FRESH : Consistency.AS_IT_STANDS;
    openWork(consistency).ifPresent(left::add);
    for (Position one : old.holdings(null, consistency).positions()) {
      left.add(
          "%s at %s; %s"
              .formatted(
                  one,
                  old.ledger(),
                  INCOME.matcher(one.account()).matches()
                      ? "only a corporate action can debit it"
                      : "run this again"));
    }
    left.addAll(leftInTransit(consistency));
    return left;
  }

  private List<String> leftInTransit(Consistency ofOld) throws IOException {
    List<String> left = new ArrayList<>();
    Set<String> underWay = out.balances(ofOld).keySet();
    for (Position one : next.holdings(Transit.IN + "/" + old.ledger()).positions()) {
      if (!one.account().equals(in.account())) {
        left.add(ofAnotherMove(one, next));
      } else if (!underWay.contains(one.asset())) {
        left.add(one + " at " + next.ledger() + ", which came from no account; move it by hand");
      }
    }
    return left;
  }

  private Optional<String> openWork(Consistency consistency) throws IOException {
    List<Open> open = old.instructions(null, consistency);
    if (open.isEmpty()) {
      return old.anyPending(consistency)
          .map(one ->
              "%s has messages that wait for the rest of their pool, such as %s; let them settle, or cancel them"
                  .formatted(old.ledger(), one));
    }
    return Optional.of(
        "%s has %d open instructions, such as %s of the client %s; let them settle, or cancel them"
            .formatted(
                old.ledger(), open.size(), open.getFirst().reference(), open.getFirst().client()));
  }

  private static String ofAnotherMove(Position one, LedgerAccess at) {
    return "%s at %s; finish that move first, with the ledger and the two clients that its name ends in"
        .formatted(one, at.ledger());
  }

  private static List<Position> arrivals(Holdings all) {
    return toGather(all).stream()
        .map(one -> new Position(placeOf(one.account()), one.asset(), one.amount()))
        .toList();
  }

  private static List<Position> toGather(Holdings all) {
    return all.positions().stream().filter(one -> isOwner(one.account())).toList();
  }

  private static List<String> toOpen(Holdings all) {
    return all.accounts().stream()
        .filter(one -> isOwner(one) && !LEDGERS_OWN.matcher(one).matches())
        .map(Leaving::placeOf)
        .toList();
  }

  private static boolean isOwner(String account) {
    return !account.startsWith("@")
        && !account.startsWith(Transit.GROUP)
        && !INCOME.matcher(account).matches();
  }

  private static String placeOf(String owner) {
    return OF_ACTIONS.matcher(owner).matches() ? "former-" + owner : owner;
  }
}
