package org.tidewater.replica;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.member.GroupMember;

/** Writes a leader's entries, and none after it has ended its rules. */
final class LeadersEntries {
  private final GroupMember member;
  private final RaftGroup raft;
  private final LedgerReader ledger;
  private final EntryBody body;
  private final RandomGenerator keys;
  private long proposedTimeMillis;
  private boolean stopProposed;

  LeadersEntries(GroupMember member, HostContext loop) {
    this.member = member;
    this.raft = member.raft();
    this.ledger = member.ledger();
    this.body = loop.entryBody();
    this.keys = loop.ports().randomness().stream("seals/" + ledger.config().name());
  }

  long inFlight() {
    return raft.last().index() - member.appliedIndex();
  }

  /** An entry that lets no time pass. Returns its index. */
  long logAll(Consumer<EntryBody> commands) {
    body.begin(ledger.config().rules(), ledger.nowMillis());
    commands.accept(body);
    drawSealKey();
    raft.propose(body.finish());
    return raft.last().index();
  }

  /** Ends these rules, for those with that stamp. */
  void stop(long next) {
    if (isStopping() || next == ledger.config().rules().stamp()) {
      return;
    }
    log(member.departure().nextEntryFor(next));
    stopProposed = true;
    raft.followerVitals().forEach(follower -> raft.attend(follower.replica()));
  }

  boolean isStopping() {
    return stopProposed || member.departure().isUnderWay();
  }

  /** Returns its index, or after a Stop one that is never reached. */
  long log(Command command) {
    return logTogether(List.of(command));
  }

  long logTogether(List<? extends Command> commands) {
    if (isStopping()) {
      return Long.MAX_VALUE;
    }
    body.begin(ledger.config().rules(), ledger.nowMillis());
    commands.forEach(body::add);
    raft.propose(body.finish());
    return raft.last().index();
  }

  /** An entry that lets time pass. */
  EntryBody begin(long agreedMillis) {
    proposedTimeMillis = Math.max(agreedMillis, Math.max(proposedTimeMillis, ledger.nowMillis()));
    body.begin(ledger.config().rules(), proposedTimeMillis);
    drawSealKey();
    return body;
  }

  /** Before any work, so that every backup has the key of every seal. */
  private void drawSealKey() {
    if (!ledger.recovery().hasSealKey() && ledger.recovery().isServing()) {
      body.add(
          new Command.SealKey(
              new Secret(keys.nextLong(), keys.nextLong(), keys.nextLong(), keys.nextLong())));
    }
  }
}
