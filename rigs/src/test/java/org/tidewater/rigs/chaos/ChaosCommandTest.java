package org.tidewater.rigs.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;

class ChaosCommandTest {
  @TempDir Path folder;

  private record Run(int exit, String printed) {}

  @Test
  @Tag("alone")
  void aShortRunKeepsEveryPromiseAndCanBeCheckedAgain() {
    String out = folder.toString();
    Run chaos = run("chaos", "--seed", "1", "--seconds", "30", "--size", "tiny", "--out", out);

    assertThat(chaos.exit()).as(chaos.printed()).isZero();
    assertThat(chaos.printed().lines().toList().getLast()).startsWith("PASS");
    assertThat(chaos.printed()).contains("wipe_disk", "roll_back_disk", "power_cut_old_disk");
    assertThat(ProcessHandle.current().descendants()).isEmpty();
    assertThat(folder).isDirectoryNotContaining(Files::isDirectory);

    Run check = run("check", out);
    assertThat(check.exit()).isZero();
    assertThat(chaos.printed()).endsWith(check.printed());
  }

  @Test
  void keepsTheEvidenceOfAnEarlierRun() throws IOException {
    Files.createDirectory(folder.resolve("machines"));
    Run chaos = run("chaos", "--out", folder.toString());
    assertThat(chaos.exit()).isOne();
    assertThat(chaos.printed()).contains("is from an earlier run");
  }

  @Test
  void refusesARunTooShortForItsFaults() {
    assertThat(run("chaos", "--seconds", "0", "--out", folder.toString()).printed())
        .contains("--seconds is from");
  }

  @Test
  void twoMinutesHoldEveryKindOfFault() {
    for (long seed = 0; seed < 100; seed++) {
      assertThat(FaultPlan.draw(seed, Duration.ofMinutes(2)))
          .extracting(FaultPlan.Step::kind)
          .contains(ProcessFault.values());
    }
  }

  private static Run run(String... arguments) {
    StringWriter printed = new StringWriter();
    PrintWriter out = new PrintWriter(printed, true);
    int exit = Tidewater.commandLine().setOut(out).setErr(out).execute(arguments);
    return new Run(exit, printed.toString());
  }
}
