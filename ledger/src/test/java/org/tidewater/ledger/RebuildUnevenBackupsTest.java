package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.message.Message;

/** The cash root's books have a trade that the depository's and a bank's are too old for. */
class RebuildUnevenBackupsTest extends RebuildFixture {
  @Test
  void theCashRootDoesNotBookItAgainOnThePayersWord() {
    net.hold(hop -> hop.to().equals("cust1") && hop.message() instanceof Message.Settled);
    trade("gamma", 40, 400);
    net.acknowledgeAll();
    backups.put("C", net.ledgers.get("C").snapshot());
    long postings = net.ledgers.get("C").postings().tape().end();
    List<String> lost = List.of("M", "bank1", "C");
    lost.forEach(this::begin);
    net.release();

    askAgain(lost);

    assertThat(net.ledgers.get("C").postings().tape().end()).isEqualTo(postings);
    assertThat(List.of(net.balance("alpha", EURO), net.balance("gamma", SHARE)))
        .containsExactly(400L, 40L);
    assertThat(lost)
        .allMatch(one ->
            net.ledgers.get(one).recovery().isServing()
                && net.ledgers.get(one).rebuild().held().isEmpty());
  }
}
