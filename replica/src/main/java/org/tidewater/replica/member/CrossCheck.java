package org.tidewater.replica.member;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.PeerMessage;

/**
 * Compares this replica's running digest with its peers'. A majority decides, not the leader, whose
 * books may be the wrong ones. Until one has, a replica that knows of a difference serves nobody.
 *
 * <p>It needs no timer: heartbeats and elections bring turns often enough. Frequent reports go only
 * to the leader, beside an acknowledgement, and a leader that sees a difference tells everyone.
 */
public final class CrossCheck {
  /** A peer that is further behind than this many entries does the comparing itself. */
  private static final int REMEMBERED = 1_024;

  private static final int LEADER_REPORT_MILLIS = 250;
  private static final int LEADERLESS_REPORT_MILLIS = 500;
  private static final int REPORT_MILLIS = 5_000;
  private static final int DISPUTE_REPORT_MILLIS = 20;
  private static final long NEVER = -1;

  private static final class Witness {
    PeerMessage.@Nullable Digest unjudged;
    long agreedAt = NEVER;
    long differedAt = NEVER;
  }

  private final RaftContext context;
  private final Observer observer;
  private final Consumer<String> outvoted;
  private final long[] digests = new long[REMEMBERED];
  private final int[] terms = new int[REMEMBERED];
  private List<Witness> witnesses = List.of();
  private long firstIndex;
  private Position applied = Position.START;
  private long reportedIndex = NEVER;
  private long reportedMillis;
  private long toldLeaderMillis;
  private boolean asked;
  private boolean news;
  private boolean disputed;

  CrossCheck(RaftContext context, Observer observer, Consumer<String> outvoted) {
    this.context = context;
    this.observer = observer;
    this.outvoted = outvoted;
  }

  /** For books that come from a disk or a copy. What was known of the last ones is void. */
  void startAt(Position position, long digest) {
    witnesses = Stream.generate(Witness::new).limit(context.size()).toList();
    disputed = false;
    firstIndex = position.index();
    applied(position, digest);
  }

  void applied(Position position, long digest) {
    applied = position;
    digests[slot(position)] = digest;
    terms[slot(position)] = position.term();
  }

  void receive(int peer, PeerMessage.Digest report) {
    Witness witness = witnesses.get(peer);
    // A replica that is always a little behind would never reach the newest report.
    if (witness.unjudged == null || report.applied().index() <= applied.index()) {
      witness.unjudged = report;
    }
    // Two that are both in dispute report often anyway, and must not set each other off.
    asked |= report.disputed() && !disputed;
  }

  /** Whether that report only bears these books out. */
  public boolean agreesWith(PeerMessage.Digest report) {
    return !disputed
        && !report.disputed()
        && remembers(report.applied().index())
        && digests[slot(report.applied())] == report.value();
  }

  /** A peer that has lost the entry at which it differed no longer has those books. */
  void restarted(int peer, long itsLastIndex) {
    if (witnesses.get(peer).differedAt > itsLastIndex) {
      witnesses.get(peer).differedAt = NEVER;
      news = true;
    }
  }

  /** Whether it has applied that entry, and still knows what its digest then was. */
  boolean remembers(long index) {
    return index <= applied.index()
        && index >= Math.max(firstIndex, applied.index() - REMEMBERED + 1);
  }

  /** Only at an index that it {@link #remembers}. */
  PeerMessage.Check check(PeerMessage.Check.Kind kind, int term, long index) {
    int slot = (int) (index % REMEMBERED);
    return new PeerMessage.Check(kind, term, new Position(terms[slot], index), digests[slot]);
  }

  /** No peer is needed to show that books are wrong if their own log makes others. */
  void contradictedByDisk(Position at) {
    outvoted.accept("its running digest differs from its own log's by index " + at.index());
  }

  void reportSoon() {
    asked = true;
  }

  /** Whether a peer has other books, and no majority is yet known to have these. */
  public boolean isDisputed() {
    return disputed;
  }

  void step(long nowMillis, int leader) {
    for (Witness witness : witnesses) {
      judge(witness);
    }
    if (news) {
      news = false;
      countVotes();
    }
    boolean moved = applied.index() != reportedIndex;
    int calmMillis = moved && leader == Vote.NOBODY ? LEADERLESS_REPORT_MILLIS : REPORT_MILLIS;
    if (asked || nowMillis - reportedMillis >= (disputed ? DISPUTE_REPORT_MILLIS : calmMillis)) {
      asked = false;
      reportedMillis = nowMillis;
      for (int peer = 0; peer < context.size(); peer++) {
        report(peer);
      }
    } else if (moved
        && leader != Vote.NOBODY
        && nowMillis - toldLeaderMillis >= LEADER_REPORT_MILLIS) {
      toldLeaderMillis = nowMillis;
      report(leader);
    }
  }

  private void judge(Witness witness) {
    PeerMessage.Digest report = witness.unjudged;
    if (report == null || report.applied().index() > applied.index()) {
      return;
    }
    witness.unjudged = null;
    Position at = report.applied();
    if (!remembers(at.index()) || terms[slot(at)] != at.term()) {
      return;
    }
    if (digests[slot(at)] == report.value()) {
      witness.agreedAt = Math.max(witness.agreedAt, at.index());
    } else if (witness.differedAt == NEVER) {
      witness.differedAt = at.index();
      asked = true;
    }
    news |= disputed || witness.differedAt != NEVER;
  }

  private void countVotes() {
    int differing = 0;
    for (Witness witness : witnesses) {
      long index = witness.differedAt;
      long withThis = 1 + witnesses.stream().filter(other -> other.agreedAt >= index).count();
      if (witness.agreedAt >= index || withThis > context.size() / 2) {
        witness.differedAt = NEVER;
      } else {
        differing++;
      }
    }
    if (differing > context.size() / 2) {
      outvoted.accept("its running digest differs from a majority's by index " + applied.index());
    } else if (differing > 0 && !disputed) {
      asked = true;
      observer.warn(
          context.ledger()
              + ": a peer's running digest differs; serving nobody until a majority has decided");
    } else if (differing == 0 && disputed) {
      observer.notice(context.ledger() + ": a majority has the same books as this replica");
    }
    disputed = differing > 0;
  }

  private void report(int peer) {
    reportedIndex = applied.index();
    if (peer != context.self()) {
      context.peers().send(peer, new PeerMessage.Digest(applied, digests[slot(applied)], disputed));
    }
  }

  private static int slot(Position position) {
    return (int) (position.index() % REMEMBERED);
  }
}
