package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.SHAPE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.operator.Certificates;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.trust.Operator;
import org.tidewater.server.trust.PemFiles;

/** An operator's folder, with no process running. */
@SuppressWarnings("NullAway.Init")
class KeyringTest {
  private LocalNetwork network;
  private NetworkFolder folder;
  private ProcessPlan process;
  private Keyring keyring;

  @BeforeEach
  void create(@TempDir Path scratch) throws IOException {
    network =
        LocalNetwork.create(
            scratch.resolve("office"), SHAPE, Packing.unpacked(SHAPE, 3), Settings.DEFAULT);
    folder = network.folder();
    process = network.processesOf(ALDER).getFirst().plan();
    keyring = new Keyring(folder, "alder");
  }

  @AfterEach
  void close() throws IOException {
    network.close();
  }

  @Test
  void theFirstFileOutlastsNineChangesAndATenthIsFlagged()
      throws IOException, GeneralSecurityException {
    KeyStore firstFile = KeyStore.getInstance(KeyStore.getDefaultType());
    firstFile.load(null, null);
    firstFile.setCertificateEntry("first", keyring.authority());
    TrustManagerFactory client = TrustManagerFactory.getInstance("PKIX");
    client.init(firstFile);

    for (int change = 1; change <= 9; change++) {
      assertThat(keyring.oldestFileAtRisk()).isEmpty();
      keyring.changeAuthority();
      keyring.issue(process, Authority.PROCESS_LIFE);
      keyring.retireOldAuthorities(List.of(process));
      List<X509Certificate> chain = PemFiles.read(folder.node(process).resolve("node.crt"));
      ((X509TrustManager) client.getTrustManagers()[0])
          .checkServerTrusted(chain.toArray(X509Certificate[]::new), "ECDHE_ECDSA");
    }

    assertThat(certificate("new-authority")).contains("--end-oldest-file");
  }

  @Test
  void noAuthorityIsRetiredAfterAChangeThatWasCutShort() throws IOException {
    Path key = folder.authorities().resolve("alder.key");
    Path certificate = folder.authorities().resolve("alder.crt");
    String oldKey = Files.readString(key);
    String oldCertificate = Files.readString(certificate);
    keyring.changeAuthority();
    Files.writeString(key, oldKey);
    Files.writeString(certificate, oldCertificate);

    assertThat(certificate("retire-authority", "--now")).contains("cut short");
    assertThat(new Keyring(folder, "alder").edition().authorities()).hasSize(2);
  }

  @Test
  void noCertificateIsRenewedForAMachineWhoseReplacementWasCutShort() throws IOException {
    X509Certificate old = keyring.current(process);
    keyring.move(List.of(process), List.of(Certificates.serial(old)), Instant.now());

    assertThat(certificate("renew")).contains("cut short");
    assertThat(keyring.current(process)).isEqualTo(old);
  }

  @Test
  void norDoesOneCountThatAFolderWhichMissedTheReplacementHasRenewed() throws IOException {
    Keyring stale = new Keyring(folder, "alder");
    keyring.move(List.of(process), List.of(), Instant.now());
    X509Certificate successor = keyring.issue(process, Authority.PROCESS_LIFE);
    Operator known = Operator.founded("alder", keyring.authority()).updated(keyring.card());
    stale.revoke(List.of("a"));
    stale.revoke(List.of("b"));

    X509Certificate renewed = stale.issue(process, Authority.PROCESS_LIFE);

    HostId host = process.loops().getFirst().host();
    assertThat(known.updated(stale.card()).hasReplaced(host, renewed)).isTrue();
    assertThat(known.updated(stale.card()).hasReplaced(host, successor)).isFalse();
  }

  @Test
  void aRecoveryFromAFolderThatMissedAReplacementShutsThatSuccessorOut() throws IOException {
    Keyring stale = new Keyring(folder, "alder");
    keyring.move(List.of(process), List.of(), Instant.now().minusSeconds(60));
    X509Certificate missed = keyring.issue(process, Authority.PROCESS_LIFE);
    Operator known = Operator.founded("alder", keyring.authority()).updated(keyring.card());

    stale.move(List.of(process), List.of(), Instant.now());
    X509Certificate recovered = stale.issue(process, Authority.PROCESS_LIFE);

    HostId host = process.loops().getFirst().host();
    assertThat(known.updated(stale.card()).hasReplaced(host, missed)).isTrue();
    assertThat(known.updated(stale.card()).hasReplaced(host, recovered)).isFalse();
  }

  /** What a command that must fail says. */
  private String certificate(String... words) {
    List<String> line = new ArrayList<>(List.of(words));
    line.addFirst("certificate");
    line.addAll(List.of("--ledger", "alder", "--dir", folder.path().toString()));
    CommandRun run = CommandRun.of(line);
    assertThat(run.exitCode()).isNotZero();
    return run.err();
  }
}
