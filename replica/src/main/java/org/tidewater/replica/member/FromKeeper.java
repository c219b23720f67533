package org.tidewater.replica.member;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.rejoin.Fork;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.wire.LinkFrame;

/** Lets a {@link Comeback} see a starting replica's peers, and add to its log. */
final class FromKeeper implements Comeback.Replica {
  private final RaftContext context;
  private final AppliedLog log;
  private final Rejoin rejoin;
  private final boolean firstStart;
  private final Consumer<String> diverge;
  private final Runnable wake;
  private final BiConsumer<LedgerName, LinkFrame> neighbours;

  FromKeeper(
      RaftContext context,
      AppliedLog log,
      Rejoin rejoin,
      boolean firstStart,
      Consumer<String> diverge,
      BiConsumer<LedgerName, LinkFrame> neighbours,
      Runnable wake) {
    this.neighbours = neighbours;
    this.context = context;
    this.log = log;
    this.rejoin = rejoin;
    this.firstStart = firstStart;
    this.diverge = diverge;
    this.wake = wake;
  }

  @Override
  public Position applied() {
    return log.applied();
  }

  @Override
  public void askReferee(LinkFrame.Swap glance) {
    LedgerName holder = log.ledger().recovery().protection().holder();
    if (holder != null) {
      neighbours.accept(holder, glance);
    }
  }

  @Override
  public boolean hasLastTurn(@Nullable CoverTag held) {
    Protection protection = log.ledger().recovery().protection();
    if (rejoin.bestOfPeers().isAfter(log.raft().last())) {
      return false;
    } else if (protection.isAdrift()) {
      return true;
    } else if (held != null) {
      return log.knows(held);
    }
    // Two roots must not wait for each other, nor a newcomer for a parent that is yet to admit it.
    return protection.referee() == null || (firstStart && !protection.hasTurned());
  }

  @Override
  public boolean lacks(CoverTag held) {
    return !rejoin.bestOfPeers().isAfter(log.raft().last()) && !log.knows(held);
  }

  @Override
  public void willLoad(int term) {
    rejoin.skipTermsAfter(term);
    log.raft().start(rejoin.highestTerm());
  }

  @Override
  public boolean isForkedFrom(Position position, Lineage lineage) {
    return Fork.isShownBy(position, lineage, log.applied());
  }

  @Override
  public void install(LedgerImage image, Runnable done) {
    context
        .store()
        .install(
            image,
            replay -> {
              log.adopt(replay);
              done.run();
              wake.run();
            });
  }

  @Override
  public boolean absorb(EntryRun entries, long committed) {
    // The rest follow a Stop, and are for the next rules to load.
    EntryRun own = EntryBody.beforeOtherRules(entries, log.ledger().config().rules());
    boolean joined = log.raft().log().absorb(own, committed);
    log.applyCommitted();
    return joined;
  }

  @Override
  public void forked() {
    diverge.accept(Fork.REASON);
  }
}
