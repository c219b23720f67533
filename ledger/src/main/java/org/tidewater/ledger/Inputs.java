package org.tidewater.ledger;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.message.MessageView;

/**
 * An entry's inputs in order, from 0: each message of a delivery, and each other command. They are
 * decoded and {@linkplain Lookahead looked ahead of} a stretch at a time, so that a stretch is
 * still in the cache when it is applied.
 */
final class Inputs {
  /** What so many inputs touch still fits in a core's own cache. */
  static final int STRETCH = 96;

  /** With fewer inputs than this, there is too little to overlap. */
  private static final int FEWEST_AHEAD = 4;

  private final Parts parts;
  private final Iterator<Command> commands;
  private final @Nullable Lookahead ahead;

  /** Of the stretch, which holds the inputs from {@code start} to just before {@code end}. */
  private final @Nullable MessageView[] relayed;

  private final @Nullable Message[] messages;

  private int start;
  private int end;

  // The delivery in which the stretch ends.
  private @Nullable Link sender;
  private MessageRun.@Nullable Decoder unread;

  private long loaded;

  Inputs(long timeMillis, List<Command> commands, Parts parts, Lookahead lookahead) {
    int count = 0;
    for (Command command : commands) {
      count += countIn(command);
      // Finding a link is a chain of cache misses, which overlap here.
      Link link = command instanceof Command.Deliver run ? parts.links.find(run.from()) : null;
      loaded += link == null ? 0 : link.backlog();
    }
    this.parts = parts;
    this.commands = commands.iterator();
    this.messages = new Message[Math.min(count, STRETCH)];
    this.relayed = new MessageView[messages.length];
    this.ahead = count < FEWEST_AHEAD ? null : lookahead;
    if (ahead != null) {
      ahead.begin(timeMillis);
    }
  }

  static int countIn(Command command) {
    return command instanceof Command.Deliver delivery ? delivery.messages().size() : 1;
  }

  /** Makes ready an input, which is no earlier than the last. */
  void reach(int input) {
    while (input >= end) {
      readStretch();
    }
  }

  /** The same for a message, which it returns if that is a sound one about a relay's record. */
  @Nullable MessageView relayed(int input) {
    reach(input);
    return relayed[input - start];
  }

  /** The message for which that gave null. It is null too if its fields are impossible. */
  @Nullable Message other(int input) {
    return messages[input - start];
  }

  /** The sum of all that was loaded. Unless something keeps it, the compiler drops the loads. */
  long loaded() {
    return loaded;
  }

  private void readStretch() {
    start = end;
    while (end - start < messages.length) {
      if (unread != null && unread.hasNext()) {
        readMessages(unread);
      } else if (commands.hasNext()) {
        read(commands.next());
      } else {
        break;
      }
    }
    Invariant.check(end > start, "an entry has no more inputs");
    loaded += ahead == null ? 0 : ahead.load();
  }

  private void readMessages(MessageRun.Decoder decoder) {
    int from = end - start;
    end += decoder.decodeInto(relayed, messages, from, messages.length - from);
    for (int i = from; ahead != null && sender != null && i < end - start; i++) {
      MessageView view = relayed[i];
      Message message = messages[i];
      if (view != null) {
        ahead.note(sender, view);
      } else if (message != null) {
        ahead.note(sender, message);
      }
    }
  }

  private void read(Command command) {
    if (command instanceof Command.Deliver delivery) {
      sender = parts.links.find(delivery.from());
      unread = MessageRun.of(delivery.messages()).decoder(parts.context.hasher());
      return;
    }
    end++;
    if (ahead != null
        && command instanceof Command.Request request
        && Access.unsigned(request) instanceof Command.Instruct instruct) {
      ahead.note(instruct);
    }
  }
}
