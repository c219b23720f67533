package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Loss;
import org.tidewater.api.json.Matching;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Introductions;
import org.tidewater.protocol.value.Asset;

/** What a desk can read while legs are in suspense, and what its file of lost work instructs. */
@Timeout(480)
@SuppressWarnings("NullAway.Init")
class LostDeskTest {
  private final Instant deadline = Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS);

  @TempDir Path folder;
  @AutoClose private LiveNetwork live;
  @AutoClose private Terminal terminal;

  @BeforeEach
  void start() throws Exception {
    live =
        LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT);
    terminal = new Terminal(folder);
  }

  @Test
  void onlyAFreshReadFailsForALegInSuspenseWhicheverItsTree() throws Exception {
    live.client(ALDER).instruct(sale("open", 1).build()).join();
    follow("backups", "Back up");
    transferToAlder(SHARES);
    InstructionRequest payment = transferToAlder(CASH);
    restoreAndRebuild();

    assertThat(live.succeed("lost --ledger alder")).contains("open");
    assertThat(live.client(ALDER).claim(payment).join().status())
        .isEqualTo(InstructionStatus.SETTLED);
    for (String read : List.of("statement --ledger alder " + ACCOUNT, "finished --ledger alder")) {
      assertThat(live.fail(read)).contains("in_suspense");
      live.succeed(read, "--as-it-stands");
    }
    live.succeed("statement --ledger alder --asset", CASH.code(), ACCOUNT);
  }

  @Test
  void theFileStartsNothingThatTheDeskHadStoppedOrHasSentAnew() throws Exception {
    try (Clients both = new Clients(live::client)) {
      Introductions.exchange(both, Map.of(ALDER, Set.of(BIRCH)));
    }
    for (InstructionRequest.Builder sale :
        List.of(
            sale("held", 1),
            sale("released", 2).hold(true),
            sale("unwanted", 3).byName("birch"),
            sale("dropped", 4))) {
      live.client(ALDER).instruct(sale.build()).join();
    }
    InstructionRequest.Builder purchase =
        InstructionRequest.receive("b", deadline).byName("alder").hold(true);
    live.client(BIRCH)
        .instruct(purchase.leg(SHARES, 3, ACCOUNT).leg(CASH, 5_00, ACCOUNT).build())
        .join();
    LiveNetwork.await(
        "the two match",
        () -> live.client(ALDER).lookUp("unwanted").join().matching() == Matching.MATCHED);
    live.succeed("hold --ledger alder held");
    live.succeed("release --ledger alder released");
    live.client(ALDER).cancel("unwanted").join();
    live.succeed("prioritise --ledger alder released 7");
    follow("backups", "Back up");
    restoreAndRebuild();

    assertThat(instructLostBut("dropped"))
        .containsPattern("held-anew +held")
        .containsPattern("released-anew +pending")
        .containsPattern("unwanted-anew +held");
    assertThat(live.client(ALDER).lookUp("released-anew").join().priority()).isEqualTo(7);
    Loss first = requireNonNull(live.client(ALDER).credentials().whoAmI().join().loss());

    follow("backups", "Back up");
    restoreAndRebuild();
    assertThat(instructLostBut("none"))
        .containsPattern("dropped-anew +held")
        .containsPattern("released-anew-anew +pending")
        .hasLineCount(4);
    assertThat(live.run("next-step --ledger alder").out())
        .contains("and earlier from " + first.from());
  }

  @Test
  void theFileHoldsOneWhoseAmendmentHasSettledThoughNobodyClaimedIt() throws Exception {
    try (Clients both = new Clients(live::client)) {
      Introductions.exchange(both, Map.of(ALDER, Set.of(BIRCH)));
    }
    live.client(ALDER).instruct(sale("amended", 1).byName("birch").build()).join();
    live.client(ALDER).instruct(sale("open", 2).byName("birch").build()).join();
    follow("backups", "Back up");
    live.client(ALDER).instruct(sale("amended", 3).byName("birch").build().amended()).join();
    InstructionRequest.Builder purchase = InstructionRequest.receive("b", deadline).byName("alder");
    live.client(BIRCH)
        .instruct(purchase.leg(SHARES, 3, ACCOUNT).leg(CASH, 5_00, ACCOUNT).build())
        .join();
    LiveNetwork.await(
        "the amendment settles",
        () -> live.client(ALDER).lookUp("amended").join().status() == InstructionStatus.SETTLED);
    restoreAndRebuild();
    String hash =
        Pattern.compile("\\b[0-9a-f]{32,}\\b")
            .matcher(live.succeed("suspense list --ledger alder"))
            .results()
            .findFirst()
            .orElseThrow()
            .group();
    live.succeed("suspense allocate --ledger alder --to " + ACCOUNT + " " + hash);
    LiveNetwork.await("both have ended", () -> live.run("lost --ledger alder").exitCode() == 0);

    assertThat(live.succeed("lost --ledger alder"))
        .containsOnlyOnce("an amendment of it has settled");
    assertThat(instructLostBut("none"))
        .containsPattern("amended-anew +held")
        .containsPattern("open-anew +pending");
  }

  private String instructLostBut(String reference) throws IOException {
    Path file = folder.resolve("lost.csv");
    live.succeed("lost --ledger alder --out", file.toString());
    Files.write(
        file, Files.readAllLines(file).stream().filter(row -> !row.startsWith(reference)).toList());
    return live.succeed("instruct --ledger alder", file.toString());
  }

  private InstructionRequest.Builder sale(String reference, long shares) {
    return InstructionRequest.deliver(reference, deadline)
        .leg(SHARES, shares, ACCOUNT)
        .leg(CASH, 5_00, ACCOUNT);
  }

  private InstructionRequest transferToAlder(Asset asset) throws InterruptedException {
    String reference = asset.code();
    InstructionRequest receipt =
        InstructionRequest.receive(reference, deadline).leg(asset, 1, ACCOUNT).build();
    String ticket = live.client(ALDER).instruct(receipt).join().ticket();
    live.client(BIRCH)
        .instruct(
            InstructionRequest.deliver(reference, deadline)
                .ticket(ticket)
                .leg(asset, 1, ACCOUNT)
                .build())
        .join();
    LiveNetwork.await(
        reference + " settles",
        () -> live.client(ALDER).lookUp(reference).join().status() == InstructionStatus.SETTLED);
    return receipt;
  }

  private void restoreAndRebuild() throws IOException {
    follow("backups", "Restore a backup");
    terminal.type("./tidewater up");
    live.adoptProcesses();
    live.succeed("rebuild --ledger alder --accept-local-loss");
    live.succeed("resume --ledger alder --confirm-cards");
    live.renewProfile(ALDER);
  }

  private void follow(String page, String heading) throws IOException {
    terminal.follow(Manual.read("docs/operate/" + page + ".md").under(heading));
  }
}
