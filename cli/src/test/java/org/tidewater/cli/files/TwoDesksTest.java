package org.tidewater.cli.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.Decimals;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.Asset;

/**
 * A day between two desks that never speak: each has its own copy, and only sends and gets files.
 */
@Timeout(600)
class TwoDesksTest {
  private static final int TRADES = 2_000;
  private static final String HEADER =
      "Our Ref,Buy/Sell,ISIN,Qty,Net Amount,Ccy,Deadline,Account,Counterparty,Common ID\n";

  /** What is wrong with one trade in each hundred. Alder's copy is right, where it has one. */
  private enum Flaw {
    QUANTITY,
    AMOUNT,
    ROUNDING,
    BIRCH_LACKS_IT,
    ALDER_LACKS_IT,
    NONE;

    /** Shifted in each hundred, so that each flaw meets both sides, with and without an id. */
    static Flaw of(int trade) {
      return values()[Math.min((trade + trade / 100) % 100, values().length - 1)];
    }
  }

  @TempDir Path folder;
  @AutoClose LiveNetwork live;
  private final Instant deadline = Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS);

  @Test
  void aDayWithMismatchesGoesThroughFilesAlone() throws Exception {
    live = LiveNetwork.start(folder.resolve("network"));
    Path cards = Files.createDirectory(folder.resolve("cards"));
    Files.writeString(
        cards.resolve("alder.json"),
        live.succeed("counterparty card --ledger alder --bic ALDRGB2L"));
    Files.writeString(
        cards.resolve("birch.json"), live.succeed("counterparty card --ledger birch"));
    for (String desk : List.of("alder", "birch")) {
      live.succeed("counterparty add --ledger " + desk, cards.toString());
    }
    // It must leave alder's BIC as it is.
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    long shares = balance(LiveNetwork.SHARES);
    long cents = balance(LiveNetwork.CASH);

    assertThat(send("alder", day(true)))
        .hasSize(TRADES - 20)
        .allSatisfy(row ->
            assertThat(row).containsEntry("matching", "unmatched").containsEntry("ticket", ""));
    assertThat(send("birch", day(false))).hasSize(TRADES - 20);

    List<Map<String, String>> disputed =
        await("unmatched", "birch", 60, 40).stream().filter(TwoDesksTest::isDisputed).toList();
    disputed.forEach(TwoDesksTest::correct);
    send("birch", csv(disputed));
    // It has unmatched trades of its own in that ISIN, with no ids to tell them apart.
    assertThat(instructWhatItMissed("birch")).as("accepted as allegements").isZero();
    await("unmatched", "alder", 0, 0);
    assertThat(instructWhatItMissed("alder")).as("accepted as allegements").isEqualTo(20);

    for (String desk : List.of("alder", "birch")) {
      LiveNetwork.await(
          "all has settled",
          () -> live.succeed("instructions --ledger " + desk).lines().count() == 1);
      assertThat(send(desk, day(desk.equals("alder"))))
          .allSatisfy(row ->
              assertThat(row)
                  .containsEntry("status", "settled")
                  .containsEntry("matching", "matched")
                  .containsEntry("matched_amount", money(cents(number(row)))));
      await("allegements", desk, 0, 0);
    }
    assertThat(balance(LiveNetwork.SHARES)).isEqualTo(shares - netSold(TwoDesksTest::shares));
    assertThat(balance(LiveNetwork.CASH)).isEqualTo(cents + netSold(TwoDesksTest::cents));
  }

  /** Returns how many of the rows that it sent name their allegement. */
  private long instructWhatItMissed(String desk) throws IOException, InterruptedException {
    List<Map<String, String>> missed = await("allegements", desk, 20, 0);
    missed.forEach(row -> row.put("securities_account", LiveNetwork.ACCOUNT));
    // These only look like trades of its own, which the other desk has missed.
    missed.stream()
        .filter(row -> !row.get("differences").isEmpty())
        .forEach(row -> row.put("allegement", ""));
    send(desk, csv(missed));
    return missed.stream().filter(row -> !row.get("allegement").isEmpty()).count();
  }

  private static boolean alderSells(int trade) {
    return trade % 2 == 0;
  }

  /** Those with no flaw are often equal, and must match one for one. */
  private static long shares(int trade) {
    return Flaw.of(trade) == Flaw.NONE ? 10 + trade % 37 : 100 + 3L * trade;
  }

  private static long cents(int trade) {
    return shares(trade) * 12_50;
  }

  private static long netSold(IntToLongFunction units) {
    return IntStream.range(0, TRADES)
        .mapToLong(trade -> (alderSells(trade) ? 1 : -1) * units.applyAsLong(trade))
        .sum();
  }

  private String day(boolean alder) {
    return IntStream.range(0, TRADES)
        .filter(trade -> Flaw.of(trade) != (alder ? Flaw.ALDER_LACKS_IT : Flaw.BIRCH_LACKS_IT))
        .mapToObj(trade -> row(trade, alder))
        .collect(joining("", HEADER, ""));
  }

  private String row(int trade, boolean alder) {
    Flaw flaw = alder ? Flaw.NONE : Flaw.of(trade);
    boolean sells = alderSells(trade) == alder;
    long rounding = Flaw.of(trade) == Flaw.ROUNDING && !sells ? 1 : 0;
    return "%s%d,%s,%s,%d,%s,USD,%s,%s,%s,%s\n"
        .formatted(
            alder ? "a" : "b",
            trade,
            sells ? "sell" : "buy",
            LiveNetwork.SHARES,
            shares(trade) + (flaw == Flaw.QUANTITY ? 1 : 0),
            money(cents(trade) + rounding + (flaw == Flaw.AMOUNT ? 10_00 : 0)),
            deadline,
            LiveNetwork.ACCOUNT,
            alder ? "Birch" : "ALDRGB2LXXX",
            trade % 5 == 0 ? "" : "EXEC-" + trade);
  }

  private static void correct(Map<String, String> row) {
    int trade = number(row);
    boolean quantity = Flaw.of(trade) == Flaw.QUANTITY;
    String field = quantity ? "quantity" : "amount";
    String theirs = quantity ? String.valueOf(shares(trade)) : money(cents(trade));
    assertThat(row)
        .containsEntry(
            "differences", "%s is %s here and %s there".formatted(field, row.get(field), theirs));
    row.put(field, theirs);
  }

  private static int number(Map<String, String> row) {
    return Integer.parseInt(row.get("reference").substring(1));
  }

  /** A trade that the other side lacks may be shown another, which differs in more. */
  private static boolean isDisputed(Map<String, String> row) {
    return row.get("differences").matches("[^;]+");
  }

  private List<Map<String, String>> send(String desk, String text) throws IOException {
    Path file = Files.writeString(folder.resolve("sent.csv"), text);
    return answer("instruct " + file, desk);
  }

  private List<Map<String, String>> await(String command, String desk, int rows, int disputed)
      throws InterruptedException {
    LiveNetwork.await(
        "%s has %d rows of %s".formatted(desk, rows, command),
        () -> {
          List<Map<String, String>> now = answer(command, desk);
          return now.size() == rows
              && now.stream().filter(TwoDesksTest::isDisputed).count() == disputed;
        });
    return answer(command, desk);
  }

  private List<Map<String, String>> answer(String command, String desk) {
    Path file = folder.resolve("answer.csv");
    live.succeed(command + " --ledger " + desk + " --out", file.toString());
    try (CsvReader<NamedCsvRecord> rows = CsvReader.builder().ofNamedCsvRecord(file)) {
      return rows.stream()
          .<Map<String, String>>map(row -> new LinkedHashMap<>(row.getFieldsAsMap()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String csv(List<Map<String, String>> rows) {
    return Stream.concat(Stream.of(rows.getFirst().keySet()), rows.stream().map(Map::values))
        .map(cells -> String.join(",", cells) + "\n")
        .collect(joining());
  }

  private static String money(long cents) {
    return Decimals.format(LiveNetwork.CASH, cents);
  }

  private long balance(Asset asset) {
    String json = live.succeed("balances --ledger alder --json --asset " + asset);
    return Decimals.parse(asset, Json.MAPPER.readTree(json).at("/totals/0/balance").asString())
        .units();
  }
}
