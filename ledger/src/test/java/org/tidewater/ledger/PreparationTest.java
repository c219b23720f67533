package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What was worked out ahead changes no result, however far the books have moved on since. */
class PreparationTest extends NamedDesks {
  /** More keys than an index keeps among its newest. */
  private static final int OUTCOMES_FOR_A_RUN = 17_000;

  private Command.Instruct request(String reference, Order order) {
    return new Command.Instruct(CLIENT, new Reference(reference), order, net.drawSecret(), 1);
  }

  private Preparation ofTwin() {
    return net.withTwin("alpha").getLast().preparation();
  }

  private static Foresight foresightOf(Command.Instruct request, Preparation preparation) {
    ByteWriter logged = new ByteWriter();
    CommandCodec.write(request, logged);
    Command decoded = CommandCodec.read(new ByteReader(logged.toArray()));
    preparation.prepare(List.of(decoded));
    return ((Command.Instruct) decoded).logged().foresight();
  }

  private void fillARun() {
    for (int i = 0; i < OUTCOMES_FOR_A_RUN; i++) {
      net.sell("alpha", 1, 1).cancel();
      net.acknowledgeAll();
    }
  }

  @Test
  void aReferenceThatHasGoneIntoARunSinceIsStillKnown() {
    Command.Instruct first = request("old", sale().id("X").order());
    net.new Handle("alpha", net.apply("alpha", first)).cancel();
    Preparation stale = ofTwin();
    assertThat(foresightOf(first, stale).lackedBy()).isNotNull();
    fillARun();

    assertThat(foresightOf(first, ofTwin()).lackedBy()).isNull();
    net.preparations.put("alpha", stale);
    assertThat(net.apply("alpha", first))
        .isInstanceOfSatisfying(
            Result.Accepted.class, again -> assertThat(again.created()).isFalse());
  }

  @Test
  void aGuessUnderAKeyThatHasBeenReplacedSinceIsMadeAgain() {
    Preparation stale = ofTwin();
    Command.Instruct sale = request("sale", sale().id("X").order());
    Cards.rotate(net, "beta");
    Cards.add(net, "alpha", Cards.newest(net, "beta", bicOf("beta")));
    net.pass(3_000);
    HashLock fresh = foresightOf(sale, ofTwin()).guess().hash();
    assertThat(foresightOf(sale, stale).guess().hash()).isNotEqualTo(fresh);

    net.preparations.put("alpha", stale);

    assertThat(net.new Handle("alpha", net.apply("alpha", sale)).first.hash()).isEqualTo(fresh);
  }
}
