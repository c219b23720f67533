package org.tidewater.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.cli.live.CommandRun;

/** The stored export, with its custodian's statement changed. */
class VerifyCommandTest {
  private static final Path SAMPLES = Path.of("src/test/samples");

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "heading":\\{.*\\}   | "heading":null     | "heading" is not where
          "opening":\\[\\]     | "opening":null     | "opening" is not where
          "opening":\\[\\]     | "opening":[null]   | a balance is null
          "movements":\\[      | "movements":{      | "movements" is not where
          "movements":\\[      | "movements":[null, | a movement is not an object
          "closing":\\[.*\\]   | "closing":null     | "closing" is not where
          "hash":"[0-9a-f]+"   | "hash":"VERIFIED"  | a hash is 64 hexadecimal digits
          """)
  void aMalformedStatementIsRefusedWithItsCause(String part, String changed, String cause)
      throws IOException {
    CommandRun run = verifyWith(part, changed);
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains("is not a whole statement", cause);
  }

  @Test
  void aStatementOfOneAssetLeavesItsParentInTheVerdict() throws IOException {
    assertThat(verifyWith("\"@alder\",", "\"@alder\",\"asset\":\"XS0000000017\",").out())
        .endsWith("VERIFIED, but not wholly reconciled with harbor\n");
  }

  @Test
  void soDoesOneThatStopsShortOfTheExport() throws IOException {
    String earlier =
        Files.readString(SAMPLES.resolve("harbor/alder.json"))
            .replaceFirst(",\"link_position\":[0-9]+", "")
            .replaceFirst(
                "(?s)\\},\n\\{\"time.*",
                "}],\"closing\":[{\"asset\":\"XS0000000017\",\"balance\":\"1000000000\"}]}");
    assertThat(verify(earlier).out())
        .contains("lie outside its period")
        .endsWith("VERIFIED, but not wholly reconciled with harbor\n");
  }

  @Test
  void anExportWithNoSealSaysSoAndHasItsLastPagesNumberChecked() throws IOException {
    Path sample = SAMPLES.resolve("alder.twa");
    assertThat(CommandRun.of(List.of("audit", "verify", sample.toString())).out())
        .contains("has no seal", "VERIFIED");

    ByteBuffer export = ByteBuffer.wrap(Files.readAllBytes(sample));
    int lastPage = 0;
    for (int at = 0; at < export.limit(); at = lastPage + export.getInt(at)) {
      lastPage = at + Integer.BYTES;
    }
    export.array()[lastPage + 1] ^= 1;
    Path changed = Files.write(folder.resolve("changed.twa"), export.array());
    assertThat(CommandRun.of(List.of("audit", "verify", changed.toString())).out())
        .contains("damaged or out of place")
        .endsWith("FAILED\n");
  }

  private CommandRun verifyWith(String part, String changed) throws IOException {
    return verify(
        Files.readString(SAMPLES.resolve("harbor/alder.json")).replaceFirst(part, changed));
  }

  private CommandRun verify(String statement) throws IOException {
    return CommandRun.of(
        List.of(
            "audit",
            "verify",
            SAMPLES.resolve("alder.twa").toString(),
            "--parent=" + Files.writeString(folder.resolve("statement.json"), statement),
            "--parent=" + SAMPLES.resolve("caldera/alder.json")));
  }
}
