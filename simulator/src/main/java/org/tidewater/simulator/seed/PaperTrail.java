package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;

/**
 * The desks' own records: every request that they have sent, and what they know of each outcome.
 */
final class PaperTrail {
  /** A request with the epoch of the profile that sent it. */
  record Letter(LedgerName ledger, long epoch, Command.Request request) {}

  private static final int RETRY_MILLIS = 300;

  private final Simulation simulation;
  private final Dice dice;
  private final List<Paper> papers = new ArrayList<>();
  private final List<Letter> letters = new ArrayList<>();

  /** Only a person changes a profile. */
  private final Map<LedgerName, Long> profiles = new HashMap<>();

  /** A refusal counts as a cancel, and a claim that found nothing as lost. */
  private final Map<Reference, Status> told = new HashMap<>();

  private final Map<LedgerName, Integer> answers = new HashMap<>();

  private int pending;

  PaperTrail(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.dice = dice;
  }

  List<Paper> papers() {
    return List.copyOf(papers);
  }

  List<Letter> letters() {
    return List.copyOf(letters);
  }

  @Nullable Status told(Paper paper) {
    return told.get(paper.reference());
  }

  void tell(Paper paper, Status outcome) {
    told.put(paper.reference(), outcome);
  }

  long epochOf(LedgerName ledger) {
    return profiles.getOrDefault(ledger, 0L);
  }

  void takeNewProfile(LedgerName ledger, long epoch) {
    profiles.put(ledger, epoch);
  }

  /** How many of its desk's requests this ledger has answered so far. Copies do not count. */
  int answersFrom(LedgerName ledger) {
    return answers.getOrDefault(ledger, 0);
  }

  boolean isAnswered() {
    return pending == 0;
  }

  /** A server derives the secret from the reference and the order, so every copy has the same. */
  Paper instruct(LedgerName ledger, Order order, Consumer<Instruction> accepted) {
    Reference reference = new Reference(ClientHistory.marker(ledger) + papers.size());
    Secret secret =
        order instanceof Order.Settle settle && settle.needsSecret()
            ? new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong())
            : null;
    Tag tag = dice.percent(80) ? new Tag(dice.nextLong()) : Tag.NONE;
    Paper paper =
        new Paper(
            ledger,
            new Command.Instruct(
                ClientHistory.client(ledger), reference, order, secret, dice.nextLong(), tag));
    papers.add(paper);
    instruct(paper, accepted);
    return paper;
  }

  /** For one that its desk sends by other means. */
  void keep(Paper paper) {
    papers.add(paper);
  }

  void replace(Paper old, Paper reallocated) {
    papers.set(papers.indexOf(old), reallocated);
  }

  /** For a new paper, or one whose reference the books have lost. */
  void instruct(Paper paper, Consumer<Instruction> accepted) {
    told.remove(paper.reference());
    write(
        paper.ledger(),
        paper.request(),
        result -> {
          if (result instanceof Result.Accepted(Instruction now, _)) {
            hear(now);
            accepted.accept(now);
          } else if (!isBooksLost(result)) {
            tell(paper, Status.CANCELLED);
          }
        });
  }

  void hear(Instruction now) {
    if (now.status().isFinal()) {
      told.put(now.reference(), now.status());
    }
  }

  static boolean isBooksLost(Result result) {
    return result instanceof Result.Refused refused && refused.reason() == Refusal.BOOKS_LOST;
  }

  /** A desk's. */
  void write(LedgerName ledger, Command.Request request, Consumer<Result> done) {
    Letter letter = new Letter(ledger, epochOf(ledger), request);
    letters.add(letter);
    call(letter, done.andThen(_ -> answers.merge(ledger, 1, Integer::sum)));
  }

  /** An operator's command, which first asks its ledger for the epoch. */
  void operate(LedgerName ledger, Command.Request request) {
    call(new Letter(ledger, simulation.cluster().books(ledger).loss().epoch(), request), _ -> {});
  }

  /** Until it is answered, and not put off. */
  void call(Letter letter, Consumer<Result> done) {
    pending++;
    post(
        letter,
        result -> {
          if (result instanceof Result.Refused refused && refused.reason().putsOff()) {
            later(() -> call(letter, done));
          } else {
            done.accept(result);
          }
          pending--;
        });
  }

  void later(Runnable retry) {
    after(RETRY_MILLIS, retry);
  }

  /** It counts as unanswered meanwhile. */
  void after(long millis, Runnable step) {
    pending++;
    simulation.after(
        millis,
        () -> {
          step.run();
          pending--;
        });
  }

  /** Until its first answer, which nobody waits for. */
  void post(Letter letter, Consumer<Result> done) {
    boolean[] answered = {false};
    simulation
        .clients()
        .submit(
            letter.ledger(),
            List.of(Command.InEpoch.of(letter.epoch(), letter.request())),
            results -> {
              if (!answered[0]) {
                answered[0] = true;
                simulation.world().trace().note(() -> letter + " gets " + results);
                done.accept(results.getFirst());
              }
            });
  }
}
