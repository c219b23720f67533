package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Asset;

/** Every way to write carries the profile's epoch to the ledger, and a claim starts nothing. */
@Timeout(60)
class EpochApiTest {
  private static final Asset SHARES = Asset.of(ApiRig.ISIN);
  private final Instant deadline = Instant.now().plusSeconds(3_600);
  private final byte[] file =
      "reference,side,isin,quantity,amount,currency,deadline,securities_account\nnew,receive,%s,5,,,%s,a\n"
          .formatted(ApiRig.ISIN, deadline)
          .getBytes(UTF_8);

  private ApiRig rig;
  private LedgerClient current;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
    current = rig.connector.client(rig.profile());
    current.open(List.of("a", "b")).join();
    current.issue(SupplyRequest.of("funds", "a", SHARES, 100)).join();
    current.instruct(receipt("known")).join();
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void noWriteOfAnotherEpochActs() {
    LedgerClient other = rig.connector.client(rig.profile().inEpoch(7));
    MoveRequest move = MoveRequest.of("new", "a", "b", SHARES, 1);
    SupplyRequest supply = SupplyRequest.of("new", "a", SHARES, 1);

    assertThat(
            List.<CompletableFuture<?>>of(
                other.instruct(receipt("new")),
                other.instruct(receipt("known")),
                first(other.instruct(List.of(receipt("new")))),
                other.move(move),
                first(other.move(List.of(move))),
                other.issue(supply),
                other.redeem(supply),
                other.cancel("known"),
                other.desk().hold("known"),
                other.open("c"),
                other.claim(receipt("new")),
                other.operator().drain(),
                other.credentials().issue("d", null, CredentialRole.READER, null, Tokens.draw())))
        .extracting(ApiRig::code)
        .containsOnly(ErrorCode.BOOKS_LOST);
    for (String dryRun : List.of("true", "false")) {
      FileClient.Answer answer = other.files().upload(file, Map.of("dry_run", dryRun)).join();
      assertThat(answer.text()).contains("books_lost", "\"retry\":false");
    }

    assertThat(other.lookUp("known").join().status()).isEqualTo(InstructionStatus.PENDING);
    assertThat(current.move(move).join().created()).isTrue();
  }

  @Test
  void aClaimStartsNothing() {
    assertThat(ApiRig.code(current.claim(receipt("new")))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(ApiRig.code(first(current.claim(List.of(receipt("new"))))))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(current.files().claim(file, Map.of()).join().notFound()).isEqualTo(1);
    assertThat(ApiRig.code(current.claimAsCertain(receipt("new")))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(current.files().claim(file, Map.of("certain", "true")).join().notFound())
        .isEqualTo(1);
    assertThat(current.claim(receipt("known")).join().created()).isFalse();

    assertThat(current.credentials().whoAmI().join().loss()).isNull();
    assertThat(current.files().upload(file, Map.of()).join().text()).contains("\"created\":true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "soon", "0\r\nTidewater-Epoch: 7"})
  void aHeaderThatIsNotOneNumberIsRefused(String value) throws Exception {
    try (SSLSocket socket =
        rig.open(
            "POST /v1/ledgers/csd/instructions/known/cancel HTTP/1.1\r\nHost: h\r\nConnection: close\r\n"
                + "Authorization: Bearer %s\r\nTidewater-Epoch: %s\r\nContent-Length: 0\r\n\r\n"
                    .formatted(ApiRig.OPERATOR, value))) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("invalid_value", "Tidewater-Epoch");
    }
  }

  private InstructionRequest receipt(String reference) {
    return InstructionRequest.receive(reference, deadline).leg(SHARES, 5, "a").build();
  }

  private static CompletableFuture<Receipt> first(
      CompletableFuture<List<ItemResult<Receipt>>> batch) {
    return batch.thenApply(results -> results.getFirst().orThrow());
  }
}
