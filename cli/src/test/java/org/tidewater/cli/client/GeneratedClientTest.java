package org.tidewater.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Programs;
import org.tidewater.server.http.HttpApi;

/** A TypeScript client, made by openapi-generator with its validation on, and run by Node.js. */
@Timeout(600)
class GeneratedClientTest {
  private static final Path GENERATOR = Path.of("target/dependency/openapi-generator-cli.jar");

  @TempDir Path folder;
  private final Map<String, String> environment = new HashMap<>();

  @Test
  void settlesATrade() throws Exception {
    String npm = Programs.require("npm").toString();
    copy(HttpApi.class, "openapi.json");
    copy(getClass(), "trade.ts");
    run(
        List.of(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-jar",
            GENERATOR.toAbsolutePath().toString()),
        "generate -g typescript-fetch -i openapi.json -o generated -p modelPropertyNaming=original");
    run(
        List.of(npm),
        "exec --yes --prefer-offline --package typescript@5.9.3 --"
            + " tsc --strict --target es2022 --module commonjs trade.ts");

    try (LiveNetwork live = LiveNetwork.start(folder.resolve("network"))) {
      ClientProfile seller = live.network().profile(ALDER);
      ClientProfile buyer = live.network().profile(BIRCH);
      Files.writeString(
          folder.resolve("trusted.pem"),
          Files.readString(seller.caFile()) + Files.readString(buyer.caFile()));
      environment.putAll(
          Map.of(
              "NODE_EXTRA_CA_CERTS",
              "trusted.pem",
              "SELLER_URL",
              "https://" + seller.addresses().getFirst(),
              "SELLER_TOKEN",
              seller.token(),
              "BUYER_URL",
              "https://" + buyer.addresses().getFirst(),
              "BUYER_TOKEN",
              buyer.token(),
              "ISIN",
              LiveNetwork.SHARES.code(),
              "ACCOUNT",
              LiveNetwork.ACCOUNT));

      assertThat(run(List.of(Programs.require("node").toString()), "trade.js").lines())
          .containsExactly(
              "refused ticket_mismatch",
              "alder settled 70.50",
              "birch settled 70.50",
              "finished generated");
    }
  }

  private void copy(Class<?> beside, String name) throws IOException {
    try (InputStream in = beside.getResourceAsStream(name)) {
      Files.copy(in, folder.resolve(name));
    }
  }

  private String run(List<String> program, String arguments)
      throws IOException, InterruptedException {
    Path output = folder.resolve("output.txt");
    ProcessBuilder builder =
        new ProcessBuilder().directory(folder.toFile()).redirectErrorStream(true);
    builder.command().addAll(program);
    builder.command().addAll(List.of(arguments.split(" ")));
    builder.environment().putAll(environment);
    Process process = builder.redirectOutput(output.toFile()).start();
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).as(arguments + " ends").isTrue();
    } finally {
      process.destroyForcibly();
    }
    String printed = Files.readString(output, UTF_8);
    assertThat(process.exitValue()).as(printed).isZero();
    return printed;
  }
}
