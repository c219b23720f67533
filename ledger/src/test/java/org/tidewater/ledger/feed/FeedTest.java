package org.tidewater.ledger.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Change;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteWriter;

class FeedTest {
  @Test
  void theOldestChangesGoFirstAndACursorBeforeThemIsExpired() {
    Feed feed = new Feed();
    Order issue = new Order.Issue(new AccountPath("a"), new Leg(Asset.of("EUR"), new Amount(1)));
    for (int number = 1; number <= 10_000; number++) {
      ByteWriter out = new ByteWriter();
      Reference reference = new Reference("r" + number);
      ChangeCodec.write(
          7,
          new Instruction(reference, issue, null, Status.SETTLED, false, 0, number, 7, null, null),
          0,
          out);
      feed.add(out.toArray());
      feed.trimTo(10_000);
    }

    List<Change> kept = feed.after(-1, 1_000).changes();
    long first = kept.getFirst().number();
    assertThat(feed.heapBytes()).isBetween(9_000L, 10_000L);
    assertThat(kept.getLast().number()).isEqualTo(10_000);
    assertThat(kept)
        .allMatch(one -> ((Change.OfInstruction) one).instruction().event() == one.number());
    assertThat(feed.after(first - 1, 1).changes()).containsExactly(kept.getFirst());
    assertThat(feed.after(first - 2, 1).expired()).isTrue();
  }
}
