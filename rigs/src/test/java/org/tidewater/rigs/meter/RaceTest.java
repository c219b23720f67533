package org.tidewater.rigs.meter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.generate.Recipe;
import org.tidewater.harness.workload.WorkloadFiles;

class RaceTest {
  private final StringWriter printed = new StringWriter();
  private final PrintWriter out = new PrintWriter(printed, true);

  @TempDir Path folder;

  @Test
  void twoCopiesOfOneBuildComeToTheSameBooks() throws IOException {
    race(Pairing.NAME, Pairing.NAME);
    assertThat(printed.toString())
        .containsPattern("institutions +\\d+\\.\\d\\d \\(1\\.00\\) +\\d+\\.\\d\\d \\(\\d")
        .contains("hubs", "cash-root", "depository", "all")
        .containsPattern("settled +[1-9]\\d{2,} +\\d+  same")
        .doesNotContain("DIFFERENT");
  }

  @Test
  void otherMessagesToTheSameEndChangeOnlyTheDigestOfWhatIsSent() throws IOException {
    race(Pairing.NAME, Pairing.TICKET);
    assertThat(printed.toString())
        .containsPattern("balances .* same")
        .containsPattern("sent .* DIFFERENT");
  }

  @Test
  void theRootsAloneSettleEveryTrade() {
    RootApply roots = new RootApply();
    Race.run(List.of(roots), out);
    assertThat(roots.digests()).containsEntry("settled", "1800000");
  }

  @Test
  void whatIsNoBuildOrNoStepIsRefused() {
    assertThat(run("race", folder.toString())).isEqualTo(1);
    assertThat(run("root-load", folder.toString(), "fast")).isEqualTo(2);
    assertThat(printed.toString()).contains("has no tidewater-rigs.jar", "a step is RATE:SECONDS");
    assertThat(folder).isEmptyDirectory();
  }

  private int run(String... arguments) {
    return Tidewater.commandLine().setOut(out).setErr(out).execute(arguments);
  }

  private void race(Pairing one, Pairing other) throws IOException {
    WorkloadFiles.write(Recipe.SMALL.generate(1, new Load(100, 4)), folder);
    try (Build first = Build.own();
        Build second = Build.own()) {
      Contestant left = first.enter(NetworkContestant.class, folder, one.name());
      Contestant right = second.enter(NetworkContestant.class, folder, other.name());
      assertThat(left.getClass()).isNotEqualTo(right.getClass());
      Race.run(List.of(left, right), out);
    }
  }
}
