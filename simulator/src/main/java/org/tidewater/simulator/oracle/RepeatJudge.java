package org.tidewater.simulator.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * A write acts at most once, no copy that was sent before a refusal acts after it, and a list keeps
 * its order. It sees only what one client sends and is told.
 */
public final class RepeatJudge {
  /** {@code leftAt} is when the refused copy set out, so the ledger refused it no sooner. */
  private record Refusal(Command.Request of, long leftAt) {}

  private final Map<Reference, List<Refusal>> refusals = new HashMap<>();

  /** Of moves, issues and redemptions. */
  private final Map<Reference, Result> firstAnswers = new HashMap<>();

  private final Map<Reference, Reference> predecessors = new HashMap<>();
  private long steps;

  /** A moment that is later than every one before. */
  public long now() {
    return ++steps;
  }

  public void noteOrder(Reference earlier, Reference later) {
    predecessors.put(later, earlier);
  }

  /** A copy of a request, which its client sent at that moment, sets out. Give it its answers. */
  public Consumer<Result> leaves(Command.Request request, long sentAt) {
    Reference reference = referenceOf(request);
    long leftAt = now();
    List<Refusal> heard = refusals.computeIfAbsent(reference, _ -> new ArrayList<>());
    boolean barred =
        heard.stream()
            .anyMatch(refusal ->
                refusal.leftAt() > sentAt
                    && (refusal.of() instanceof Control || !(request instanceof Control)));
    return result -> {
      if (result instanceof Result.Refused refused && refused.reason().putsOff()) {
        return;
      }
      if (result instanceof Result.Accepted accepted
          && barred
          && (accepted.created() || request instanceof Control)) {
        throw Promise.AT_MOST_ONCE.broken("after a refusal, an earlier copy acted: " + request);
      } else if (result instanceof Result.Refused) {
        heard.add(new Refusal(request, leftAt));
      }
      if (request instanceof Command.Instruct local && !(local.order() instanceof Order.Settle)) {
        compare(reference, result);
      }
    };
  }

  private void compare(Reference reference, Result result) {
    Result first = firstAnswers.putIfAbsent(reference, result);
    if (first != null && !gist(first).equals(gist(result))) {
      throw Promise.AT_MOST_ONCE.broken(reference + " got " + first + ", and then " + result);
    }
  }

  private static Object gist(Result result) {
    return switch (result) {
      case Result.Accepted accepted -> accepted.instruction();
      case Result.Refused refused -> refused.reason();
      case Result.Done done -> done;
    };
  }

  /** Call it once every request has its answer. Returns the orders that were booked. */
  public List<Order> judgeOrder() {
    List<Order> booked = new ArrayList<>();
    firstAnswers.forEach((reference, result) -> {
      if (result instanceof Result.Accepted later) {
        booked.add(later.instruction().order());
        for (Reference ahead = predecessors.get(reference);
            ahead != null;
            ahead = predecessors.get(ahead)) {
          if (firstAnswers.get(ahead) instanceof Result.Accepted earlier
              && earlier.instruction().event() > later.instruction().event()) {
            throw Promise.AT_MOST_ONCE.broken(reference + " overtook " + ahead);
          }
        }
      }
    });
    return booked;
  }

  private static Reference referenceOf(Command.Request request) {
    return request instanceof Control control
        ? control.reference()
        : ((Command.Instruct) request).reference();
  }
}
