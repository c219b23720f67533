package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.Wire;
import org.tidewater.server.StubResolver;

/** What proxies, resolvers and generated clients do by default. */
class SurroundingToolsTest extends WithClient {
  private static final String TOKEN = "Authorization: Bearer " + ApiRig.DESK + "\r\n\r\n";

  @Test
  void aStreamTellsAProxyNotToBufferIt() throws IOException {
    try (SSLSocket socket = rig.open("GET /v1/ledgers/csd/events/stream HTTP/1.0\r\n" + TOKEN)) {
      assertThat(head(socket)).startsWith("HTTP/1.1 200 OK").contains("x-accel-buffering: no");
    }
  }

  /** As nginx 1.22 and 1.31 pass a request on. */
  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.0\r\nConnection: close", "HTTP/1.1"})
  void aProxyThatPassesOnTheWishForHeartbeatsGetsOnlyTheAnswer(String start) throws Exception {
    rig.replicas.getFirst().slow = true;
    try (SSLSocket socket =
        rig.open(
            "GET /v1/ledgers/csd/balances " + start + "\r\nTidewater-Heartbeat: on\r\n" + TOKEN)) {
      Thread.sleep(2 * Wire.HEARTBEAT_MILLIS);
      rig.replicas.getFirst().slow = false;

      assertThat(head(socket)).startsWith("HTTP/1.1 200 OK");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void aClientThatClosesItsSideAfterItsRequestsIsAnsweredAndThenLetGo(boolean ofTls, boolean ofTcp)
      throws Exception {
    String body = "{\"account\": \"half\"}";
    String open =
        "POST /v1/ledgers/csd/accounts HTTP/1.1\r\nContent-Length: %d\r\nAuthorization: Bearer %s\r\n\r\n%s"
            .formatted(body.length(), ApiRig.OPERATOR, body);
    rig.replicas.getFirst().slow = true;
    try (Socket tcp =
            new Socket(
                InetAddress.getLoopbackAddress(),
                ClientProfile.socketAddress(rig.profile().addresses().getFirst()).getPort()) {
              @Override
              public void shutdownOutput() throws IOException {
                if (ofTcp) {
                  super.shutdownOutput();
                }
              }
            };
        SSLSocket socket = rig.secure(tcp)) {
      socket
          .getOutputStream()
          .write((open + "GET /v1/ledgers/csd/balances HTTP/1.1\r\n" + TOKEN).getBytes(UTF_8));
      (ofTls ? socket : tcp).shutdownOutput();
      rig.send(ApiRig.OPERATOR, "GET", "status", "");
      rig.replicas.getFirst().slow = false;

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("HTTP/1.1 200", "half", "HTTP/1.1 200");
    }
  }

  @Test
  void aSlowNameHoldsUpNoOtherClientOnItsThread() throws Exception {
    ClientProfile near = rig.profile();
    List<String> slow = List.of(StubResolver.SLOW_NAME + ":1");
    try (Connector connector = new Connector(1)) {
      try {
        var _ =
            connector
                .client(new ClientProfile("far", slow, near.caFile(), near.token()))
                .status(false);
        StubResolver.ASKED.get(60, TimeUnit.SECONDS);

        assertThat(connector.client(near).status(false).get(20, TimeUnit.SECONDS).ledger())
            .isEqualTo("csd");
      } finally {
        StubResolver.ANSWER.complete(null);
      }
    }
  }

  @Test
  void emptyListsOfAllocationsAreTheSameAsNone() throws Exception {
    String sale =
        """
        {"reference": "sale", "side": "deliver", "isin": "%s", "quantity": "1", "currency": "USD",
         "amount": "2.00", "deadline": "%s", "securities_account": "a"
        """
            .formatted(ApiRig.ISIN, Instant.now().plusSeconds(600));
    String plain =
        sale.replace("\"currency\": \"USD\",", "")
            .replace("\"amount\": \"2.00\",", "")
            .replace("deliver", "receive");
    String empty = ", \"securities_allocations\": [], \"cash_allocations\": []}";

    assertThat(rig.send(ApiRig.OPERATOR, "POST", "instructions", plain + empty).statusCode())
        .isEqualTo(201);
    assertThat(rig.send(ApiRig.OPERATOR, "POST", "instructions", plain + "}").statusCode())
        .isEqualTo(200);
    assertThat(rig.send(ApiRig.OPERATOR, "POST", "instructions", sale + empty).body())
        .isEqualTo(rig.send(ApiRig.OPERATOR, "POST", "instructions", sale + "}").body());
  }

  private static List<String> head(SSLSocket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .toList();
  }
}
