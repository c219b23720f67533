package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.Revocations;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.ledger.config.Limits;
import org.tidewater.server.config.Address;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** The Java client, while something with a stolen key answers at a replica's address. */
@Timeout(60)
@SuppressWarnings("NullAway.Init")
class ClientRevocationTest {
  private static final List<String> LOOPBACK = List.of("127.0.0.1");

  private final List<String> overheard = new CopyOnWriteArrayList<>();
  private ApiRig rig;
  private Identity stolen;
  private Path memory;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
    stolen = rig.authority.issue(LOOPBACK);
    memory = folder.resolve("ca.pem.cards");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aNewClientAsksTheOthersBeforeItSendsItsToken() throws Exception {
    assertARevokedReplicaHearsNoToken();
  }

  private void assertARevokedReplicaHearsNoToken() throws Exception {
    revokeStolen();
    List<String> addresses = new ArrayList<>(rig.profile().addresses());
    addresses.set(0, impostor(stolen));

    assertThat(callOnce(addresses)).contains("revoked");
    assertThat(overheard).isEmpty();
    assertThat(rig.connector.client(at(addresses)).credentials().whoAmI().join()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUSTED CERTIFICATE", "X509 CERTIFICATE", "CERTIFICATE "})
  void aRevocationCountsHoweverTheCaFileIsSpelt(String label) throws Exception {
    // As openssl x509 -trustout does, put what it is trusted for after the certificate.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(rig.authority.identity().certificate().getEncoded());
    bytes.write(HexFormat.of().parseHex("300c300a06082b06010505070301"));
    Files.writeString(
        rig.profile().caFile(),
        "subject=CN = test\r\n-----BEGIN %s-----\r\n%s\r\n-----END %1$s-----"
            .formatted(label, Base64.getMimeEncoder().encodeToString(bytes.toByteArray())));

    assertARevokedReplicaHearsNoToken();
  }

  @Test
  void aReplicasOwnCertificateIsNoCaFile() throws Exception {
    revokeStolen();
    Files.writeString(rig.profile().caFile(), stolen.certificatePem());

    assertThatThrownBy(() -> callOnce(List.of(impostor(stolen))))
        .hasMessageContaining("no authority");
    assertThat(overheard).isEmpty();
  }

  @Test
  void aConnectedClientHearsAndTheNextProgramRemembers() throws Exception {
    LedgerClient client = rig.connector.client(at(rig.profile().addresses().subList(0, 1)));
    client.credentials().whoAmI().join();

    revokeStolen();
    while (!Files.exists(memory)) {
      client.credentials().whoAmI().join();
    }

    assertThat(callOnce(List.of(impostor(stolen)))).contains("revoked");
    assertThat(overheard).isEmpty();
  }

  @Test
  void anOldFileStopsCountingForARetiredAuthorityAndStillDoesForItsSuccessor() throws Exception {
    Authority successor = new Authority("test");
    Card both = next(Card.blank("test"), rig.authority, List.of(), rig.authority, successor);
    rig.knownOperators.publish(next(both, successor, List.of(), successor));
    while (!Files.exists(memory)) {
      var _ = callOnce(rig.profile().addresses());
    }

    X509Certificate link = rig.authority.endorse(successor);
    assertThat(callOnce(List.of(impostor(stolen)))).contains("retired");
    assertThat(overheard).isEmpty();

    var _ = callOnce(List.of(impostor(successor.issue(LOOPBACK), link)));
    assertThat(overheard).anyMatch(text -> text.contains(ApiRig.OPERATOR));
  }

  @Test
  void aCardThatTheAuthorityDidNotSignShutsNobodyOutAndNorDoesADamagedFile() throws Exception {
    Authority thief = new Authority("test", stolen);
    List<String> serials = List.of(Certificates.serial(stolen.certificate()));
    Revocations.keepBeside(
        rig.profile().caFile(), next(Card.blank("test"), thief, serials, rig.authority));
    var _ = callOnce(List.of(impostor(stolen)));
    assertThat(overheard).isNotEmpty();

    Files.writeString(memory, "{");
    assertThat(callOnce(rig.profile().addresses())).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "clients-ignore-revocation", withExceptions = AssertionError.class)
  void aClientThatReachesOnlyTheThiefSendsNoToken() throws Exception {
    revokeStolen();

    var _ = callOnce(List.of(impostor(stolen)));

    assertThat(overheard).isEmpty();
  }

  private void revokeStolen() {
    List<String> serials = List.of(Certificates.serial(stolen.certificate()));
    rig.knownOperators.publish(next(Card.blank("test"), rig.authority, serials, rig.authority));
  }

  private static Card next(
      Card card, Authority signer, List<String> revoked, Authority... trusted) {
    List<String> authorities =
        Stream.of(trusted).map(each -> Certificates.encode(each.identity().certificate())).toList();
    return card.with(
        signer.sign(new Edition(card.number() + 1, authorities, List.of(), revoked, "")));
  }

  private ClientProfile at(List<String> addresses) {
    return new ClientProfile("csd", addresses, rig.profile().caFile(), ApiRig.OPERATOR);
  }

  /** Why a new program's one call to the first address failed, or nothing. */
  private String callOnce(List<String> addresses) {
    try (Connector connector = new Connector(1)) {
      return connector
          .client(at(addresses), ClientOptions.DEFAULT.withoutRetries())
          .credentials()
          .whoAmI()
          .handle((_, failure) -> failure == null ? "" : failure.toString())
          .join();
    }
  }

  /** The address of a port that presents this, notes what it is sent, and hangs up. */
  private String impostor(Identity identity, X509Certificate... links) throws IOException {
    List<X509Certificate> chain = new ArrayList<>(List.of(links));
    chain.addFirst(identity.certificate());
    SslContext tls = SslContextBuilder.forServer(identity.key(), chain).build();
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = Address.loopback(free.getLocalPort());
    }
    rig.loops
        .getFirst()
        .listen(
            address,
            channel ->
                channel.pipeline().addLast(tls.newHandler(channel.alloc()), new Overhearing()));
    return address.toString();
  }

  private final class Overhearing extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      overheard.add(bytes.toString(UTF_8));
      var _ = context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      var _ = context.close();
    }
  }
}
