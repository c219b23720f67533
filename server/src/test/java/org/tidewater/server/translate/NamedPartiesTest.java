package org.tidewater.server.translate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;

class NamedPartiesTest {
  private static final InstructionRequest SALE =
      InstructionRequest.deliver("sale", Instant.parse("2031-03-18T12:00:00Z"))
          .leg(Asset.of("XS0000000017"), 10, "desk")
          .build()
          .with(InstructionField.BY_NAME, false);

  @Test
  void aSideThatNamesTheOtherGoesByItsLedgersName() {
    assertThat(names(SALE, "Birch"))
        .isEqualTo(new PartyNames(new PartyName("alder"), new PartyName("Birch")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"N/A", "n.a.", "-", "—"})
  void aPlaceholderNamesNobody(String placeholder) {
    assertThat(names(SALE, placeholder)).isEqualTo(PartyNames.NONE);
  }

  @Test
  void theLedgersNameDoesNotStandForOneOfTwoDesksInIt() {
    assertThat(names(SALE.with(InstructionField.INTERNAL, 0), "Income").party()).isNull();
  }

  @Test
  void aSideThatGivesOnlyTheOthersBicIsLeftToTheLedgersCards() {
    assertThat(names(SALE, "BIRCGB2L")).isEqualTo(new PartyNames(null, new PartyName("BIRCGB2L")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"VANGUARD", "Vanguard", "BIRCGB2L"})
  void anIssuerGoesByItsLedgersNameHoweverItSpellsTheOthers(String other) {
    InstructionRequest receipt =
        SALE.with(InstructionField.SIDE, InstructionRequest.Side.RECEIVE)
            .with(InstructionField.COUNTERPARTY, other);
    var order = Orders.settle(receipt, new LedgerName("alder"), Rulebook.UNPUBLISHED);
    assertThat(order.names().party()).isEqualTo(new PartyName("alder"));
    assertThat(Orders.settle(receipt).isRepeatedBy(order)).as("if it was stored unnamed").isFalse();
  }

  private static PartyNames names(InstructionRequest request, String counterparty) {
    return Orders.settle(
            request.with(InstructionField.COUNTERPARTY, counterparty),
            new LedgerName("alder"),
            Rulebook.UNPUBLISHED)
        .names();
  }
}
