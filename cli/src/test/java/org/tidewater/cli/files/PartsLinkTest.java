package org.tidewater.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.LedgerName;

/** A trade in parts on a running network, as each of its clients sees it. */
@Timeout(300)
class PartsLinkTest {
  @TempDir static Path folder;
  @AutoClose private static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    for (String ledger : List.of("alder", "birch")) {
      assertThat(live.succeed("partials --ledger " + ledger)).contains("is off");
      assertThat(live.succeed("partials --on --ledger " + ledger)).contains("is on");
      live.succeed("pause-policy --set off --ledger " + ledger);
    }
  }

  @Test
  void whatHasSettledAndWhatRemainsShowEverywhereUntilTheRestIsCancelled() throws Exception {
    stock("cut", 70);
    live.succeed(sale("cut") + " --least-part 20");
    buy("cut");
    awaitSettled("cut", "60");

    assertThat(live.succeed("lookup --ledger birch cut")).contains("60 settled, 40 remaining");
    Message advice = Message.allIn(live.succeed("advice --ledger alder cut")).getFirst();
    assertThat(advice.at("SttlmQty/Qty/Unit") + " " + advice.at("SttlmAmt/Amt"))
        .isEqualTo("40 1000.01");
    assertThat(advice.each("Rsn")).map(one -> one.at("Cd/Cd")).containsExactly("LACK", "PART");
    assertThat(confirmations("cut"))
        .containsExactly("PAIN 20 500.00 80", "PAIN 20 500.00 60", "PAIN 20 500.00 40");
    assertThat(Message.allIn(live.succeed("pending --ledger alder"))).hasSize(1);
    for (String format : List.of("semt017", "camt054")) {
      String statement = live.succeed("statement cut --ledger alder --format " + format);
      assertThat(Message.allIn(statement)).hasSize(1);
      assertThat(statement).contains("20 settled, 80 remaining", "60 settled, 40 remaining");
    }

    assertThat(live.fail("cancel --ledger alder cut")).contains("the request stands");
    live.succeed("cancel --ledger birch cut");

    for (LedgerName ledger : List.of(ALDER, BIRCH)) {
      LiveNetwork.await("it ends", () -> stateOf(ledger, "cut").status().isFinal());
      assertThat(stateOf(ledger, "cut").status()).isEqualTo(InstructionStatus.PARTLY_SETTLED);
    }
    assertThat(live.succeed("lookup --ledger alder cut")).contains("60 settled, 40 cancelled");
    assertThat(Message.allIn(live.succeed("advice --ledger alder --after 0")))
        .filteredOn(one -> one.at("AcctOwnrTxId").equals("cut"))
        .map(one -> one.kind().substring(0, "sese.025".length()))
        .containsExactly("sese.025", "sese.025", "sese.025", "sese.024");
  }

  @Test
  void theLastPartTakesWhatIsLeftOfTheSharesAndTheCash() throws Exception {
    stock("done", 50);
    live.succeed(sale("done") + " --least-part 40");
    buy("done");
    awaitSettled("done", "40");

    live.client(ALDER).move(MoveRequest.of("more", ACCOUNT, "done", SHARES, 50)).join();

    LiveNetwork.await(
        "it settles", () -> stateOf(ALDER, "done").status() == InstructionStatus.SETTLED);
    assertThat(confirmations("done"))
        .containsExactly("PAIN 40 1000.00 60", "PAIN 40 1000.00 20", "PARC 20 500.01 0");
  }

  @ParameterizedTest
  @CsvSource({
    "--least-part 6, least_part",
    "--least-part 20 --whole, least_part",
    "--least-part 0, least_part"
  })
  void aLeastPartThatCannotHoldIsRefusedByName(String options, String field) {
    assertThat(live.fail(sale("unfit") + " " + options).replace('-', '_')).contains(field);
  }

  private static void stock(String account, long shares) {
    live.client(ALDER).open(account).join();
    live.client(ALDER)
        .move(MoveRequest.of("for " + account, ACCOUNT, account, SHARES, shares))
        .join();
  }

  private static String sale(String id) {
    return "instruct --ledger alder --side sell --counterparty birch --quantity 100 --currency USD"
        + " --amount 2500.01 --isin %s --account %2$s --reference %2$s --common-id %2$s"
            .formatted(SHARES.code(), id);
  }

  private static void buy(String id) {
    live.client(BIRCH)
        .instruct(
            InstructionRequest.receive(id, Instant.now().plusSeconds(3_600))
                .leg(SHARES, 100, ACCOUNT)
                .against(CASH, 2_500_01)
                .byName("alder")
                .commonId(id)
                .leastPart(SHARES, 10)
                .build())
        .join();
  }

  private static List<String> confirmations(String id) throws Exception {
    return Message.allIn(live.succeed("advice --ledger alder --confirmation " + id)).stream()
        .map(one ->
            String.join(
                " ",
                one.at("PrtlSttlm"),
                one.at("SttldQty/Qty/Unit"),
                one.at("SttldAmt/Amt"),
                one.at("RmngToBeSttldQty/Unit")))
        .toList();
  }

  private static InstructionState stateOf(LedgerName ledger, String reference) {
    return live.client(ledger).lookUp(reference).join();
  }

  private static void awaitSettled(String id, String quantity) throws InterruptedException {
    LiveNetwork.await(
        quantity + " settle",
        () -> {
          var parts = stateOf(ALDER, id).parts();
          return parts != null && parts.settledQuantity().equals(quantity);
        });
  }
}
