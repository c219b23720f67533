package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.Routing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.replica.config.Tuning;

@Timeout(180)
class LimitAlarmsTest {
  @Test
  void aLimitThatIsNearRaisesAnAlarmThatNamesItsRemedyAndEndsWithIt(@TempDir Path folder)
      throws Exception {
    Limits usual = Limits.DEFAULT;
    Limits few =
        new Limits(
            100,
            usual.openInstructions(),
            usual.keptInstructions(),
            usual.keepMillis(),
            usual.expectsPerChild(),
            usual.locksPerChild(),
            usual.unacknowledged(),
            usual.openAttempts(),
            usual.postingsMillis(),
            usual.pageBytes(),
            usual.memoryMib());
    Settings settings = new Settings(Ladder.DEFAULT, few, Tuning.DEFAULT, Routing.DIRECT);
    try (LiveNetwork live =
        LiveNetwork.start(folder.resolve("network"), LiveNetwork.SHAPE, settings)) {
      assertThat(live.succeed("condition --ledger alder")).doesNotContain("near_limit");
      live.client(LiveNetwork.ALDER)
          .open(IntStream.range(0, 75).mapToObj(n -> "a" + n).toList())
          .join();

      assertThat(live.succeed("condition --ledger alder"))
          .contains("accounts_near_limit (run 'tidewater limits --raise accounts=N')");
      assertThat(live.succeed("clear-alarms --ledger alder")).doesNotContain("cleared accounts");
      live.succeed("limits --ledger alder --raise accounts=200");
      assertThat(live.succeed("condition --ledger alder")).doesNotContain("near_limit");
    }
  }
}
