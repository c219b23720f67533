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
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.files.iso.Writer;

/** ISO statements of more than one page, whose later pages need their trades looked up. */
@Timeout(600)
class LongStatementTest {
  private static final int BLOCKS = 11;
  private static final int FUNDS = 1_000;

  @TempDir static Path folder;
  @AutoClose private static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
  }

  @Test
  void theyArriveWholeInPagesOfBoundedWeight() throws Exception {
    List<String> funds = IntStream.range(0, FUNDS).mapToObj(n -> "funds/f" + n).toList();
    live.client(ALDER).open(funds).join();
    for (int n = 0; n < BLOCKS; n++) {
      buy("block-" + n, funds.stream().collect(Collectors.toMap(one -> one, _ -> 1L)));
    }

    String securities = live.succeed("statement funds --ledger alder --format semt017");
    assertThat(Writer.messagesOf(securities)).hasSize(3);
    assertThat(textsOf(securities, "PstngAmt><Amt Ccy=\"USD\"")).hasSize(BLOCKS * FUNDS);

    assertThat(textsOf(securities, "Dpstry><Id><NmAndAdr><Nm")).hasSize(BLOCKS * FUNDS);

    String cash = live.succeed("statement --ledger alder --format camt054 " + ACCOUNT);
    assertThat(textsOf(cash, "MsgId")).hasSize(2).doesNotHaveDuplicates();
    assertThat(textsOf(cash, "LastPgInd")).containsExactly("false", "true");
    assertThat(textsOf(cash, "ISIN")).hasSize(BLOCKS * FUNDS);
  }

  private static void buy(String reference, Map<String, Long> shares) throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(600);
    var sale =
        InstructionRequest.deliver(reference, deadline)
            .leg(SHARES, FUNDS, ACCOUNT)
            .against(CASH, FUNDS);
    var purchase =
        InstructionRequest.receive(reference, deadline)
            .block(SHARES, shares)
            .leg(CASH, FUNDS, ACCOUNT)
            .ticket(live.client(BIRCH).instruct(sale.build()).join().ticket());
    live.client(ALDER).instruct(purchase.build()).join();
    LiveNetwork.await(
        "it settles",
        () -> live.client(ALDER).lookUp(reference).join().status() == InstructionStatus.SETTLED);
  }

  private static List<String> textsOf(String xml, String element) {
    return Pattern.compile("<" + element + ">([^<]*)")
        .matcher(xml)
        .results()
        .map(one -> one.group(1))
        .toList();
  }
}
