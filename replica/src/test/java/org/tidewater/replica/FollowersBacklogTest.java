package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.wire.PeerMessage;

class FollowersBacklogTest {
  private final Rig rig = new Rig(1, 3, new Tuning(32_768, 1 << 20, 64, 2_000), Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);

  @Test
  void oneThatIsAskedAboutManyLargeEntriesAcknowledgesBeforeItHasAppliedThem() {
    long startMillis = rig.nowMillis;
    rig.drop = frame -> frame.from().equals(leader);
    for (int batch = 0; batch < 8; batch++) {
      String stem = "an-account-of-batch-" + batch + "-";
      leader
          .replica()
          .submit(
              IntStream.range(0, 60).<Command.Request>mapToObj(i -> Orders.open(stem + i)).toList(),
              _ -> {});
      rig.run(6);
    }
    long last = leader.status().lastIndex();
    Machine follower =
        rig.sentSince(startMillis).stream()
            .filter(frame -> frame.is(PeerMessage.OnDisk.class))
            .findFirst()
            .orElseThrow()
            .to();
    rig.drop = _ -> false;
    rig.sentSince(startMillis).stream()
        .filter(frame -> frame.to().equals(follower))
        .forEach(Rig.Sent::deliver);

    long before = follower.status().appliedIndex();
    rig.runUntil(() -> follower.status().appliedIndex() > before);

    assertThat(follower.status().appliedIndex()).isLessThan(last);
    assertThat(rig.sentSince(startMillis))
        .anyMatch(frame ->
            frame.peerMessage() instanceof PeerMessage.Appended reply && reply.index() == last);
    rig.runUntil(() -> follower.status().appliedIndex() >= last);
  }
}
