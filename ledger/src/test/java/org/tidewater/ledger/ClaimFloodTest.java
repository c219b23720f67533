package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.protocol.value.Scope;

/** Claims cannot fill a ledger with questions that its parent does not answer. */
class ClaimFloodTest extends RebuildFixture {
  private static final int ROOM = 10;

  ClaimFloodTest() {
    super(TestNetwork.standard(TestNetwork.limits(ROOM, 100, 1_000, 100)));
  }

  @Test
  void thoseForWhichThereIsNoRoomArePutOffAndAnsweredLater() {
    trade("beta", 40, 400);
    lies.put("C", RebuildFixture::withoutMarks);
    rebuildTogether(List.of("beta", "bank2"));
    List<Command.Instruct> payments = IntStream.range(0, 2 * ROOM).mapToObj(this::payment).toList();

    List<Result> answers =
        payments.stream().map(one -> net.apply("beta", new Command.Claim(one))).toList();
    assertThat(answers.subList(0, ROOM)).containsOnly(refused(Refusal.STILL_SOUGHT));
    assertThat(answers.subList(ROOM, 2 * ROOM)).containsOnly(refused(Refusal.OVERLOADED));
    net.run();
    assertThat(payments)
        .allMatch(one -> claim("beta", one).equals(refused(Refusal.NOTHING_TO_CLAIM)));
  }

  private Command.Instruct payment(int number) {
    Order order =
        new Order.Settle(
            Side.RECEIVE, null, TestNetwork.split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null);
    return new Command.Instruct(CLIENT, new Reference("p" + number), order, net.drawSecret());
  }
}
