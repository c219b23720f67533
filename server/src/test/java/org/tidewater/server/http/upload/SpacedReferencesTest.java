package org.tidewater.server.http.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.server.translate.Orders;

class SpacedReferencesTest {
  private static final ClientId DESK = new ClientId("desk");
  private static final long UPGRADE_MILLIS = 1_900_000_000_000L;

  private final Ledger ledger =
      new Ledger(
          new LedgerConfig(
              new LedgerName("csd"),
              Role.DEPOSITORY,
              new Branch(null, 1, List.of()),
              null,
              new LedgerName("reserve"),
              Ladder.DEFAULT,
              Limits.DEFAULT));

  @Test
  void onlyAnInstructionFromBeforeTheUpgradeMayHaveLostItsNoBreakSpaces() {
    ledger.apply(UPGRADE_MILLIS, new Command.Open(new AccountPath("a")));
    instruct("old 1", UPGRADE_MILLIS);
    instruct("both 1", UPGRADE_MILLIS);
    instruct("both\u00a01", UPGRADE_MILLIS);
    instruct("new 1", UPGRADE_MILLIS + 1);

    assertThat(List.of("old\u00a01", "both\u00a01", "new\u00a01", "none\u00a01"))
        .filteredOn(text -> SpacedReferences.isStoredSpaced(ledger, DESK, text, UPGRADE_MILLIS))
        .containsExactly("old\u00a01");
  }

  private void instruct(String reference, long millis) {
    InstructionRequest terms =
        InstructionRequest.receive(reference, Instant.ofEpochMilli(millis).plusSeconds(600))
            .leg(Asset.of("US0378331005"), 1, "a")
            .build();
    Secret secret = new Secret(reference.hashCode(), 2, 3, 4);
    ledger.apply(
        millis, new Command.Instruct(DESK, new Reference(reference), Orders.settle(terms), secret));
  }
}
