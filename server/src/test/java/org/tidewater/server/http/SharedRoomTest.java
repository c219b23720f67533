package org.tidewater.server.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.code;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.FullRoom;

/** One credential's long answer keeps no other from stopping a payment. */
class SharedRoomTest extends WithClient {
  private final Instant deadline = Instant.now().plusSeconds(600);

  @Test
  void aDeskThatHoldsLittleCanLookUpAndHoldInAFullRoom() {
    ClientProfile profile = rig.profile();
    LedgerClient desk =
        rig.connector.client(
            new ClientProfile(profile.ledger(), profile.addresses(), profile.caFile(), ApiRig.DESK),
            ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(5)));
    desk.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();

    FullRoom.during(() -> {
      assertThat(desk.desk().hold("in").join().held()).isTrue();
      assertThat(code(desk.balances(BalanceRequest.TOTALS))).isEqualTo(ErrorCode.OVERLOADED);
    });
  }

  @Test
  void aFilesAnswerThatIsNotTakenIsNotCountedTwice() throws IOException {
    String file =
        IntStream.range(0, 20_000)
            .mapToObj(n -> "r%d,receive,%s,1,,,%s,a\n".formatted(n, ApiRig.ISIN, deadline))
            .collect(
                joining(
                    "",
                    "reference,side,isin,quantity,amount,currency,deadline,securities_account\n",
                    ""));
    String head =
        "POST /v1/ledgers/csd/files?format=sese024 HTTP/1.1\r\nAuthorization: Bearer "
            + ApiRig.DESK
            + "\r\nContent-Length: "
            + file.length();
    long before = FullRoom.heldBytes();

    try (SSLSocket socket = rig.open(head + "\r\n\r\n" + file)) {
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      assertThat(FullRoom.heldBytes() - before).isLessThan(1 << 20);
    }
  }

  @Test
  void aReadLeavesAReplicaThatKeepsRefusingIt() {
    rig.replicas.getFirst().failures.addAll(Collections.nCopies(1_000, Failure.OVERLOADED));

    assertThat(client.balances(BalanceRequest.TOTALS)).succeedsWithin(Duration.ofSeconds(40));
  }
}
