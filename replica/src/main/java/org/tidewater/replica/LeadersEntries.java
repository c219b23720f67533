package org.tidewater.replica;

import java.util.function.Consumer;
import org.tidewater.replica.write.WorkBudget;
import org.tidewater.replica.write.SyncGauge;
import org.tidewater.replica.write.Pace;
import org.tidewater.replica.write.Intake;
import org.tidewater.replica.wire.PeerSender;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.rejoin.RollbackGuard;
import org.tidewater.replica.rebuild.WitnessStand;
import org.tidewater.replica.rebuild.Hearing;
import org.tidewater.replica.read.Barriers;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.member.Gate;
import org.tidewater.replica.member.Confirmation;
import org.tidewater.replica.log.EntryWeight;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.link.Path;
import org.tidewater.replica.link.NeighbourClocks;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.link.LinkCarrier;
import org.tidewater.replica.link.DescentGauge;
import org.tidewater.replica.cover.Turns;
import org.tidewater.replica.cover.Referee;
import org.tidewater.replica.cover.Opening;
import org.tidewater.replica.cover.Coverage;
import org.tidewater.replica.cover.ChildBookmarks;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.consensus.Handover;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.ledger.view.RecentPeak;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.LedgerReader;
import java.util.stream.Stream;
import java.util.random.RandomGenerator;
import java.util.Set;
import java.util.OptionalLong;
import java.util.Objects;
import java.util.List;
import java.util.IntSummaryStatistics;
import java.util.HashSet;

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
    if (isStopping()) {
      return Long.MAX_VALUE;
    }
    body.begin(ledger.config().rules(), ledger.nowMillis());
    body.add(command);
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
