package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.view.Change;

/** Open bugs of clients' changes. Each test asserts what ought to happen. */
class KnownFeedIssuesTest extends NamedDesks {
  @Test
  @ExpectedToFail(value = "revoked-client-keeps-its-feed", withExceptions = AssertionError.class)
  void aClientsChangesStopWithItsLastCredential() {
    Orders.giveADesk(net, "alpha");
    ClientId desk = new ClientId("desk");
    net.apply("alpha", new Command.Watch(desk, true, Revision.ANY, 0));
    assertThat(net.ledgers.get("alpha").changes(desk, 0, 1).isOn()).isTrue();

    assertThat(net.apply("alpha", new Access.Revoke(new CredentialName("desk"))))
        .isEqualTo(Result.DONE);
    talkLater();

    assertThat(net.ledgers.get("alpha").changes(desk, 0, 1).isOn()).isFalse();
  }

  /** The ISO 20022 message is written from the change alone, so equal changes give one message. */
  @Test
  @ExpectedToFail(
      value = "withdrawn-allegement-reads-as-answered",
      withExceptions = AssertionError.class)
  void aWithdrawnAllegementIsToldOtherwiseThanAnAnsweredOne() {
    Change answered = new KnownFeedIssuesTest().endOfAnAllegement(true);
    Change withdrawn = endOfAnAllegement(false);

    assertThat(withdrawn)
        .usingRecursiveComparison()
        .ignoringFields("number", "atMillis", "allegement")
        .isNotEqualTo(answered);
  }

  private Change endOfAnAllegement(boolean isAnswered) {
    net.apply("alpha", new Command.Watch(CLIENT, true, Revision.ANY, 0));
    Handle purchase = purchase().send();
    talkLater();
    if (isAnswered) {
      sale().send();
    } else {
      purchase.cancel();
    }
    talkLater();
    List<Change> ofAllegements =
        net.ledgers.get("alpha").changes(CLIENT, 0, 100).changes().stream()
            .filter(Change.OfAllegement.class::isInstance)
            .toList();
    assertThat(ofAllegements).hasSize(2);
    return ofAllegements.getLast();
  }
}
