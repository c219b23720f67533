package org.tidewater.cli.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.NodeConfig;

/** The samples that are not a ledger's books. */
class StoredFilesTest {
  static CommandRun verifyAudit(Path samples) {
    return CommandRun.of(
        List.of(
            "audit",
            "verify",
            samples.resolve("alder.twa").toString(),
            "--parent=" + samples.resolve("harbor/alder.json"),
            "--parent=" + samples.resolve("caldera/alder.json")));
  }

  static void checkFixedSettings(Path node) throws IOException {
    NodeConfig config = ConfigFiles.readNode(node.resolve("node.json"));
    var loop = config.loops().getFirst();
    FixedSettings.of(config, loop).checkAgainst(node.resolve("data/" + loop.host() + ".json"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", Samples.SECOND_RELEASE, Samples.THIRD_RELEASE})
  void anAuditExportVerifiesAgainstItsParentsStatements(String release) {
    assertThat(verifyAudit(Samples.file(release)).out())
        .contains("settlements with harbor", "settlements with caldera")
        .endsWith("VERIFIED\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", Samples.THIRD_RELEASE})
  void aTicketHasItsTerms(String release) throws IOException {
    Ticket ticket = Ticket.parse(Files.readString(Samples.file(release + "ticket.txt")));
    assertThat(ticket.securities()).isEqualTo(new Leg(LiveNetwork.SHARES, new Amount(100)));
    assertThat(ticket.cash()).isEqualTo(new Leg(LiveNetwork.CASH, new Amount(2500_00)));
  }

  @Test
  void settingsAreRead() throws IOException {
    assertThat(FixedSettings.read(Samples.file("alder/data/alder-1.json")).ledgers())
        .isEqualTo(
            ConfigFiles.readNode(Samples.file("alder/node.json")).loops().getFirst().ledgers());
    assertThat(Samples.config(Samples.file("alder")).replicas().getFirst().neighbours())
        .containsOnlyKeys(LiveNetwork.HARBOR, LiveNetwork.CALDERA);
    assertThat(CredentialList.read(Samples.file("alder/credentials.json")).credentials())
        .singleElement()
        .matches(credential -> credential.client().value().equals("operator"));
    assertThat(new NetworkFolder(Samples.FOLDER).readPlan().processes()).hasSize(18);
    assertThat(ClientProfile.read(Samples.file("profile.json")).addresses())
        .containsExactly("alder.example:8443");
  }

  @Test
  void noSampleHoldsAKeyOrAToken() throws IOException {
    try (Stream<Path> tree = Files.walk(Samples.FOLDER)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1))
            .as("%s", file)
            .doesNotContain("PRIVATE KEY", "twk_");
      }
    }
  }
}
