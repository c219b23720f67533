package org.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.replica.Host;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;
import org.tidewater.server.StubResolver;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.Examples;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.loop.SystemRandomness;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** A process that cannot start says which setting is at fault, and what to do. */
@Timeout(60)
class StartErrorsTest {
  private static final List<String> LOOPBACK = List.of("127.0.0.1");

  private final Authority harbor = new Authority("harbor");

  @TempDir Path folder;

  @BeforeEach
  void writeFolder() throws IOException {
    present(harbor.issue(LOOPBACK));
    Files.writeString(folder.resolve("harbor.crt"), harbor.identity().certificatePem());
    for (String name : List.of("meridian", "alder")) {
      Files.writeString(
          folder.resolve(name + ".crt"), new Authority(name).identity().certificatePem());
    }
    Files.writeString(
        folder.resolve("credentials.json"),
        ConfigFiles.toJson(new CredentialList(CredentialList.VERSION, List.of())));
    Files.writeString(folder.resolve("node.json"), Examples.CUSTODIAN);
    LedgerKeys.NONE
        .drawnFor(ConfigFiles.readNode(folder.resolve("node.json")).ledgerNames())
        .addTo(folder.resolve(LedgerKeys.FILE));
  }

  @Test
  void aLedgerKeyThatIsMissingOrPublic() throws IOException {
    Path keys = folder.resolve(LedgerKeys.FILE);
    Files.setPosixFilePermissions(keys, PosixFilePermissions.fromString("rw-r--r--"));
    assertRefused("every user can read these keys");

    Files.delete(keys);
    assertRefused("the key of harbor is missing", "copy this file from another of its replicas");
  }

  @ParameterizedTest
  @CsvSource({
    "node.key, privateKey",
    "credentials.json, credentials",
    "alder.crt, operators.alder.authority"
  })
  void aMissingFile(String file, String setting) throws IOException {
    Files.delete(folder.resolve(file));
    assertRefused(setting + ": cannot read the file", "correct the setting");
  }

  @Test
  void aHeapThatIsTooSmallForTheLimits() throws IOException {
    Path file = folder.resolve("node.json");
    Files.writeString(
        file, ConfigFiles.toJson(ConfigFiles.readNode(file).withMemoryAtLeast(100_000_000)));

    assertRefused("limits: a memory limit of 100000000 MiB", "-Xmx250000064m in jvm.options");
    assertThat(folder.resolve("data")).doesNotExist();
  }

  @Test
  void aFileForTheDataDirectory() throws IOException {
    Files.createFile(folder.resolve("data"));
    assertRefused("dataDirectory: ", "name one that is");
  }

  @Test
  void aCertificateThatWillNotDo() throws IOException {
    present(new Authority("harbor").issue(LOOPBACK));
    assertRefused("certificate: ", "not from a present authority of harbor", "certificate renew");

    present(harbor.issue(LOOPBACK, 1, Duration.ofDays(1)));
    assertRefused("certificate: ", "copy cards.json along with it");

    present(new Identity(harbor.issue(LOOPBACK).certificate(), harbor.issue(LOOPBACK).key()));
    assertRefused("node.key", "copy the two files together");
  }

  @Test
  void aMachineThatHasBeenReplaced() throws IOException {
    List<String> authorities = List.of(Certificates.encode(harbor.identity().certificate()));
    List<Edition.Move> moves = List.of(new Edition.Move("harbor-0", "127.0.0.1:9", 1));
    Card card =
        Card.blank("harbor").with(harbor.sign(new Edition(1, authorities, moves, List.of(), "")));
    Path given = Files.writeString(folder.resolve(Cards.GIVEN), Cards.toJson(List.of(card)));
    assertRefused("another machine has replaced harbor-0");

    Files.delete(given);
    assertRefused("another machine has replaced harbor-0");
  }

  @ParameterizedTest
  @CsvSource({"peerListen, 7400", "apiListen, 7401"})
  void aNameThatIsLoopbackHereWhileAPeerIsElsewhere(String setting, int port) throws IOException {
    String listen = "\"" + setting + "\": \"%s:" + port;
    String text =
        Examples.CUSTODIAN
            .replace(listen.formatted("127.0.0.1"), listen.formatted(StubResolver.OWN_NAME))
            .replaceAll("\\w+\\.example", "192.0.2.1");
    Files.writeString(folder.resolve("node.json"), text);
    // So that a process that got past the check would stop before it dialled anyone.
    Files.writeString(folder.resolve("credentials.json"), "");
    assertRefused("loops[0]." + setting, "loopback address 127.0.1.1", "0.0.0.0");
  }

  @Test
  void aPortThatIsTaken() throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String text =
          Examples.CUSTODIAN.replace("127.0.0.1:7400", "127.0.0.1:" + taken.getLocalPort());
      Files.writeString(folder.resolve("node.json"), text);
      assertRefused("loops[0].peerListen: cannot listen on", "name a free one");
    }
    assertThat(folder.resolve("data/harbor-0")).as("after a refused start").isEmptyDirectory();
    assertThat(folder.resolve("data/harbor-0.json")).doesNotExist();
  }

  @Test
  void aDiskOfAnotherNetwork() throws IOException {
    NodeConfig node = ConfigFiles.readNode(folder.resolve("node.json"));
    HostConfig config = node.hostConfig(node.loops().getFirst()).ownedBy("a test network");
    try (DataDirectory data = DataDirectory.lock(folder.resolve("data"))) {
      Ports ports =
          new Ports(
              new SystemClock(),
              (_, _) -> {},
              data.disk(config.id()),
              new SystemRandomness(),
              (_, _) -> {},
              null);
      Host.open(config, ports).close();
    }

    assertRefused("it is another network's", "move it aside");
  }

  @Test
  void anotherReplicasDisk() throws IOException {
    listenOnFreePorts();
    Node.start(folder.resolve("node.json"), _ -> {}).close();
    HostId own = ConfigFiles.readNode(folder.resolve("node.json")).loops().getFirst().host();
    Path data = folder.resolve("data");
    Files.move(data.resolve(own.value()), data.resolve("sibling-1"));

    assertRefused("holds the data of sibling-1", "its own disk");
    assertThat(data.resolve(own.value())).doesNotExist();

    Files.move(data.resolve("sibling-1"), data.resolve(own + ".damaged"));
    Node.start(folder.resolve("node.json"), _ -> {}).close();
  }

  private void listenOnFreePorts() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket peers = new ServerSocket(0, 1, loopback);
        ServerSocket clients = new ServerSocket(0, 1, loopback)) {
      Files.writeString(
          folder.resolve("node.json"),
          Examples.CUSTODIAN
              .replace("127.0.0.1:7400", "127.0.0.1:" + peers.getLocalPort())
              .replace("127.0.0.1:7401", "127.0.0.1:" + clients.getLocalPort()));
    }
  }

  @Test
  void aFailedSyncEndsTheProcessAsAHaltAndABadSettingDoesNot() throws Exception {
    listenOnFreePorts();
    Path host = Files.createDirectories(folder.resolve("data/harbor-0"));
    // This device takes every write, and fails every sync.
    Files.createSymbolicLink(host.resolve("spare-0000000000000000"), Path.of("/dev/null"));
    assertThat(exitStatus()).isEqualTo(NodeMain.HALTED);

    Files.delete(folder.resolve("node.key"));
    assertThat(exitStatus()).isEqualTo(1);
  }

  private int exitStatus() throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                NodeMain.class.getName(),
                folder.resolve("node.json").toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      return node.waitFor();
    } finally {
      node.destroyForcibly();
    }
  }

  private void present(Identity identity) throws IOException {
    Files.deleteIfExists(folder.resolve("node.key"));
    identity.write(folder.resolve("node.crt"), folder.resolve("node.key"));
  }

  private void assertRefused(String... parts) {
    assertThatThrownBy(() -> Node.start(folder.resolve("node.json"), _ -> {}).close())
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(parts);
  }
}
