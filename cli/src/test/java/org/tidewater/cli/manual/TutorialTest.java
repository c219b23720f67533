package org.tidewater.cli.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;

class TutorialTest {
  @Test
  void twoInstitutionsTradeWithCurlAsWritten(@TempDir Path folder) throws IOException {
    try (Terminal terminal = new Terminal(folder)) {
      assertThat(terminal.follow(Manual.read("docs/start/tutorial.md"))).contains("\"settled\"");
    } finally {
      Tidewater.commandLine().execute("down", "--dir", folder.resolve(".tidewater").toString());
    }
  }
}
