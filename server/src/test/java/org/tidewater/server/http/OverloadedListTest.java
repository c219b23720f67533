package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.WithClient.SHARES;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;

/** A ledger is full for a list's first batch, and has room again just after it. */
@Timeout(120)
class OverloadedListTest {
  private static final int LONG = Wire.MAX_BATCH_ITEMS + 1;

  private ApiRig rig;
  private LedgerClient client;

  @BeforeEach
  void fillTheLedger(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, keeping(2));
    client = rig.connector.client(rig.profile(), ClientOptions.DEFAULT);
    client.open(List.of("a", "b", "c")).join();
    client.issue(SupplyRequest.of("i", "a", SHARES, LONG - 1)).join();
    client.move(MoveRequest.of("old", "a", "b", SHARES, LONG - 1)).join();
    rig.replicas
        .getFirst()
        .afterNextWrite
        .add(new Command.RaiseLimit(Limit.KEPT_INSTRUCTIONS, 10 * LONG));
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aLaterBatchOfMovesWaitsForThoseThatAreSentAgain() {
    assertOnlyTheLastIsShort(moveOneTooMany());
  }

  private List<ItemResult<Receipt>> moveOneTooMany() {
    List<MoveRequest> moves = new ArrayList<>();
    for (int i = 0; i < LONG; i++) {
      moves.add(MoveRequest.of("m" + i, "b", "c", SHARES, 1));
    }
    return client.move(moves).join();
  }

  @Test
  void andSoItDoesAfterACopyThatWentUnanswered() {
    rig.replicas.getFirst().delaying = true;
    rig.replicas.get(1).afterNextWrite.addAll(rig.replicas.getFirst().afterNextWrite);
    rig.replicas.getFirst().afterNextWrite.clear();

    assertOnlyTheLastIsShort(moveOneTooMany());
  }

  @Test
  void aLedgerThatIsFullIsNotReadyAndNamesTheRemedy() throws Exception {
    assertThat(rig.send(ApiRig.OPERATOR, "GET", "health", "").body())
        .contains("unavailable", "raises kept_instructions");

    client.open("d").join();
    client.open("e").join(); // The raise comes between the two.

    assertThat(rig.send(ApiRig.OPERATOR, "GET", "health", "").statusCode()).isEqualTo(200);
  }

  @Test
  void soDoesOneOfRedemptions() {
    List<SupplyRequest> redemptions = new ArrayList<>();
    for (int i = 0; i < LONG; i++) {
      redemptions.add(SupplyRequest.of("r" + i, "b", SHARES, 1));
    }

    assertOnlyTheLastIsShort(client.redeem(redemptions).join());
  }

  @Test
  void aRepeatBehindAMoveDoesNotStopItBeingSentAgain() {
    List<MoveRequest> moves =
        List.of(
            MoveRequest.of("pay", "b", "c", SHARES, 1),
            MoveRequest.of("old", "a", "b", SHARES, LONG - 1));

    assertThat(codes(client.move(moves).join())).containsExactly(null, null);
  }

  @Test
  void aMalformedMoveStopsNoOtherFromBeingSentAgain() {
    List<MoveRequest> moves =
        List.of(
            MoveRequest.of("pay", "b", "c", SHARES, 1), MoveRequest.of("bad", "b", "!", SHARES, 1));

    assertThat(codes(client.move(moves).join())).containsExactly(null, ErrorCode.INVALID_VALUE);
  }

  private static void assertOnlyTheLastIsShort(List<ItemResult<Receipt>> results) {
    assertThat(codes(results).getLast()).isEqualTo(ErrorCode.INSUFFICIENT_BALANCE);
    assertThat(codes(results).stream().filter(Objects::nonNull)).hasSize(1);
  }

  private static List<ErrorCode> codes(List<ItemResult<Receipt>> results) {
    return results.stream().map(each -> each.error() == null ? null : each.error().code()).toList();
  }

  private static Limits keeping(int instructions) {
    Limits usual = Limits.DEFAULT;
    return new Limits(
        usual.accounts(),
        usual.openInstructions(),
        instructions,
        usual.keepMillis(),
        usual.expectsPerChild(),
        usual.locksPerChild(),
        usual.unacknowledged(),
        usual.openAttempts(),
        usual.postingsMillis(),
        usual.pageBytes(),
        usual.memoryMib());
  }
}
