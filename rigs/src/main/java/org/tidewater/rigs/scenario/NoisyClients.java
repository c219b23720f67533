package org.tidewater.rigs.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.Tokens;

/** Clients with credentials of their own, who make a {@link Noise} at one replica. */
final class NoisyClients {
  /** A desk's allowance of streams. */
  private static final int CONNECTIONS_A_CREDENTIAL = 16;

  private static final int CREDENTIALS = 9;
  private static final int OK = 200;
  private static final int PUT_OFF = 429;

  /** An answer, and the time until its head came. A connection that broke has the status 0. */
  record Reply(int status, long millis) {}

  /** What one noise was told. */
  record Heard(List<Reply> replies) {
    LongSummaryStatistics served() {
      return millis(OK);
    }

    LongSummaryStatistics putOff() {
      return millis(PUT_OFF);
    }

    long others() {
      return replies.size() - served().getCount() - putOff().getCount();
    }

    private LongSummaryStatistics millis(int status) {
      return replies.stream()
          .filter(reply -> reply.status == status)
          .mapToLong(Reply::millis)
          .summaryStatistics();
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%,d reads served, %,d put off after %.0f ms on average, %,d failed",
          served().getCount(),
          putOff().getCount(),
          putOff().getAverage(),
          others());
    }
  }

  private final ClientProfile operator;
  private final SSLContext tls;
  private final List<String> tokens = new ArrayList<>();
  private final WhoAmI trader;
  private final List<String> references;

  /** They read the history that the operator's own client has made so far. */
  NoisyClients(ClientProfile operator) throws IOException {
    this.operator = operator;
    SslContextBuilder trust =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(operator.caFile().toFile());
    tls = ((JdkSslContext) trust.build()).context();
    try (Connector connector = new Connector(1);
        LedgerClient client = connector.client(operator)) {
      for (int n = 0; n < CREDENTIALS; n++) {
        String token = Tokens.draw();
        client.credentials().issue("reader-" + n, null, CredentialRole.READER, null, token).join();
        tokens.add(token);
      }
      trader = client.credentials().whoAmI().join();
      references =
          client.events(0, 10_000).join().events().stream().map(Outcome::reference).toList();
    }
  }

  long events() {
    return trader.lastEvent();
  }

  Heard make(List<Noise> noises, int replica, Instant until) throws InterruptedException {
    Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    List<Thread> threads = new ArrayList<>();
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.HTTP_1_1).build()) {
      for (Noise noise : noises) {
        for (int n = 0; n < noise.connections(); n++) {
          String token = tokens.get(n / CONNECTIONS_A_CREDENTIAL);
          String path = noise.paths().get(n % noise.paths().size());
          threads.add(
              Thread.startVirtualThread(() -> {
                while (Instant.now().isBefore(until)) {
                  ask(http, request(replica, path, token), path, until, replies);
                }
              }));
        }
      }
      Thread.sleep(Duration.between(Instant.now(), until));
      http.shutdownNow();
      threads.forEach(Thread::interrupt);
      for (Thread thread : threads) {
        thread.join();
      }
    }
    return new Heard(List.copyOf(replies));
  }

  private HttpRequest request(int replica, String path, String token) {
    String reference = references.get(ThreadLocalRandom.current().nextInt(references.size()));
    String filled =
        path.replace("{client}", trader.client())
            .replace("{reference}", URLEncoder.encode(reference, UTF_8));
    String address = operator.addresses().get(replica);
    return HttpRequest.newBuilder(
            URI.create("https://" + address + Wire.LEDGERS_PATH + operator.ledger() + "/" + filled))
        .header("Authorization", "Bearer " + (path.equals(Noise.EXPORT) ? operator.token() : token))
        .build();
  }

  private void ask(
      HttpClient http, HttpRequest request, String path, Instant until, Queue<Reply> replies) {
    Instant start = Instant.now();
    try {
      HttpResponse<InputStream> head =
          http.send(request, HttpResponse.BodyHandlers.ofInputStream());
      replies.add(new Reply(head.statusCode(), Duration.between(start, Instant.now()).toMillis()));
      try (InputStream body = head.body()) {
        if (path.equals(Noise.STREAM) && head.statusCode() == OK) {
          String end = "id: " + events();
          var _ =
              new BufferedReader(new InputStreamReader(body, UTF_8)).lines().anyMatch(end::equals);
        } else {
          body.transferTo(OutputStream.nullOutputStream());
        }
      }
    } catch (IOException | UncheckedIOException | InterruptedException _) {
      if (Instant.now().isBefore(until)) {
        replies.add(new Reply(0, 0));
      }
    }
  }
}
