package org.tidewater.cli.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;

class DeskPagesTest {
  @Test
  void theDeskAndCredentialPagesWorkAsWritten(@TempDir Path folder) throws IOException {
    try (Terminal terminal = new Terminal(folder)) {
      terminal.follow(Manual.read("docs/integrate/desk.md"));
      terminal.follow(Manual.read("docs/integrate/matching.md"));
      terminal.follow(Manual.read("docs/integrate/files.md"));
      assertThat(terminal.follow(Manual.read("docs/integrate/iso20022.md"))).contains("<Cmpltd");
      assertThat(terminal.follow(Manual.read("docs/integrate/credentials.md")))
          .contains("trader of growth at alder");
      terminal.follow(Manual.read("docs/integrate/dividends.md"));
      terminal.follow(Manual.read("docs/integrate/parts.md"));
    } finally {
      Tidewater.commandLine().execute("down", "--dir", folder.resolve(".tidewater").toString());
    }
  }
}
