package org.tidewater.server.translate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.Matching;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.view.Notices.Notice;

class MatchViewsTest {
  @ParameterizedTest
  @CsvSource({"true, UNCONFIRMED", "false, UNMATCHED"})
  void onlyAnOutcomeSaysUnconfirmed(boolean lacksLastAnswer, Matching told) {
    Match match = new Match(null, lacksLastAnswer, false, 0, 0, null, Struck.UNKNOWN);
    Notice expiry = new Notice(1, new Reference("sale"), Status.EXPIRED, 1, match, null);

    assertThat(InstructionViews.outcome(expiry).matching()).isEqualTo(told);
    assertThat(MatchViews.matching(match, Status.PENDING)).isEqualTo(Matching.UNMATCHED);
  }
}
