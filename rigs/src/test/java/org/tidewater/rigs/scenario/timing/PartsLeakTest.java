package org.tidewater.rigs.scenario.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.protocol.value.Tree;

class PartsLeakTest {
  @ParameterizedTest
  @CsvSource({"1, CASH", "4, CASH", "16, SECURITIES"})
  void aParentSeesABalanceRoundedDownToAWholePart(int parts, Tree tree) {
    List<PartsRound.Desk> desks = new PartsRound(parts, PausePolicy.FULL, tree, 1).play();

    assertThat(desks)
        .hasSize(PartsRound.DESKS)
        .allMatch(desk -> desk.seen() == Math.floor(desk.balance() * parts) / parts);
  }
}
