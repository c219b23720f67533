package org.tidewater.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.config.StoreSettings;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** A store that fails in the middle of a call, over TLS. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ObjectStoreTest {
  private static final String TRUST = "javax.net.ssl.trustStore";
  private static final String PASSWORD = "password";

  private final AtomicInteger calls = new AtomicInteger();
  private HttpsServer server;

  @BeforeEach
  void listen(@TempDir Path folder) throws IOException, GeneralSecurityException {
    Authority authority = new Authority("store");
    Identity own = authority.issue(List.of("localhost"));
    KeyStore keys = KeyStore.getInstance("PKCS12");
    keys.load(null, null);
    keys.setCertificateEntry("authority", authority.identity().certificate());
    keys.setKeyEntry(
        "own", own.key(), PASSWORD.toCharArray(), new Certificate[] {own.certificate()});
    try (OutputStream out = Files.newOutputStream(folder.resolve("trusted"))) {
      keys.store(out, PASSWORD.toCharArray());
    }
    System.setProperty(TRUST, folder.resolve("trusted").toString());
    System.setProperty(TRUST + "Password", PASSWORD);

    KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
    managers.init(keys, PASSWORD.toCharArray());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
    System.clearProperty(TRUST);
    System.clearProperty(TRUST + "Password");
  }

  @Test
  void aPutThatTheStoreStopsReadingEndsAtItsLimit() {
    Bucket bucket = bucket(Duration.ofSeconds(8), _ -> calls.incrementAndGet());

    assertThatIOException().isThrownBy(() -> bucket.put("object", new byte[32 << 20]));
    assertThat(calls).hasPositiveValue();
  }

  @Test
  void aReplyThatIsCutShortIsAskedForAgain() throws IOException {
    Bucket bucket =
        bucket(
            Duration.ofSeconds(50),
            call -> {
              try (call) {
                call.sendResponseHeaders(206, 100);
                call.getResponseBody().write(new byte[calls.incrementAndGet() == 1 ? 50 : 100]);
                call.getResponseBody().flush();
              }
            });

    assertThat(bucket.get("object", 0, 100)).hasSize(100);
  }

  @Test
  void aCallerThatGivesUpIsToldApartFromAFailure() {
    Bucket bucket = bucket(Duration.ofSeconds(8), _ -> {});
    Thread.currentThread().interrupt();

    assertThatIOException()
        .isThrownBy(() -> bucket.get("object", 0, 100))
        .isInstanceOf(InterruptedIOException.class);
  }

  private Bucket bucket(Duration longestCall, HttpHandler store) {
    server.createContext("/", store);
    String endpoint = "https://localhost:" + server.getAddress().getPort();
    var settings = new StoreSettings(1, endpoint, "here", "postings", "access", "secret", 1);
    return new ObjectStore(settings, longestCall)
        .of(new LedgerName("alder"), LedgerKey.draw(new Random(1)))
        .bucket();
  }
}
