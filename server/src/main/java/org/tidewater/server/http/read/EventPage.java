package org.tidewater.server.http.read;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.view.Events;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;

/**
 * Gathers a page of events in several turns, since each may lie on a page of history of its own.
 */
final class EventPage {
  private final Caller caller;
  private final ClientId client;
  private final String field;
  private final long after;
  private final int limit;
  private final Reply reply;
  private final List<Instruction> outcomes = new ArrayList<>();

  /** {@code field} is where the request gave {@code after}. */
  EventPage(Request request, String field, long after, int limit, Reply reply) {
    this.caller = request.caller();
    this.client = request.client();
    this.field = field;
    this.after = after;
    this.limit = limit;
    this.reply = reply;
  }

  void read(Consumer<Events> next) {
    ReadEndpoints.fresh(caller, this::readOn, reply, run -> take(run, next));
  }

  /**
   * The same, but a fresh page that ends at the newest event lacks no outcome that the other party
   * was told of. Earlier pages ask no parent, and so can be read while one is cut off.
   */
  void read(Consistency consistency, Consumer<Events> next) {
    read(page -> {
      if (consistency == Consistency.FRESH && cursor() == page.last()) {
        ReadEndpoints.fresh(
            caller, EnumSet.allOf(Tree.class), this::readOn, reply, more -> take(more, next));
      } else {
        next.accept(page);
      }
    });
  }

  private long cursor() {
    return outcomes.isEmpty() ? after : outcomes.getLast().event();
  }

  private Optional<Events> readOn(LedgerReader ledger) {
    return caller.mayFollow(client, ledger)
        ? Optional.of(ledger.someEvents(client, cursor(), limit - outcomes.size()))
        : Optional.empty();
  }

  private void take(Optional<Events> read, Consumer<Events> next) {
    Events run = read.orElseThrow(EventPage::forbidden);
    if (run.expired()) {
      throw new ApiException(
          ErrorCode.CURSOR_EXPIRED,
          field,
          "some events after "
              + after
              + " are no longer kept, or a restore from a backup lost that one; the newest is "
              + run.last());
    }
    if (after > run.last()) {
      throw new ApiException(
          ErrorCode.CURSOR_AHEAD, field, "this client's newest event is " + run.last());
    }
    outcomes.addAll(run.outcomes());
    if (outcomes.size() == limit
        || cursor() == run.last()
        || outcomes.stream().mapToInt(Events::blockWeight).sum() >= Events.MAX_BLOCK_WEIGHT) {
      next.accept(new Events(outcomes, false, run.last()));
    } else {
      reply.expect(outcomes.size() * WholeListing.ROW_BYTES);
      ReadSteps.carryOn(
          caller,
          reply,
          () -> ReadSteps.read(caller, this::readOn, reply, more -> take(more, next)));
    }
  }

  static ApiException forbidden() {
    return new ApiException(
        ErrorCode.FORBIDDEN,
        "client",
        "no client of that name lies within this credential's sub-tree");
  }
}
