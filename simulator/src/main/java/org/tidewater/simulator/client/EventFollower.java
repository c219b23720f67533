package org.tidewater.simulator.client;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.view.Events;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Follows every replica's events with no delay, so that a client learns each outcome as early as
 * any could. After a restart it starts again from the first event.
 */
final class EventFollower implements SimulatedMachine.Watcher {
  private record Cursor(long event, long count) {}

  private final ClientHistory history;
  private final Set<LedgerName> restored = new HashSet<>();
  private final IdentityHashMap<Replica, Cursor> cursors = new IdentityHashMap<>();
  private boolean stopped;
  private boolean leadersOnly;

  EventFollower(ClientHistory history) {
    this.history = history;
  }

  void stop() {
    stopped = true;
  }

  void followLeadersOnly() {
    leadersOnly = true;
  }

  @Override
  public void turned(SimulatedMachine machine, Host host) {
    if (stopped) {
      return;
    }
    try {
      followAll(machine, host);
    } catch (UncheckedIOException | PageLostException e) {
      // Events are read from the disk, and a process may be doomed to die at any such call.
      if (machine.isUp()) {
        throw e;
      }
    }
  }

  private void followAll(SimulatedMachine machine, Host host) {
    for (Replica replica : host.replicas()) {
      if (!replica.inspect().recovery().isServing()) {
        restored.add(replica.name());
      }
      Cursor cursor = cursors.getOrDefault(replica, new Cursor(0, 0));
      // Each ledger has one client, so all its outcomes are that client's events.
      if (machine.isUp()
          && replica.inspect().outcomeCount() != cursor.count()
          && (!leadersOnly || replica.status().isLeader())) {
        ClientId client = ClientHistory.client(replica.name());
        if (replica.readAsItStands(books -> allAfter(books, client, cursor.event()))
            instanceof Answer.Ok<Events>(Events events)) {
          follow(machine, replica, cursor, events);
        }
      }
    }
  }

  /** A page that holds blocks may end early, so this reads on until one is empty. */
  private static Events allAfter(LedgerReader books, ClientId client, long cursor) {
    List<Instruction> outcomes = new ArrayList<>();
    Events page;
    do {
      page =
          books.events(
              client, outcomes.isEmpty() ? cursor : outcomes.getLast().event(), Integer.MAX_VALUE);
    } while (outcomes.addAll(page.outcomes()));
    return new Events(outcomes, page.expired(), page.last());
  }

  private void follow(SimulatedMachine machine, Replica replica, Cursor cursor, Events events) {
    long expected = cursor.event();
    for (Instruction outcome : events.outcomes()) {
      if (outcome.event() > ++expected && isLostInARestore(replica, expected)) {
        expected = outcome.event();
      }
      if (outcome.event() != expected || !outcome.status().isFinal()) {
        throw Promise.SAVED_ON_A_MAJORITY.broken("event " + expected + " is " + outcome);
      }
    }
    if (replica.keeper().state() == KeeperStatus.State.NONE) {
      events.outcomes().forEach(history::tell);
    } else {
      tellThroughTheGate(machine, replica, events.outcomes());
    }
    long count = cursor.count() + events.outcomes().size();
    if (events.last() != expected || count != replica.inspect().outcomeCount()) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          replica.name()
              + " gave events to "
              + expected
              + ", and says its last is "
              + events.last());
    }
    cursors.put(replica, new Cursor(expected, count));
  }

  /** As a real stream does, since an outcome that the keeper lacks may be lost with the ledger. */
  private void tellThroughTheGate(
      SimulatedMachine machine, Replica replica, List<Instruction> outcomes) {
    Consumer<Boolean> done =
        sound -> {
          if (sound) {
            machine.reply(() -> outcomes.forEach(history::tell));
          } else {
            machine.reply(() -> tellThroughTheGate(machine, replica, outcomes));
          }
        };
    machine.call(
        replica.name(),
        running -> {
          if (running.equals(replica) && replica.status().phase() != ReplicaStatus.Phase.DIVERGED) {
            replica.whenConfirmed(done);
          }
        });
  }

  private boolean isLostInARestore(Replica replica, long event) {
    return restored.contains(replica.name())
        && replica.inspect().events(ClientHistory.client(replica.name()), event, 0).expired();
  }
}
