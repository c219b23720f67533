package org.tidewater.replica.cover;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.operate.Protection;

/**
 * Holds an uncovered ledger's answers to cancels, holds and revocations until its referee has a
 * later tag. Disks that lack one then lack that tag too, and halt before they can settle what was
 * withdrawn.
 */
public final class Retractions {
  private record Held(
      CoverTag last, CoverTag granted, long deadlineMillis, Consumer<Boolean> done) {
    boolean isWitnessed(Protection now) {
      return now.isWaived() || !(now.granted().equals(last) || now.granted().equals(granted));
    }
  }

  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** Whether the answer to these requests, which have just been applied, must be held. */
  public static boolean mustHold(List<? extends Command.Request> requests, Protection protection) {
    return !protection.isCovered()
        && protection.hasTurned()
        && !protection.isWaived()
        && protection.referee() != null
        && requests.stream().anyMatch(Retractions::withdraws);
  }

  private static boolean withdraws(Command.Request request) {
    return switch (request) {
      case Command.Cancel _, Access.Revoke _ -> true;
      case Control.Hold hold -> hold.held();
      case Access.Signed signed -> withdraws(signed.request());
      case Access.FromFile filed -> withdraws(filed.request());
      default -> false;
    };
  }

  public void hold(Protection protection, long deadlineMillis, Consumer<Boolean> done) {
    held.add(new Held(protection.tag(), protection.granted(), deadlineMillis, done));
  }

  public void step(Protection protection, long nowMillis) {
    while (!held.isEmpty()
        && (held.getFirst().isWitnessed(protection) || nowMillis >= dueMillis())) {
      Held first = held.removeFirst();
      first.done().accept(first.isWitnessed(protection));
    }
  }

  public long dueMillis() {
    return held.isEmpty() ? Long.MAX_VALUE : held.getFirst().deadlineMillis();
  }
}
