package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;

/** A follower may know of a commit that no append has told it of, and before its leader does. */
class FollowerAheadTest {
  @Test
  void aBatchFromAFollowerThatWasAheadIsNotCommittedAgain() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    rig.run(3_000);
    long index = leader.status().lastIndex();
    rig.drop = frame -> frame.to().equals(leader) && !frame.is(PeerMessage.Forward.class);
    leader.replica().submit(List.of(Orders.open("first")), _ -> {});
    rig.run(10);
    Machine ahead =
        rig.followers(Rig.CSD).stream()
            .filter(at -> at.status().appliedIndex() > index)
            .findFirst()
            .orElseThrow();
    ahead.replica().submit(List.of(Orders.open("once")), _ -> {});
    rig.run(5);
    assertThat(leader.status().appliedIndex()).isEqualTo(index);
    Rig.Sent forward =
        rig.sent.stream().filter(f -> f.is(PeerMessage.Forward.class)).findFirst().orElseThrow();
    rig.drop = _ -> false;
    rig.run(6_000);
    rig.commit(leader, Orders.open("later"));
    long last = leader.status().lastIndex();

    forward.deliver();
    rig.run(200);

    assertThat(leader.status().lastIndex()).isEqualTo(last);
  }

  /** The entry's leader is replaced by one that lacks it, and then returns to commit it. */
  @Test
  void aLateAppendFromBeforeAnEntryWasCommittedShowsNoFork() {
    Rig rig = Rig.alone(5);
    Machine leader = rig.leader(Rig.CSD);
    List<Machine> followers = rig.followers(Rig.CSD);
    Machine holder = followers.getFirst();
    int term = leader.status().term();
    Position before = new Position(term, leader.status().lastIndex());
    Position entry = new Position(term, before.index() + 1);
    rig.drop = frame -> !frame.to().equals(holder);
    leader.replica().submit(List.of(Orders.open("a")), _ -> {});
    rig.runUntil(() -> holder.status().lastIndex() == entry.index());
    rig.drop = _ -> true;

    rig.forge(
        leader, holder, new PeerMessage.Check(PeerMessage.Check.Kind.ASK, term + 2, entry, 0));
    rig.run(1);
    Entry rival = new Entry(term + 1, entry.index(), EntryBody.blank());
    rig.forge(
        followers.getLast(),
        holder,
        new PeerMessage.Append(
            term + 1,
            new EntryRun(before, List.of(rival)),
            before.index(),
            0,
            PeerMessage.Echo.NONE,
            new PeerMessage.Pulse(100, 150, false, false),
            PeerMessage.Briefing.NONE,
            true,
            false));

    assertThat(holder.status().phase()).isNotEqualTo(Phase.DIVERGED);
    assertThat(holder.status().appliedIndex()).isEqualTo(before.index());
  }

  @Test
  void aCommitThatIsCountedWhileACopyIsInstalledAppliesNothingTwice() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine taker = rig.followers(Rig.CSD).getFirst();
    rig.commit(leader, Orders.open("main"));
    rig.settled().run(3_000);
    long cutMillis = rig.nowMillis;
    rig.drop = frame -> frame.touches(taker);
    rig.commit(leader, Orders.issue("late", Orders.SHARE));
    long digest = leader.replica().inspect().digest();
    Position entry = new Position(leader.status().term(), leader.status().lastIndex());
    PeerMessage append =
        rig.sentSince(cutMillis).stream()
            .map(Rig.Sent::peerMessage)
            .filter(sent -> sent instanceof PeerMessage.Append m && m.run().last().equals(entry))
            .findFirst()
            .orElseThrow();
    rig.run(25_000);
    Orders.write(rig, leader, "after", 100);
    List<Rig.Sent> parts = new ArrayList<>();
    rig.drop =
        frame ->
            frame.peerMessage() instanceof PeerMessage.CopyPart part
                && part.parts() > 0
                && part.part() == part.parts() - 1
                && parts.add(frame);
    rig.runUntil(() -> !parts.isEmpty());
    rig.run(5);

    taker.backgroundHeld = true;
    taker.replica().keepUp();
    rig.forge(leader, taker, append);
    rig.forge(leader, taker, new PeerMessage.OnDisk(entry));
    parts.getFirst().deliver();
    assertThat(taker.replica().inspect().digest()).as("as the install begins").isEqualTo(digest);
    rig.run(1_000);

    assertThat(taker.replica().inspect().digest()).isEqualTo(digest);
    taker.backgroundHeld = false;
    rig.drop = _ -> false;
    rig.assertAgreed(Rig.CSD);
  }
}
