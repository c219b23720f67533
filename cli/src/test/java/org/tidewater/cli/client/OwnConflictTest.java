package org.tidewater.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** What {@code instruct} says when the ledger gives some answers, and then stops answering. */
class OwnConflictTest {
  private static final WhoAmI CALLER =
      new WhoAmI(
          "alder", "desk", null, CredentialRole.TRADER, null, 0, 0, List.of(), Map.of(), null);

  /** Each is an error's code, or a receipt. */
  private final Queue<Object> answers = new ArrayDeque<>();

  @TempDir Path folder;

  /** A try with a relative deadline can conflict with the unanswered one before it. */
  @Test
  void itIsInDoubtIfTheLedgerThenStopsAnswering() throws Exception {
    answers.addAll(
        List.of(
            ErrorCode.UNKNOWN_REFERENCE, ErrorCode.UNKNOWN_OUTCOME, ErrorCode.REFERENCE_CONFLICT));

    assertThat(instruct().err()).contains("unknown_outcome", "under the reference instruct-");
  }

  @Test
  void aWaitThatIsCutShortSaysThatTheTradeMayStillSettle() throws Exception {
    answers.add(ErrorCode.UNKNOWN_REFERENCE);
    answers.add(new Receipt("sale", InstructionStatus.PENDING, true, null, null));

    assertThat(instruct("--reference=sale", "--wait").err())
        .contains("unknown_outcome", "may still settle", "under the reference sale");
  }

  private CommandRun instruct(String... options) throws Exception {
    Authority authority = new Authority("alder");
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls(authority.issue(List.of("127.0.0.1")))));
    server.createContext("/v1/ledgers/", this::answer);
    server.start();
    try {
      Path ca = Files.writeString(folder.resolve("ca.crt"), authority.identity().certificatePem());
      Path profile = folder.resolve("alder.json");
      new ClientProfile(
              "alder", List.of("127.0.0.1:" + server.getAddress().getPort()), ca, Tokens.draw())
          .write(profile);

      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "instruct",
                  "--side=sell",
                  "--account=desk",
                  "--isin=XS0000000017",
                  "--quantity=1",
                  "--amount=1",
                  "--currency=USD",
                  "--deadline=10m",
                  "--timeout=10",
                  "--profile=" + profile));
      arguments.addAll(List.of(options));
      CommandRun run = CommandRun.of(arguments);

      assertThat(answers).isEmpty();
      return run;
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      Object answer =
          exchange.getRequestURI().getPath().endsWith("/whoami")
              ? CALLER
              : Objects.requireNonNullElse(answers.poll(), ErrorCode.UNAVAILABLE);
      int status = 201;
      if (answer instanceof ErrorCode code) {
        status = code.httpStatus();
        answer = new ApiError.Reply(ApiError.of(code, null, "no"));
      }
      byte[] body = Json.MAPPER.writeValueAsString(answer).getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static SSLContext tls(Identity identity) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "own", identity.key(), new char[0], new Certificate[] {identity.certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, new char[0]);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }
}
