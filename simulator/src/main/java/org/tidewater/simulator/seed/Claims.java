package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * What desks do after a loss. They claim what they were told had settled, then what has no outcome,
 * and instruct their lost moves anew.
 */
final class Claims {
  /** Of the outcomes that the lost books had, the share that their desks had yet to hear. */
  private static final int UNHEARD_PERCENT = 30;

  /** How long a desk waits for its first claims, which may need a counterparty's later ones. */
  private static final int PATIENCE_MILLIS = 10_000;

  private final Simulation simulation;
  private final PaperTrail trail;
  private final RebuildJudge judge;
  private final Dice dice;

  /** The outcomes in the books of each ledger that was struck. */
  private final Map<Paper, Status> outcomesAtTheBlow = new HashMap<>();

  private final Set<Paper> idleAtTheBlow = new HashSet<>();
  private final List<Paper> lostMoves = new ArrayList<>();
  private long blowMillis;

  Claims(Simulation simulation, PaperTrail trail, RebuildJudge judge, Dice dice) {
    this.simulation = simulation;
    this.trail = trail;
    this.judge = judge;
    this.dice = dice;
  }

  void beforeLossOf(Set<LedgerName> victims) {
    blowMillis = simulation.world().timeline().wallMillis();
    outcomesAtTheBlow.clear();
    idleAtTheBlow.clear();
    for (Paper paper : trail.papers()) {
      if (victims.contains(paper.ledger())) {
        Instruction now = judge.lookUp(paper);
        if (now != null && now.status().isFinal()) {
          outcomesAtTheBlow.put(paper, now.status());
        }
        if (now == null || hasNeverLocked(now)) {
          idleAtTheBlow.add(paper);
        }
      }
    }
  }

  void forgetTheBlowAt(LedgerName ledger) {
    outcomesAtTheBlow.keySet().removeIf(paper -> paper.ledger().equals(ledger));
    idleAtTheBlow.removeIf(paper -> paper.ledger().equals(ledger));
  }

  private static boolean hasNeverLocked(Instruction now) {
    return now.status() != Status.SETTLED
        && now.timeline() != null
        && now.timeline().attempts() == 0;
  }

  /** Only now is it known that the books which a blow struck are gone for good. */
  void claimAt(LedgerName ledger) {
    List<Paper> own =
        dice.shuffled(trail.papers().stream().filter(one -> one.ledger().equals(ledger)).toList());
    for (Paper paper : own) {
      Status outcome = outcomesAtTheBlow.get(paper);
      if (idleAtTheBlow.contains(paper)) {
        judge.hadNotLockedBy(paper, blowMillis);
      }
      if (outcome != null && trail.told(paper) == null && !dice.percent(UNHEARD_PERCENT)) {
        trail.tell(paper, outcome);
      }
    }
    // The runbook says to leave these out. Like any other answer, theirs is judged at the end.
    own.stream()
        .filter(one -> trail.told(one) == Status.CANCELLED)
        .forEach(one -> trail.write(ledger, new Command.Claim(one.request()), _ -> {}));
    claimInOrder(
        new ArrayList<>(own.stream().filter(one -> trail.told(one) == Status.SETTLED).toList()),
        new ArrayList<>(own.stream().filter(one -> trail.told(one) == null).toList()));
  }

  private void claimInOrder(List<Paper> settled, List<Paper> open) {
    Runnable goOn =
        () -> {
          List<Paper> free =
              open.stream()
                  .filter(one -> settled.stream().noneMatch(first -> areRivals(first, one)))
                  .toList();
          open.removeAll(free);
          free.forEach(paper -> claim(paper, () -> {}));
        };
    if (settled.isEmpty()) {
      goOn.run();
    }
    for (Paper paper : List.copyOf(settled)) {
      claim(
          paper,
          () -> {
            settled.remove(paper);
            if (settled.isEmpty()) {
              goOn.run();
            }
          });
    }
    simulation.after(PATIENCE_MILLIS, goOn);
  }

  private static boolean areRivals(Paper one, Paper other) {
    return keyOf(one).isPresent() && keyOf(one).equals(keyOf(other));
  }

  /** Its ticket or its common id, by which two instructions can fit one settlement. */
  private static Optional<Object> keyOf(Paper paper) {
    if (!(paper.request().order() instanceof Order.Settle order)) {
      return Optional.empty();
    }
    ByName byName = order.byName();
    return Optional.ofNullable(byName == null ? order.ticket() : byName.commonId());
  }

  private void claim(Paper paper, Runnable then) {
    claim(paper, trail.told(paper) == Status.SETTLED, then);
  }

  private void claim(Paper paper, boolean isCertain, Runnable then) {
    trail.write(
        paper.ledger(),
        new Command.Claim(paper.request(), isCertain),
        result -> {
          if (!isCertain
              && result instanceof Result.Refused refused
              && refused.reason() == Refusal.MAY_BE_ANOTHERS) {
            claimIfCertain(paper, then);
            return;
          }
          Status outcome = outcomeIn(paper, result);
          if (outcome == null) {
            trail.later(() -> claim(paper, then));
            return;
          }
          if (outcome == Status.LOST
              && trail.told(paper) == Status.SETTLED
              && paper.request().order() instanceof Order.Move) {
            lostMoves.add(paper);
          }
          trail.tell(paper, outcome);
          then.run();
        });
  }

  /** Its desk finds out from its own records whether it had given this one up. */
  private void claimIfCertain(Paper paper, Runnable then) {
    if (outcomesAtTheBlow.getOrDefault(paper, Status.SETTLED) == Status.SETTLED) {
      claim(paper, true, then);
    } else {
      trail.tell(paper, Status.LOST);
      then.run();
    }
  }

  /** Null if the desk is to ask again. */
  private @Nullable Status outcomeIn(Paper paper, Result result) {
    if (result instanceof Result.Accepted(Instruction now, boolean isNew)) {
      if (isNew) {
        simulation.faults().count(FaultKind.CLAIM);
      }
      return now.status().isFinal() ? now.status() : null;
    }
    return switch (((Result.Refused) result).reason()) {
      case NOTHING_TO_CLAIM, ALREADY_CLAIMED -> Status.LOST;
      case HALF_FOUND -> null;
      default -> throw Promise.PROGRESS.broken("the claim of " + paper + " got " + result);
    };
  }

  /** In their first order. Each is a new move, which may be refused. */
  void moveAnew() {
    List<Paper> moves = trail.papers().stream().filter(lostMoves::contains).toList();
    lostMoves.clear();
    for (Paper move : moves) {
      trail.instruct(move.ledger(), move.request().order(), _ -> {});
      simulation.runUntil("the move is made anew", trail::isAnswered);
    }
  }
}
