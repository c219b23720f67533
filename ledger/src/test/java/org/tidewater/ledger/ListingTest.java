package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Cursor;
import org.tidewater.ledger.view.OpenInstructions.Row;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.protocol.value.Scope;

/** Pages of open instructions, while their stages change. */
class ListingTest {
  private static final int OPEN = 400;

  private final TestNetwork net = TestNetwork.standard();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 99, 100, 101, 250, OPEN - 1, OPEN})
  void whatStaysOpenIsListedExactlyOnce(int limit) {
    List<Handle> open = instruct();
    List<Reference> listed = new ArrayList<>();
    Cursor cursor = null;
    do {
      OpenInstructions page = page(cursor, limit);
      assertThat(page.rows()).hasSizeBetween(1, limit).isSortedAccordingTo(Row.ORDER);
      page.rows().forEach(row -> listed.add(row.instruction().reference()));
      for (int changes = 0; changes < 50; changes++) {
        Reference reference = open.get(random.nextInt(open.size())).first.reference();
        net.apply("alpha", new Control.Hold(CLIENT, reference, random.nextBoolean()));
      }
      if (open.size() > OPEN - 20) {
        open.remove(random.nextInt(open.size())).cancel();
      }
      cursor = page.next();
    } while (cursor != null);

    assertThat(listed)
        .doesNotHaveDuplicates()
        .containsAll(open.stream().map(party -> party.first.reference()).toList());
  }

  @Test
  void theFirstRowsAreTheMostUrgent() {
    instruct();
    List<Row> all =
        net.ledgers.get("alpha").allOpenInstructions(query(null, 1), net.nowMillis).get().rows();
    OpenInstructions first = page(null, 50);

    assertThat(all).hasSize(OPEN).isSortedAccordingTo(Row.ORDER);
    assertThat(first.rows()).isEqualTo(all.subList(0, 50));
    assertThat(page(first.next(), 50).rows()).isEqualTo(all.subList(50, 100));
    assertThat(page(null, 300).rows()).startsWith(all.subList(0, 100).toArray(Row[]::new));
    assertThat(page(null, OPEN).rows()).isEqualTo(all);
  }

  /** Sales that are pending, short or held, with deadlines in no order. */
  private List<Handle> instruct() {
    net.fund("alpha", SHARE, 1_000);
    return new ArrayList<>(
        Stream.generate(() ->
                new Order.Settle(
                        Side.DELIVER,
                        split(SHARE, random.nextInt(10) == 0 ? 2_000 : 1),
                        split(EURO, 1),
                        net.in(3_600_000 + random.nextInt(50)),
                        Scope.NETWORK,
                        0,
                        null)
                    .deferred(0, random.nextBoolean()))
            .limit(OPEN)
            .map(sale -> net.instruct("alpha", sale))
            .toList());
  }

  private OpenInstructions page(Cursor after, int limit) {
    return net.ledgers.get("alpha").openInstructions(query(after, limit), net.nowMillis).finish();
  }

  static OpenInstructions.Query query(Cursor after, int limit) {
    return new OpenInstructions.Query(
        Subtree.WHOLE, EnumSet.allOf(Stage.class), null, null, null, null, after, limit);
  }
}
