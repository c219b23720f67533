package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;

/** Links whose frames are late, and not lost. */
class NarrowLinkTest {
  private static final int TRADES = 60;

  private final Rig rig = Orders.funded(Rig.network(1));

  /** One direction of a line. Its connections share it evenly, and each keeps its own order. */
  private static final class Line {
    private final Map<List<Machine>, Deque<Rig.Sent>> connections = new LinkedHashMap<>();
    private final Deque<Deque<Rig.Sent>> turns = new ArrayDeque<>();
    private int credit;

    boolean take(Rig.Sent frame) {
      Deque<Rig.Sent> connection =
          connections.computeIfAbsent(List.of(frame.from(), frame.to()), _ -> new ArrayDeque<>());
      if (connection.isEmpty()) {
        turns.add(connection);
      }
      return connection.add(frame);
    }

    void carry(int bytes) {
      credit = Math.min(credit, 0) + bytes;
      while (credit > 0 && !turns.isEmpty()) {
        Deque<Rig.Sent> connection = turns.remove();
        Rig.Sent frame = connection.remove();
        if (!connection.isEmpty()) {
          turns.add(connection);
        }
        credit -= PacketCodec.encode(List.of(frame.envelope())).length;
        frame.deliver();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLineThatIsSecondsBehindCarriesFewCopies(boolean upward) {
    // A long run of bare acknowledgements looks like a cut, and a detour copies what is queued.
    List<Long> positions = positionsOnASlowLine(upward, TRADES);

    assertThat(positions).hasSizeLessThan(Set.copyOf(positions).size() * 3 / 2);
  }

  @Test
  @ExpectedToFail(value = "narrow-link-collapses", withExceptions = AssertionError.class)
  void itCarriesNone() {
    // Whether one burst leaves the line silent for long enough is luck.
    for (int trades : List.of(40, 50, TRADES, 70)) {
      assertThat(new NarrowLinkTest().positionsOnASlowLine(true, trades)).doesNotHaveDuplicates();
      assertThat(new NarrowLinkTest().positionsOnASlowLine(false, trades)).doesNotHaveDuplicates();
    }
  }

  private List<Long> positionsOnASlowLine(boolean upward, int trades) {
    LedgerName from = upward ? Rig.SELLER : Rig.RESERVE;
    LedgerName to = upward ? Rig.RESERVE : Rig.SELLER;
    rig.run(2_000);
    long start = rig.nowMillis;
    Line line = new Line();
    rig.drop = frame -> crosses(frame, from, to) && line.take(frame);
    for (int i = 0; i < trades; i++) {
      Orders.trade(rig, "trade" + i);
    }
    rig.runUntil(() -> {
      line.carry(2);
      return IntStream.range(0, trades).allMatch(this::isSettled);
    });

    assertThat(rig.nowMillis - start).isGreaterThan(2_000);
    return positionsSent(start, from, to);
  }

  @Test
  void aLossIsMadeGoodOnceHoweverManyQuestionsWaitedBehindIt() {
    rig.run(2_000);
    rig.drop = frame -> crosses(frame, Rig.SELLER, Rig.RESERVE);
    Orders.trade(rig, "trade0");
    rig.run(50);
    Line line = new Line();
    rig.drop = frame -> crosses(frame, Rig.SELLER, Rig.RESERVE) && line.take(frame);
    long start = rig.nowMillis;
    rig.run(1_500);
    rig.runUntil(() -> {
      line.carry(1_000);
      return isSettled(0);
    });

    assertThat(positionsSent(start, Rig.SELLER, Rig.RESERVE)).isNotEmpty().doesNotHaveDuplicates();
  }

  private boolean isSettled(int trade) {
    Machine leader = rig.findLeader(Rig.SELLER);
    return Orders.status(leader.replica().inspect(), "trade" + trade) == Status.SETTLED;
  }

  private static boolean crosses(Rig.Sent frame, LedgerName from, LedgerName to) {
    return frame.from().ledger().equals(from) && frame.to().ledger().equals(to);
  }

  private List<Long> positionsSent(long sinceMillis, LedgerName from, LedgerName to) {
    List<Long> positions = new ArrayList<>();
    for (Rig.Sent frame : rig.sentSince(sinceMillis)) {
      if (crosses(frame, from, to) && frame.content() instanceof LinkFrame.Messages run) {
        for (int i = 0; i < run.messages().size(); i++) {
          positions.add(run.firstPosition() + i);
        }
      }
    }
    return positions;
  }
}
