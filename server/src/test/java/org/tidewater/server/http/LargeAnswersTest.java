package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

class LargeAnswersTest extends WithClient {
  @Test
  void aTreeOfTooManyHoldingsIsRefused() throws Exception {
    client.open(List.of("f/a")).join();
    synchronized (rig.csd) {
      for (int n = 0; n < 600; n++) {
        Leg one = new Leg(Asset.of("XS%010d".formatted(n)), new Amount(1));
        rig.csd.apply(
            System.currentTimeMillis(),
            new Command.Instruct(
                new ClientId("operator"),
                new Reference("r" + n),
                new Order.Issue(new AccountPath("f/a"), one),
                null));
      }
    }

    assertThat(statusOfATreeOf(10)).isEqualTo(200);
    assertThat(statusOfATreeOf(400)).isEqualTo(413);
  }

  private int statusOfATreeOf(int pages) throws Exception {
    String open = String.join(",", Collections.nCopies(pages, "f"));
    return rig.send(OPERATOR, "GET", "balances/tree?limit=20&open=" + open, "").statusCode();
  }
}
