package org.tidewater.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.replica.port.HostId;

class ConfigFilesTest {
  @Test
  void textThatIsNotJsonIsNotQuoted(@TempDir Path home) throws IOException {
    Path file = Files.writeString(home.resolve("credentials.json"), "{\"tokenSha256\": feedbeef}");

    assertThatThrownBy(() -> CredentialList.read(file))
        .hasMessageContaining("line 1")
        .satisfies(error -> assertThat(Throwables.getStackTrace(error)).doesNotContain("feedbeef"));
  }

  @TempDir Path folder;

  @Test
  void whatIsLeftOutHasItsDefault() throws IOException {
    NodeConfig config = read(Examples.CUSTODIAN);

    assertThat(config.ladder().hopMillis()).isEqualTo(300);
    assertThat(config.ladder().skewMillis()).isEqualTo(Ladder.DEFAULT.skewMillis());
    assertThat(config.limits()).isEqualTo(Limits.DEFAULT);
  }

  @Test
  void readsWhatItWritesAndIgnoresAByteOrderMark() throws IOException {
    NodeConfig config = read(Examples.CUSTODIAN);

    assertThat(read("\uFEFF" + ConfigFiles.toJson(config))).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "version": 1               | "version": 2             | version: this release reads version 1
          "version": 1,              | "version": 1             | not JSON, at line 3
          "dataDirectory": "data",   | ``                       | dataDirectory: this setting is required
          "dataDirectory": "data"    | "dataDirectory": null    | dataDirectory: this setting is required
          "hopMillis": 300           | "hopMilis": 300          | ladder.hopMilis: no such setting
          "hopMillis": 300           | "hopMillis": -1          | ladder: hopMillis and failoverMillis must be 1 or more
          "hopMillis": 300           | "hopMillis": 0.5         | ladder.hopMillis: must be a whole number
          "hopMillis": 300           | "hopMillis": "fast"      | ladder.hopMillis: must be a whole number
          "version": 1,              | "version": 1, "limits": {"accounts": 0}, | limits: accounts must be 1 or more
          "children": ["alder"]      | "children": "alder"      | children: must be a list
          "127.0.0.1:7401"           | "127.0.0.1"              | loops[0].apiListen: an address is HOST:PORT
          "host": "harbor-0"         | "host": "../harbor-0"    | loops[0]: host is 1 to 100
          "custodian"                | "broker"                 | loops[0].ledgers[0].role: must be one of [DEPOSITORY
          "operator": "harbor"       | "operator": "alder"      | must be on hosts of this operator
          "children": ["alder"]      | "children": []           | needs hosts for exactly its neighbours
          "harbor-1", "harbor-2"]    | "harbor-1", "alder-2"]   | must all belong to one operator
          "a2.example:1"             | "a2.example:1", "far-0": "f.example:1" | far-0 holds neither a replica nor a neighbour
          "a2.example:1"             | "a2.example:1", "meridian-0": "f.example:1" | listed under two operators
          """)
  void anErrorNamesTheSetting(String good, String bad, String message) {
    assertThat(Examples.CUSTODIAN).contains(good);

    assertThatThrownBy(() -> read(Examples.CUSTODIAN.replace(good, bad)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("node.json", message);
  }

  @Test
  void twoReplicasOfOneLedgerCannotShareAProcess() {
    String text = Examples.CUSTODIAN;
    String loop = text.substring(text.indexOf("\"loops\": [") + 10, text.lastIndexOf("],"));
    String second = loop.replace("\"host\": \"harbor-0\"", "\"host\": \"harbor-1\"");

    assertThatThrownBy(() -> read(text.replace(loop, loop + "," + second)))
        .hasMessageContaining("harbor: two of its replicas would share this process");
  }

  @Test
  void limitsAreFixedForADiskAndBetweenReplicasButAreNoNeighboursBusiness() throws IOException {
    FixedSettings first = fixed(Examples.CUSTODIAN);
    FixedSettings changed =
        fixed(
            Examples.CUSTODIAN.replace("\"ladder\"", "\"limits\": {\"accounts\": 9}, \"ladder\""));
    Path recorded = Files.writeString(folder.resolve("harbor-0.json"), ConfigFiles.toJson(first));
    HostId replica = new HostId("harbor-1");
    HostId neighbour = new HostId("alder-1");

    first.checkAgainst(recorded);
    assertThatThrownBy(() -> changed.checkAgainst(recorded)).hasMessageContaining("limits: ");
    assertThat(changed.digestFor(replica)).isNotEqualTo(first.digestFor(replica));
    assertThat(changed.digestFor(neighbour)).isEqualTo(first.digestFor(neighbour));
  }

  @Test
  void soAreTheRules() throws IOException {
    FixedSettings today = fixed(Examples.CUSTODIAN);
    FixedSettings earlier =
        new FixedSettings(1, "0123456789abcdef", today.ladder(), today.limits(), today.ledgers());
    Path recorded = Files.writeString(folder.resolve("harbor-0.json"), ConfigFiles.toJson(earlier));
    HostId replica = new HostId("harbor-1");
    HostId neighbour = new HostId("alder-1");

    assertThatThrownBy(() -> today.checkAgainst(recorded)).hasMessageContaining("rules: ");
    assertThat(today.digestFor(replica)).isNotEqualTo(earlier.digestFor(replica));
    assertThat(today.digestFor(neighbour)).isEqualTo(earlier.digestFor(neighbour));
  }

  private FixedSettings fixed(String text) throws IOException {
    NodeConfig config = read(text);
    return FixedSettings.of(config, config.loops().getFirst());
  }

  private NodeConfig read(String text) throws IOException {
    return ConfigFiles.readNode(Files.writeString(folder.resolve("node.json"), text));
  }
}
