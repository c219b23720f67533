package org.tidewater.replica.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Run;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Peers;

/**
 * Turns MicroRaft's messages into ours, and thins them. Left alone, the library follows each commit
 * with an empty append to each follower, and each follower replies. Here that news waits for {@link
 * Followers} to announce it, and then needs no reply.
 */
final class LibraryTransport implements Transport {
  /** An empty append is worth a reply once the follower has been quiet for this long. */
  private static final int QUIET_MILLIS = 125;

  /** The library limits an append by its count of entries only. */
  private static final int APPEND_BYTES = 1 << 20;

  private final Clock clock;
  private final Peers peers;
  private final long[] heardMillis;
  private final Followers followers;
  private final Faults faults;
  private final @Nullable AppendEntriesRequest[] heldBack;
  private boolean replying = true;
  private long mismatchHint;

  LibraryTransport(Seat seat, Followers followers, Faults faults) {
    this.clock = seat.clock();
    this.peers = seat.peers();
    this.heardMillis = new long[seat.size()];
    this.followers = followers;
    this.faults = faults;
    this.heldBack = new AppendEntriesRequest[seat.size()];
  }

  /** Says how to reply to the append that the library is about to handle. */
  void expectReply(boolean wanted, long hint) {
    replying = wanted;
    mismatchHint = hint;
  }

  void heardFrom(int follower) {
    heardMillis[follower] = clock.monotonicMillis();
    followers.answered(follower, heardMillis[follower]);
  }

  long silenceMillis(int follower) {
    return clock.monotonicMillis() - heardMillis[follower];
  }

  /** Sends or drops the empty append, if any, that no later append to this follower replaced. */
  void flush(int follower, boolean awaited) {
    AppendEntriesRequest empty = heldBack[follower];
    if (empty != null) {
      heldBack[follower] = null;
      boolean quiet = silenceMillis(follower) >= QUIET_MILLIS;
      if (quiet || awaited) {
        sendAppend(follower, empty, quiet);
      }
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    faults.guard(() -> pass(Models.number(target), message));
  }

  private void pass(int peer, RaftMessage message) {
    if (message instanceof AppendEntriesRequest append) {
      // The library numbers a request exactly when it will wait for the reply.
      boolean numbered = append.getFlowControlSequenceNumber() != 0;
      heldBack[peer] = numbered ? null : append;
      if (numbered
          && !followers.holds(peer, append.getLogEntries().size(), clock.monotonicMillis())) {
        sendAppend(peer, append, true);
      }
    } else if (replying || !(message instanceof AppendEntriesSuccessResponse)) {
      peers.send(peer, translate(message));
    }
  }

  private void sendAppend(int follower, AppendEntriesRequest m, boolean wantsReply) {
    Position previous = new Position(m.getPreviousLogTerm(), m.getPreviousLogIndex());
    Run run = Models.run(previous, m.getLogEntries()).split(APPEND_BYTES).getFirst();
    long committed =
        followers.sending(
            follower, m.getCommitIndex(), run.last().index(), wantsReply, clock.monotonicMillis());
    peers.send(
        follower,
        new PeerMessage.Append(
            m.getTerm(),
            run,
            committed,
            m.getQuerySequenceNumber(),
            m.getFlowControlSequenceNumber(),
            wantsReply,
            false));
  }

  private PeerMessage translate(RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case AppendEntriesSuccessResponse m ->
          new PeerMessage.Appended(
              term,
              m.getLastLogIndex(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              clock.wallMillis());
      case AppendEntriesFailureResponse m ->
          new PeerMessage.Mismatch(
              term,
              m.getExpectedNextIndex(),
              mismatchHint,
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              clock.wallMillis());
      // The library's snapshots are empty markers, so offering one becomes a test of the follower's
      // log at that position. A follower that fails it fetches a copy.
      case InstallSnapshotRequest m ->
          new PeerMessage.Append(
              term,
              Run.emptyAfter(new Position(m.getSnapshotTerm(), m.getSnapshotIndex())),
              m.getSnapshotIndex(),
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              true,
              true);
      case PreVoteRequest m ->
          new PeerMessage.VoteRequest(
              true, false, term, new Position(m.getLastLogTerm(), m.getLastLogIndex()));
      case VoteRequest m ->
          new PeerMessage.VoteRequest(
              false, !m.isSticky(), term, new Position(m.getLastLogTerm(), m.getLastLogIndex()));
      case PreVoteResponse m -> new PeerMessage.VoteReply(true, term, m.isGranted());
      case VoteResponse m -> new PeerMessage.VoteReply(false, term, m.isGranted());
      default -> throw new IllegalStateException("the library never has cause to send " + message);
    };
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }
}
