package org.tidewater.api.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  @TempDir Path folder;

  @Test
  void isPrivateAndMovesWithItsFolder() throws IOException {
    List<String> addresses = List.of("127.0.0.1:1", "[::1]:2", "ledger.example:3");
    new ClientProfile("alder", addresses, folder.resolve("a/ca.pem"), "secret")
        .write(folder.resolve("a/alder.json"));
    Files.move(folder.resolve("a"), folder.resolve("b"));

    ClientProfile profile = ClientProfile.read(folder.resolve("b/alder.json"));

    assertThat(profile)
        .isEqualTo(new ClientProfile("alder", addresses, folder.resolve("b/ca.pem"), "secret"));
    assertThat(profile.toString()).doesNotContain("secret");
    assertThat(Files.getPosixFilePermissions(folder.resolve("b/alder.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void hasAnEpochOnlyAfterALoss() throws IOException {
    Path file = folder.resolve("alder.json");
    ClientProfile first =
        new ClientProfile("alder", List.of("h:1"), folder.resolve("ca"), "secret");

    first.write(file);
    assertThat(file).content().doesNotContain("epoch");
    first.inEpoch(7).at(List.of("h:2")).write(file);
    assertThat(ClientProfile.read(file).epoch()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"version":2}                                                               | version 1 only
          {"version":1,"ledger":"a","addresses":["h:1"],"token":"secret"}             | ca_file is missing
          {"version":1,"ledger":"a","addresses":["h"],"ca_file":"c","token":"secret"} | host:port
          {"version":1,"tokn":"secret"}                                               | tokn
          {"version":1,"token":secret}                                                | unexpected JSON
          null                                                                        | missing
          """)
  void namesTheFaultButNeverTheToken(String text, String reason) throws IOException {
    Path file = Files.writeString(folder.resolve("p.json"), text);
    assertThatThrownBy(() -> ClientProfile.read(file))
        .hasMessageContaining(reason)
        .hasMessageNotContaining("secret");
  }
}
