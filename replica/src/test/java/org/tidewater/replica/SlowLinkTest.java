package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.wire.PacketCodec;

/** All that is sent to one replica waits in one queue, and none of it is lost. */
class SlowLinkTest {
  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine wiped = rig.followers(Rig.CSD).getFirst();
  private final Queue<Rig.Sent> queue = new ArrayDeque<>();
  private long carriedBytes;

  @ParameterizedTest
  @ValueSource(ints = {40, 300, 2_500})
  void aCopyTakesLittleMoreThanItsBytesNeed(int bytesAMilli) {
    for (int batch = 0; batch < 130; batch++) {
      String prefix = "x".repeat(50) + batch + "-";
      rig.submit(
          leader,
          IntStream.range(0, 150)
              .mapToObj(n -> Orders.issue(prefix + n, Orders.SHARE))
              .toArray(Command.Request[]::new));
      rig.submit(
          leader,
          IntStream.range(0, 150)
              .mapToObj(n -> Orders.open(prefix + n + "/" + "y".repeat(60)))
              .toArray(Command.Request[]::new));
    }
    Orders.write(rig, leader, "last", 100);
    long neededBytes =
        leader.replica().inspect().snapshot().stream().mapToLong(chunk -> chunk.length).sum()
            + leader.replica().inspect().extents().stream()
                    .mapToLong(extent -> extent.end() - extent.first())
                    .sum()
                * leader.replica().inspect().limits().pageBytes();
    assertThat(neededBytes).isGreaterThan(1 << 20);
    rig.drop = frame -> frame.to().equals(wiped) && queue.add(frame);
    wiped.restartWith(new MemoryDisk());

    long startMillis = rig.nowMillis;
    while (!wiped.status().isCaughtUp()
        && rig.nowMillis < startMillis + 3_000 + 2 * neededBytes / bytesAMilli) {
      rig.run(1);
      deliverUpTo((rig.nowMillis - startMillis) * bytesAMilli);
    }

    assertThat(wiped.status().isCaughtUp()).isTrue();
    assertThat(wiped.notices).noneMatch(text -> text.contains("gave up"));
  }

  /** An idle link saves nothing up. */
  private void deliverUpTo(long capacityBytes) {
    while (!queue.isEmpty()) {
      int bytes = PacketCodec.encode(List.of(queue.element().envelope())).length;
      if (carriedBytes + bytes > capacityBytes) {
        return;
      }
      carriedBytes += bytes;
      queue.remove().deliver();
    }
    carriedBytes = capacityBytes;
  }
}
