package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Notices.Notice;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;

/** What a ledger remembers through jumps of its clock and restores from backups. */
class RetentionTest {
  private static final long DAY_MILLIS = Limits.DEFAULT.keepMillis();
  private static final Order ISSUE = new Order.Issue(MAIN, new Leg(SHARE, new Amount(1)));
  private static final Command FIRST =
      new Command.Instruct(CLIENT, new Reference("first"), ISSUE, null);

  private TestNetwork net = new TestNetwork(Limits.DEFAULT, "custodian M -");

  @Test
  void aJumpOfTheClockForgetsNoReference() {
    issueFirstAndPagesMore();
    net.idle("M", DAY_MILLIS - 1);

    net.tickAt(net.nowMillis + 30 * DAY_MILLIS);

    assertThat(isFirstForgotten()).isFalse();
  }

  @Test
  void idleTimeCountsAndTheTicksThenEnd() {
    issueFirstAndPagesMore();

    net.idle("M", DAY_MILLIS + DAY_MILLIS / 12);

    assertThat(root().nextTimerMillis()).isEqualTo(Long.MAX_VALUE);
    assertThat(isFirstForgotten()).isTrue();
  }

  @Test
  void theLargestKeepingTimeMeansForEver() {
    Limits usual = Limits.DEFAULT;
    long ever = Long.MAX_VALUE;
    net =
        new TestNetwork(
            new Limits(100, 1_000, 100_000, ever, 9, 9, 9, 9, ever, usual.pageBytes(), 0));
    issueFirstAndPagesMore();

    net.idle("M", 10_000 * DAY_MILLIS);

    assertThat(isFirstForgotten()).isFalse();
    assertThat(root().events(CLIENT, 0, 1).expired()).isFalse();
  }

  @Test
  void noNumberOfRestoresUsesUpTheKeepingTime() {
    issueFirstAndPagesMore();
    for (int restores = 0; restores < 30; restores++) {
      restoreAfter(3 * DAY_MILLIS);

      assertThat(isFirstForgotten()).isFalse();
    }
  }

  @Test
  void aJumpOfTheClockDropsNoPosting() {
    net = new TestNetwork(Limits.DEFAULT.withHistory(10 * DAY_MILLIS, 512));
    for (int day = 0; day < 5; day++) {
      issue(100);
      net.idle("M", DAY_MILLIS);
    }

    net.tickAt(net.nowMillis + 1_000 * DAY_MILLIS);
    issue(100);

    assertThat(root().postings().checkpoints()).hasSizeGreaterThan(3);
    assertThat(root().extents().getLast().first()).isZero();
  }

  @Test
  void aCursorThatOnlyTheLostBooksGaveOutIsRefused() {
    issue(3);
    restoreAfter(1_000);
    assertThat(root().events(CLIENT, 5, 10).expired()).isTrue();
    assertThat(root().events(new ClientId("unknown"), 5, 10).expired()).isTrue();

    List<Instruction> later = issue(5);

    assertThat(later.getFirst().event()).isLessThan(1L << 53);
    assertThat(root().events(CLIENT, 5, 10).expired()).isTrue();
    assertThat(root().notices(CLIENT, 5, 10).expired()).isTrue();
    assertThat(root().events(CLIENT, later.getLast().event() - 100, 100).outcomes())
        .isEqualTo(later);
  }

  @Test
  void aCursorThatSurvivedMissesNothingAcrossRestores() {
    List<Instruction> first = issue(3);
    var _ = root().notices(CLIENT, 3, 1);
    restoreAfter(1_000);
    List<Instruction> second = issue(2);
    restoreAfter(1_000);
    List<Instruction> third = issue(2);
    List<Instruction> all = List.of(first, second, third).stream().flatMap(List::stream).toList();

    assertThat(root().events(CLIENT, 0, 10).outcomes()).isEqualTo(all);
    for (int seen = 1; seen < all.size(); seen++) {
      assertThat(root().notices(CLIENT, all.get(seen - 1).event(), 1).notices())
          .containsExactly(Notice.of(all.get(seen)));
    }
    assertThat(root().events(CLIENT, second.getLast().event() + 1, 10).expired()).isTrue();
  }

  /** A drained ledger's backup is current only for as long as its links stand still. */
  @Test
  void aTickThatOnlyMarksTimeSendsNothing() {
    net.fund("custodian", SHARE, 1);
    net.hold(_ -> true);
    IntStream.range(0, 200).forEach(_ -> net.expect("custodian", SHARE, 1));
    Link up = net.ledgers.get("custodian").links().get(new LedgerName("M"));
    long sent = up.sent();

    net.nowMillis += 20_000;
    net.apply("custodian", new Command.Tick());

    assertThat(up.sent()).isEqualTo(sent);
  }

  /** Outcomes are forgotten by the page. */
  private void issueFirstAndPagesMore() {
    net.apply("M", FIRST);
    issue(2_000);
  }

  private List<Instruction> issue(int count) {
    return IntStream.range(0, count).mapToObj(_ -> net.instruct("M", ISSUE).first).toList();
  }

  private boolean isFirstForgotten() {
    issue(1);
    net.restoreTwin("M");
    assertThat(((Result.Accepted) net.apply("M", FIRST)).created()).isFalse();
    return root().events(CLIENT, 0, 1).expired();
  }

  private void restoreAfter(long unusedMillis) {
    net.nowMillis += unusedMillis;
    net.apply("M", new Command.Restored());
    for (Link link : root().links().all()) {
      net.apply("M", new Command.Compared(link.neighbour(), 0, 0));
    }
    net.restoreTwin("M");
    net.tickAt(net.nowMillis);
  }

  private Ledger root() {
    return net.ledgers.get("M");
  }
}
