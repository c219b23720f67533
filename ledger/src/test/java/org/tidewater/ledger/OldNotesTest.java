package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.Correspondent.range;

import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Dialect;

/** The old cipher's bytes are those of 0.5.0. */
class OldNotesTest {
  static final Rules SECOND_LEVEL = new Rules(2, new Dialect(1, 2, 1, 1));

  @Test
  void ledgersOfTheSecondLevelSendTheNotesThatTheyAlwaysDid() {
    TestNetwork net = TestNetwork.ofTheFirstLevel();
    net.upgrade(SECOND_LEVEL, net.ledgers.keySet().toArray(String[]::new));
    Correspondent alpha = new Correspondent(net, "alpha");
    Correspondent beta = new Correspondent(net, "beta");
    Cards.exchange(net, "alpha", "beta");
    net.pass(300);

    for (int number = 0; number < 20; number++) {
      alpha.send("beta", number);
      net.pass(3_000);
      beta.send("alpha", number);
      net.pass(3_000);
    }

    assertThat(beta.heard).isEqualTo(range("alpha", 0, 20));
    CRC32C all = new CRC32C();
    for (TestNetwork.Hop hop : net.hops) {
      if (hop.message() instanceof Message.Note note) {
        all.update(note.envelope().toArray());
      }
    }
    assertThat(all.getValue()).as("as recorded from the code of 0.5.0").isEqualTo(3351199287L);
  }
}
