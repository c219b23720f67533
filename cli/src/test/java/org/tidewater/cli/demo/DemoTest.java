package org.tidewater.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.tidewater.cli.Tidewater;

class DemoTest {
  @Test
  void tradesSettleOnRealProcessesAndNoneIsLeft() {
    assertThat(Tidewater.commandLine().execute("demo")).isZero();

    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @Test
  void aFalseClaimEndsTheDemo() {
    Narrator narrator = new Narrator(new PrintStream(OutputStream.nullOutputStream()));

    assertThatThrownBy(() -> narrator.check("nothing is left locked", 5L, 0L))
        .hasMessageContaining("nothing is left locked");
  }
}
