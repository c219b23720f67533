package org.tidewater.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;

/** Applies a log entry's commands: the one way in which a ledger changes. */
final class Applier {

  /** A restored ledger with no more open instructions than this serves as it is confirmed. */
  private static final int FIRST_ROWS = 1_000;

  private final Parts parts;
  private final Lookahead lookahead;

  @SuppressWarnings("UnusedVariable") // See Inputs.loaded.
  private long loaded;

  private long mostVisits;
  private long inputsApplied;

  Applier(Parts parts) {
    this.parts = parts;
    this.lookahead = new Lookahead(parts, Inputs.STRETCH);
  }

  List<Result> applyAll(long timeMillis, List<Command> commands) {
    parts.context.renewErrands();
    parts.context.memory().measureAnew();
    long visits = parts.book.visits();
    Inputs inputs = new Inputs(timeMillis, commands, parts, lookahead);
    List<Result> results = new ArrayList<>(commands.size());
    int first = 0;
    for (Command command : commands) {
      results.add(apply(timeMillis, command, inputs, first));
      first += Inputs.countIn(command);
    }
    inputsApplied += first;
    parts.reception.endEntry();
    parts.parties.endEntry();
    parts.links.endEntry();
    parts.journal.endEntry();
    loaded += inputs.loaded();
    mostVisits = Math.max(mostVisits, parts.book.visits() - visits);
    return results;
  }

  /** {@code first} is the number of its first input. */
  private Result apply(long timeMillis, Command command, Inputs inputs, int first) {
    if (command instanceof Command.Stop stop) {
      parts.succession.apply(stop); // Books that serve nobody may need a new release the most.
      return Result.DONE;
    } else if (command instanceof Command.Levelling change) {
      parts.succession.apply(change);
      return Result.DONE;
    }
    if (!parts.recovery.admits(command)) {
      return new Result.Refused(Refusal.WITHHELD, Field.NONE);
    }
    // A tick that only marks time moves no link, or it would outdate a drained ledger's backup.
    boolean idle =
        (command instanceof Command.Tick || command instanceof Command.Widen)
            && parts.nextWorkMillis() > Math.max(timeMillis, parts.context.nowMillis());
    if (!(command instanceof Command.Recovering)) {
      parts.lag.beginCommand();
      parts.advanceTo(timeMillis);
      parts.lostWork.endWhatIsOwed();
      parts.trees.runTimers();
      parts.context.runErrands();
      parts.parties.runTimers();
      parts.counterparties.runTimers();
      parts.actions.runTimers();
      parts.reception.pools().runTimers();
      parts.context.runErrands();
    }
    Result result = Result.DONE;
    switch (command) {
      case Command.Request request -> {
        inputs.reach(first);
        Preparation.announce(request, parts);
        result = parts.reception.serve(request);
      }
      case Command.Deliver delivery -> deliver(delivery, inputs, first);
      case Command.LinkState state -> changeLink(state);

      case Command.Recovering finding -> recover(finding, timeMillis);
      case Command.Widen widen -> parts.parties.widen(widen);
      case Command.SyncTime sync ->
          parts.lag.syncs().note(sync.millis(), parts.context.nowMillis());
      case Command.Tick _, Command.Stop _, Command.Levelling _ -> {}
    }
    parts.context.runErrands();
    if (!(command instanceof Command.Recovering) && !idle) {
      parts.succession.tellNeighbours();
      parts.gazette.tellReaders();
      parts.lag.pingIfDue(parts.parties::hasCrowd);
    }
    parts.links.endCommand();
    parts.journal.upkeep();
    parts.digest.answered(result, parts.archive.added());
    return result;
  }

  private void recover(Command.Recovering finding, long timeMillis) {
    boolean wasConfirmed = parts.recovery.isConfirmed();
    boolean awaited = parts.recovery.awaitsParent();
    long wentBackToMillis = parts.recovery.wentBackToMillis();
    if (finding instanceof Rebuilding step) {
      parts.rebuild.apply(step);
    } else {
      parts.recovery.apply(finding);
      parts.rebuild.concludeIfDue();
    }
    if (!wasConfirmed && parts.recovery.isConfirmed()) {
      parts.journal.noteLoss(wentBackToMillis);
      long restoredMillis = parts.recovery.restoredMillis();
      long untilMillis = Math.max(timeMillis, restoredMillis);
      parts.precautions.take(
          parts.context.loss().next(wentBackToMillis, untilMillis, restoredMillis, false));
    }
    int rows = finding instanceof Rebuilding.BookMore(int steps) ? steps : FIRST_ROWS;
    if (parts.recovery.isConfirmed() && parts.lostWork.markMore(rows)) {
      parts.recovery.endRestore();
      parts.actions.noteLoss();
    }
    if (awaited && !parts.recovery.awaitsParent()) {
      parts.lostWork.endWhatWaited();
    }
  }

  private void deliver(Command.Deliver delivery, Inputs inputs, int first) {
    Link link = parts.links.find(delivery.from());
    if (link == null) {
      return;
    }
    link.acknowledge(delivery.acknowledged());
    long position = link.received();
    int count = delivery.messages().size();
    int fresh = link.accept(delivery.firstPosition(), count);
    if (fresh > 0) {
      parts.rebuild.noteHeard(link);
      parts.succession.noteHeard(link);
    }
    for (int i = count - fresh; i < count; i++) {
      parts.context.setMessagePosition(++position);
      MessageView relayed = inputs.relayed(first + i);
      if (relayed != null) {
        parts.trees.receive(link, relayed);
      } else {
        receive(link, inputs.other(first + i));
      }
      parts.context.runErrands();
    }
  }

  private void receive(Link link, @Nullable Message message) {
    if (message instanceof Message.Published piece) {
      BusinessCalendar before = parts.context.rulebook().calendar();
      parts.gazette.receive(link, piece, parts.rebuild.lostUntilMillis());
      parts.actions.followCalendar(before);
    } else if (message instanceof Message.OfActions word) {
      parts.actions.receive(link, word);
    } else if (!parts.rebuild.receive(link, message)) {
      parts.trees.receive(link, message);
      if (message instanceof Message.Speaks) {
        parts.actions.heardLevelOf(link);
      }
    }
  }

  long inputsApplied() {
    return inputsApplied;
  }

  long mostVisits() {
    return mostVisits;
  }

  private void changeLink(Command.LinkState state) {
    Link link = parts.links.find(state.neighbour());
    if (link != null) {
      link.setStalled(state.stalled());
      if (state.stalled()) {
        parts.trees.withdrawExpects(state.neighbour());
      }
    }
  }
}
