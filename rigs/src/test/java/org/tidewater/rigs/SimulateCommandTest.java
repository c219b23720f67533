package org.tidewater.rigs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.cli.Tidewater;

class SimulateCommandTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void printsWhatHappenedAndItsResultLast() {
    assertThat(simulate("--seeds 1-2")).isZero();
    assertThat(out.toString()).contains("settlements", "refunds", "power cut");
    assertThat(out.toString().lines().toList().getLast()).startsWith("PASSED: seeds 1-2");
  }

  @ParameterizedTest
  @CsvSource({
    "--seeds many, --seeds is a range",
    "--seeds 9-3, must not end before it starts",
    "--seeds 1 --threads 0, --threads is from 1",
    "--seeds 1 --aim luck, is none of the stages",
    "--seeds 1-2 --trace, --trace needs one seed"
  })
  void namesTheOptionThatIsWrong(String options, String message) {
    assertThat(simulate(options)).isEqualTo(2);
    assertThat(err.toString()).contains(message);
  }

  private int simulate(String options) {
    return Tidewater.commandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(("simulate " + options).split(" "));
  }
}
