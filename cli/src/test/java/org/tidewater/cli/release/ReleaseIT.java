package org.tidewater.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;

/** Follows the install runbook outside the checkout, with the jar that this build has made. */
class ReleaseIT {
  @Test
  void theArchiveRunsTheDemoOnItsOwn(@TempDir Path temporary) throws IOException {
    Path folder = Files.createDirectory(temporary.resolve("a folder"));
    Manual runbook = Manual.read("docs/runbooks/install.md");
    try (Terminal terminal = new Terminal(folder)) {
      Files.writeString(
          folder.resolve("tidewater"),
          "#!/bin/sh\nexec \"$JAVA_HOME/bin/java\" -jar %s \"$@\"\n"
              .formatted(Terminal.quoted(Manual.CHECKOUT.resolve("cli/target/tidewater.jar"))));

      terminal.follow(runbook);

      Path release = Path.of(terminal.type("pwd").strip());
      assertThat(release.resolve("docs/runbooks/install.md")).isRegularFile();
      assertThat(release.resolve("systemd/tidewater@.service"))
          .content()
          .contains("/bin/tidewater node --config");
      assertThat(terminal.type("ln -s \"$PWD/bin/tidewater\" ../linked && ../linked --version"))
          .isEqualTo(release.getFileName().toString().replaceFirst("-", " ") + "\n");
      assertThat(terminal.type("./tidewater --version >/dev/full || echo \"exit $?\""))
          .contains("could not write", "exit 1");
      assertThat(terminal.type("./tidewater package again || echo \"exit $?\""))
          .contains("in a checkout", "exit 1");
    }
  }
}
