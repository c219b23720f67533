package org.tidewater.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.ledger.config.Rules;

class RunningRulesTest {
  private static final String PACER = "org/tidewater/ledger/admission/Pacer.class";

  @TempDir private Path folder;

  @Test
  void oneByteOfTheLedgerOrTheProtocolChangesThemAndNothingElseDoes() throws IOException {
    Rules first = rulesWith(PACER, 1);

    assertThat(rulesWith("org/tidewater/server/node/Node.class", 1)).isEqualTo(first);
    assertThat(rulesWith(PACER, 2)).isNotEqualTo(first);
    assertThat(rulesWith(PACER, 1)).isEqualTo(first);
    assertThat(rulesWith("org/tidewater/protocol/ladder/Ladder.class", 1)).isNotEqualTo(first);
  }

  @Test
  void aJarHasTheRulesOfItsClasses() throws IOException {
    Path jar = folder.resolve("tidewater.jar");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      zip.putNextEntry(new ZipEntry(PACER));
      zip.write(1);
    }
    assertThat(RunningRules.of(List.of(jar))).isEqualTo(rulesWith(PACER, 1));
  }

  @Test
  void thisProgramFindsItsOwnClasses() {
    assertThat(RunningRules.RULES).isNotEqualTo(RunningRules.of(List.of()));
  }

  private Rules rulesWith(String name, int content) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, new byte[] {(byte) content});
    return RunningRules.of(List.of(folder));
  }
}
