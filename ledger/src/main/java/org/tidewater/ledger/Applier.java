package org.tidewater.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;

/** Applies a log entry's commands: the one way in which a ledger changes. */
final class Applier {
  private static final Message[] NO_MESSAGES = {};

  private final Parts parts;

  @SuppressWarnings("UnusedVariable") // See Lookahead.sum.
  private long loaded;

  Applier(Parts parts) {
    this.parts = parts;
  }

  List<Result> applyAll(long timeMillis, List<Command> commands) {
    parts.context.renewErrands();
    List<Lookahead.Step> steps = new ArrayList<>(commands.size());
    for (Command command : commands) {
      steps.add(
          command instanceof Command.Deliver delivery
              ? new Lookahead.Step(
                  command,
                  parts.links.find(delivery.from()),
                  MessageRun.of(delivery.messages()).decode(parts.context.hasher()))
              : new Lookahead.Step(command, null, NO_MESSAGES));
    }
    Lookahead ahead =
        Lookahead.isWorthwhile(steps)
            ? new Lookahead(
                steps, parts.context, parts.book, parts.trees, parts.parties, parts.archive)
            : null;
    List<Result> results = new ArrayList<>(steps.size());
    for (Lookahead.Step step : steps) {
      if (ahead != null && step.sender() == null) {
        ahead.next();
      }
      results.add(apply(timeMillis, step, ahead));
    }
    loaded += ahead == null ? 0 : ahead.sum();
    return results;
  }

  private Result apply(long timeMillis, Lookahead.Step step, @Nullable Lookahead ahead) {
    Command command = step.command();
    if (!parts.recovery.admits(command)) {
      return new Result.Refused(Refusal.WITHHELD, Field.NONE);
    }
    if (!(command instanceof Command.Recovering)) {
      parts.context.advanceTo(timeMillis);
      parts.trees.runTimers();
      parts.context.runErrands();
      parts.parties.runTimers();
      parts.context.runErrands();
    }
    Result result = Result.DONE;
    switch (command) {
      case Command.Request request -> result = parts.reception.serve(request);
      case Command.Deliver delivery -> deliver(delivery, step, ahead);
      case Command.LinkState state -> changeLink(state);
      case Command.Recovering finding -> parts.recovery.apply(finding);
      case Command.Tick _ -> {}
    }
    parts.context.runErrands();
    if (!(command instanceof Command.Recovering)) {
      parts.lag.pingIfDue();
    }
    parts.journal.upkeep();
    parts.digest.answered(result, parts.archive.added());
    return result;
  }

  private void deliver(Command.Deliver delivery, Lookahead.Step step, @Nullable Lookahead ahead) {
    // The sender may have joined earlier in this same entry.
    Link link = step.sender() != null ? step.sender() : parts.links.find(delivery.from());
    if (link == null) {
      return;
    }
    link.acknowledge(delivery.acknowledged());
    long position = link.received();
    @Nullable Message[] messages = step.messages();
    int fresh = link.accept(delivery.firstPosition(), messages.length);
    for (int i = messages.length - fresh; i < messages.length; i++) {
      if (ahead != null) {
        ahead.next();
      }
      parts.context.setMessagePosition(++position);
      parts.trees.receive(link, messages[i]);
      parts.context.runErrands();
    }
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
