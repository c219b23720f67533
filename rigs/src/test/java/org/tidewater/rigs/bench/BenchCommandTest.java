package org.tidewater.rigs.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.Tidewater;
import org.tidewater.harness.generate.Networks;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.LedgerName;

class BenchCommandTest {
  @TempDir Path folder;
  private final StringWriter printed = new StringWriter();

  @Test
  @Tag("alone")
  void settlesAnAwkwardWorkloadOnRealProcesses() throws IOException {
    write(
        "ledgers.csv",
        """
        name,kind,securities_parent,cash_parent
        csd,depository,,
        reserve,central-bank,,
        keeper,custodian,csd,
        house,institution,keeper,reserve
        fund,institution,house,house
        rival,institution,csd,reserve
        """);
    write(
        "holdings.csv",
        """
        ledger,account,asset,amount
        csd,issuance/own,US0378331005,7
        keeper,own,US0378331005,3
        fund,a/b/c/d/e,US0378331005,100
        house,warm-up,JPY,50
        rival,desk,JPY,9223372036854775757
        """);
    write(
        "trades.csv",
        """
        id,seller_at_ms,buyer_at_ms,seller_ledger,seller_account,buyer_ledger,buyer_account,\
        isin,quantity,currency,amount,deadline_ms
        huge,0,0,fund,a/b/c/d/e,rival,desk,US0378331005,60,JPY,9223372036854775000,60000
        internal,0,50,fund,a/b/c/d/e,house,warm-up,US0378331005,40,JPY,50,60000
        absent,0,,rival,desk,house,warm-up,US0378331005,1,JPY,1,13000
        hurried,0,3000,rival,desk,house,warm-up,US0378331005,1,JPY,1,6000
        """);
    Path out = folder.resolve("out");

    int exit =
        run(
            "bench",
            "--workload=" + folder,
            "--out=" + out,
            "--reads=20",
            "--every=2",
            "--kill-leader=largest-custodian");

    assertThat(exit).as(printed.toString()).isZero();
    assertThat(printed.toString())
        .contains("over 60 fresh balance reads", "the 10 s after keeper's leader was killed")
        .containsPattern("elections; heap after GC [0-9,]+ MB; disk [0-9,]+ MB");
    assertThat(out.resolve("outcomes.csv"))
        .content()
        .contains("huge,settled,settled,", "internal,settled,settled,", "absent,refunded,,")
        .containsPattern("hurried,refused,refused,[0-9]+,3000\n");
    assertThat(out.resolve("balances.csv"))
        .content()
        .contains("csd,issuance/own,US0378331005,7,0", "fund,a/b/c/d/e,JPY,9223372036854775050,0");
    assertThat(out.resolve("omnibus.csv")).content().contains("csd,keeper,US0378331005,43");
    assertThat(out.resolve("timeline.csv")).content().containsPattern("\n0,0,1,[0-9]+,");
    assertThat(out.resolve("loops.csv")).content().containsPattern(",[1-9][0-9]*,[0-9]+,[1-9]");
    assertThat(printed.toString())
        .containsPattern("Cores: .*loops .*; driver")
        .containsPattern("ran 0\\.[0-9]+, waited [0-9.]+, leads [1-9]");
    assertThat(out).isDirectoryNotContaining(Files::isDirectory);
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void settlesAfterARootsLeaderIsKilled() throws IOException {
    assertThat(benchOneLateTrade("--faults=1"))
        .containsPattern("killing .*, the leader of (meridian-csd|caldera-reserve)");
  }

  @Test
  void settlesWhileAKeeperIsStruckToo() throws IOException {
    assertThat(bench(List.of(sale("late", 5_000, 120_000)), 1, "--faults=1", "--keeper-faults"))
        .containsPattern("(killing|pausing|slowing) [a-z0-9-]+-keeper")
        .containsPattern("killing .*, the leader of (meridian-csd|caldera-reserve)");
  }

  @Test
  void settlesWhileASiteIsSilentAndKeepsWhatItPrinted() throws IOException {
    List<Trade> trades = List.of(sale("cut", 7_500, 120_000), sale("back", 15_000, 120_000));

    assertThat(bench(trades, 2, "--cut-site", "--keep"))
        .containsPattern("paused \\[.*-keeper\\]")
        .contains("in the first 10 s after the cut", "in the first 10 s after the return");
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(file -> file.endsWith("bench.log")).findAny().orElseThrow())
          .content()
          .contains("resumed them", "PASSED");
    }
  }

  @Test
  void settlesASaleWhoseLedgerLostEveryMachine() throws IOException {
    assertThat(benchOneLateTrade("--wipe=alder"))
        .contains("killed alder, which was covered", "alder is serving, with nothing lost");
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void rebuildsALedgerWhoseKeeperWentBackToo() throws IOException {
    // The first five are lost, since the wipe comes a third of the way to the last.
    List<Trade> trades =
        LongStream.of(1_000, 2_000, 3_000, 4_000, 5_000, 18_000)
            .mapToObj(atMillis -> sale("at-" + atMillis, atMillis, 180_000))
            .toList();

    assertThat(bench(trades, trades.size(), "--wipe=alder", "--wipe-keeper"))
        .contains("alder is rebuilt", "Legs in suspense: 0. Records held: 0.")
        .contains("each got books_lost", "nothing is left to do");
  }

  @Test
  void settlesNoDatedTradeBeforeItsDate() throws IOException {
    assertThat(benchOneLateTrade("--due=8")).contains("Burst:    1 of the 1 that fell due");
    String told = Files.readAllLines(folder.resolve("outcomes.csv")).getLast();
    assertThat(Long.parseLong(told.substring(told.lastIndexOf(',') + 1))).isGreaterThan(7_999);
  }

  @Test
  void aBuyerByNameInstructsWhateverBecameOfItsSeller() throws IOException {
    assertThat(benchOneLateTrade("--by-name", sale("hurried", 0, 1_000)))
        .contains("Refused:  {deadline_too_near=2}");
  }

  private static Trade sale(String id, long buyerAtMillis, long deadlineMillis) {
    LedgerAccount seller = new LedgerAccount(new LedgerName("alder"), "desk");
    LedgerAccount buyer = new LedgerAccount(new LedgerName("birch"), "desk");
    return new Trade(
        id,
        0,
        buyerAtMillis,
        seller,
        buyer,
        Instruments.isin(1),
        1,
        Instruments.CURRENCY,
        1,
        deadlineMillis);
  }

  private String benchOneLateTrade(String fault, Trade... doomed) throws IOException {
    Trade late = sale("late", 5_000, 120_000);
    return bench(Stream.concat(Stream.of(late), Stream.of(doomed)).toList(), 1, fault);
  }

  private String bench(List<Trade> trades, int funded, String... faults) throws IOException {
    Trade first = trades.getFirst();
    WorkloadFiles.write(
        new Workload(
            Networks.tiny(),
            List.of(
                new Holding(first.seller(), first.isin(), funded),
                new Holding(first.buyer(), first.currency(), funded)),
            trades),
        folder);
    Stream<String> command =
        Stream.of("bench", "--workload=" + folder, "--out=" + folder, "--warm-up=0");

    int exit = run(Stream.concat(command, Stream.of(faults)).toArray(String[]::new));

    assertThat(exit).as(printed.toString()).isZero();
    assertThat(printed.toString())
        .contains("Settled:  " + funded + " of " + trades.size() + " trades");
    return printed.toString();
  }

  @Test
  void printsTheSeedThatRepeatsAWorkload() throws IOException {
    assertThat(run("workload", "tiny", folder.resolve("first").toString())).isZero();
    String seed = printed.toString().replaceAll("(?s).*--seed ([0-9]+).*", "$1");
    assertThat(run("workload", "tiny", folder.resolve("again").toString(), "--seed", seed))
        .isZero();
    assertThat(folder.resolve("again/trades.csv"))
        .hasSameTextualContentAs(folder.resolve("first/trades.csv"));
  }

  @Test
  void aMissingWorkloadFailsAndLeavesNoOldResults() throws IOException {
    write("outcomes.csv", "from an earlier run");
    assertThat(run("bench", "--workload", folder.toString(), "--out", folder.toString())).isOne();
    assertThat(printed.toString()).contains("ledgers.csv: there is no such file");
    assertThat(folder).isEmptyDirectory();
  }

  private void write(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }

  private int run(String... arguments) {
    PrintWriter out = new PrintWriter(printed, true);
    return Tidewater.commandLine().setOut(out).setErr(out).execute(arguments);
  }
}
