package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Sends the desks' requests again, unchanged and in any order, all through a disaster and after it.
 * One from before a loss must get {@code BOOKS_LOST}, whatever it was first told.
 */
final class OldRequests {
  private static final int COPY_GAP_MILLIS = 200;
  private static final int ALL_WITHIN_MILLIS = 1_000;

  private record Epoch(LedgerName ledger, long number) {}

  private final Simulation simulation;
  private final PaperTrail trail;
  private final Dice dice;
  private final Set<Epoch> ended = new HashSet<>();

  /** Of ledgers that have been struck, and may or may not have lost work: what each has judged. */
  private final Map<Epoch, List<String>> judgedSinceTheBlow = new HashMap<>();

  private boolean isOver;

  OldRequests(Simulation simulation, PaperTrail trail, Dice dice) {
    this.simulation = simulation;
    this.trail = trail;
    this.dice = dice;
  }

  void sendLateCopies() {
    if (!isOver) {
      PaperTrail.Letter letter = dice.pick(trail.letters());
      trail.post(letter, judgeOf(letter));
      simulation.after(dice.nextInt(COPY_GAP_MILLIS), this::sendLateCopies);
    }
  }

  void stop() {
    isOver = true;
  }

  void sendAllAgain() {
    for (PaperTrail.Letter letter : trail.letters()) {
      simulation.after(dice.nextInt(ALL_WITHIN_MILLIS), () -> trail.call(letter, judgeOf(letter)));
    }
    simulation.runFor(ALL_WITHIN_MILLIS);
  }

  void struck(LedgerName ledger) {
    judgedSinceTheBlow.put(new Epoch(ledger, trail.epochOf(ledger)), new ArrayList<>());
  }

  boolean hasJudgedSinceTheBlow(LedgerName ledger) {
    return !judgedSinceTheBlow
        .getOrDefault(new Epoch(ledger, trail.epochOf(ledger)), List.of())
        .isEmpty();
  }

  void forgetTheBlowAt(LedgerName ledger) {
    judgedSinceTheBlow.remove(new Epoch(ledger, trail.epochOf(ledger)));
  }

  /** Once it serves again. Returns whether it has a new epoch. */
  boolean cameBack(LedgerName ledger, long epoch) {
    Epoch before = new Epoch(ledger, trail.epochOf(ledger));
    List<String> judged = judgedSinceTheBlow.remove(before);
    if (epoch == before.number()) {
      return false;
    } else if (ended.contains(new Epoch(ledger, epoch))) {
      throw Promise.AT_MOST_ONCE.broken(ledger + " is back in its old epoch " + epoch);
    } else if (judged != null && !judged.isEmpty()) {
      throw Promise.AT_MOST_ONCE.broken("with its work lost, " + judged.getFirst());
    }
    ended.add(before);
    return true;
  }

  private Consumer<Result> judgeOf(PaperTrail.Letter letter) {
    Epoch epoch = new Epoch(letter.ledger(), letter.epoch());
    boolean isOld = ended.contains(epoch);
    List<String> judged = judgedSinceTheBlow.get(epoch);
    return result -> {
      if (PaperTrail.isBooksLost(result)) {
        simulation.faults().count(FaultKind.OLD_REQUEST);
      } else if (!(result instanceof Result.Refused refused && refused.reason().putsOff())) {
        String what = "%s got %s".formatted(letter, result);
        if (isOld) {
          throw Promise.AT_MOST_ONCE.broken("after a loss, " + what);
        } else if (judged != null) {
          judged.add(what);
        }
      }
    };
  }
}
