package org.tidewater.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.formats.StoredAnswers.assertKeeps;
import static org.tidewater.cli.formats.StoredAnswers.assertSaysTheSame;
import static org.tidewater.cli.formats.StoredAnswers.stored;
import static org.tidewater.cli.formats.StoredAnswers.writeStatement;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.statement.StatementCsv;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Listings;
import org.tidewater.server.translate.Orders;
import tools.jackson.databind.JsonNode;

/** Stored books must still say all that their ledger's API said when they were written. */
class StoredBooksTest {
  private static final String LEDGERS = "org.tidewater.cli.formats.Samples#LEDGERS";

  @TempDir private Path scratch;

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void theEndOfItsLogOpens(String name) throws IOException {
    assertSaysTheSame(name, recover(name));
  }

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void itsLogIsNeverReplayedUnderTodaysRules(String name) throws IOException {
    Path node = Samples.copy(Samples.file(name), scratch);
    assertThatThrownBy(() -> StoredFilesTest.checkFixedSettings(node))
        .hasMessageContaining("run 'tidewater upgrade'");
    assertThatThrownBy(() -> Samples.recover(node)).hasMessageContaining("has version 1");
  }

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void aBackupOfTheSecondReleaseRestores(String name) throws IOException {
    aBackupRestores(Samples.SECOND_RELEASE + name);
  }

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void aBackupOfTheThirdReleaseRestores(String name) throws IOException {
    aBackupRestores(Samples.THIRD_RELEASE + name);
  }

  /** It has trades by name at each step of matching, a calendar, and waiting approvals. */
  @ParameterizedTest
  @ValueSource(strings = {"csd", "reserve", "alder", "birch"})
  void aBackupOfTheFourthReleaseRestores(String name) throws IOException {
    aBackupRestores(Samples.FOURTH_RELEASE + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csd", "reserve", "alder", "birch"})
  void aBackupOfTheFifthReleaseRestores(String name) throws IOException {
    aBackupRestores(Samples.FIFTH_RELEASE + name);
  }

  /** It also has a trade in parts, a waiting pool, changes, and a dividend with a market claim. */
  @ParameterizedTest
  @ValueSource(strings = {"csd", "reserve", "alder", "birch"})
  void aBackupOfTheSixthReleaseRestores(String name) throws IOException {
    aBackupRestores(Samples.SIXTH_RELEASE + name);
  }

  @Test
  void onlyBooksThatTheFourthReleaseKeptAreSearchedForAmendments() throws IOException {
    LedgerReader books = restore(Samples.FOURTH_RELEASE + "alder", scratch.resolve("fourth"));
    assertThat(books.unrecordedAmendmentsMillis()).isEqualTo(books.nowMillis());
    books = restore(Samples.FIFTH_RELEASE + "alder", scratch.resolve("fifth"));
    assertThat(books.unrecordedAmendmentsMillis()).isZero();
  }

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void aBackupRestores(String name) throws IOException {
    assertSaysTheSame(name, restore(name, scratch));
  }

  private LedgerReader restore(String name, Path folder) throws IOException {
    HostConfig config = Samples.config(Samples.file(name));
    try (InputStream in = Files.newInputStream(Samples.file(name + "/backup.twb"));
        DataDirectory data = DataDirectory.lock(folder)) {
      return new BackupFile(in)
          .open(ledger -> keyOf(ledger, name))
          .restore(config.replicas().getFirst().ledger(), data.disk(config.id()));
    }
  }

  @Test
  void theSampleHasEveryKindOfFileAndOfWork() throws IOException {
    try (Stream<Path> files = Files.walk(Samples.FOLDER)) {
      assertThat(files.map(file -> file.getFileName().toString().replaceAll("-.*", "")))
          .contains("wal", "snapshot", "outcomes", "lasting", "postings");
    }
    assertThat(stored("alder", "instructions").findValuesAsString("status"))
        .containsExactly("short", "held", "locked", "scheduled");
    assertThat(stored("alder", "events").findValuesAsString("status"))
        .contains("settled", "cancelled");
    assertThat(stored("alder", "credentials").findValues("revoked_at")).hasSize(1);
    for (String name : List.of("meridian", "harbor", "alder", "birch")) {
      assertThat(stored(name, "locks").get("locks")).as(name).hasSize(1);
    }
  }

  @Test
  void upgradedBooksKnowWhichInstructionsAreOlder() throws IOException {
    LedgerReader alder = recover("alder");
    assertThat(alder.upgradedMillis()).isPositive().isEqualTo(alder.nowMillis());
  }

  @Test
  void onlyAnInstructionFromBeforeTheUpgradeMayHaveLostItsNoBreakSpaces() throws IOException {
    Ledger alder = (Ledger) recover("alder");
    long upgradeMillis = alder.upgradedMillis();
    alder.apply(upgradeMillis, new Command.Open(new AccountPath("spaces")));
    assertThat(receive(alder, "old 1", upgradeMillis)).isInstanceOf(Result.Accepted.class);
    assertThat(receive(alder, "new 1", upgradeMillis + 1)).isInstanceOf(Result.Accepted.class);

    assertThat(receive(alder, "old\u00a01", upgradeMillis + 1))
        .isEqualTo(new Result.Refused(Refusal.TWIN_REFERENCE, Field.REFERENCE));
    assertThat(List.of("new\u00a01", "none\u00a01"))
        .allMatch(text ->
            receive(alder, text, upgradeMillis + 1) instanceof Result.Accepted taken
                && taken.created());
  }

  private static Result receive(Ledger ledger, String reference, long millis) {
    InstructionRequest terms =
        InstructionRequest.receive(reference, Instant.ofEpochMilli(millis).plusSeconds(600))
            .leg(Asset.of("XS0000000017"), 1, "spaces")
            .build();
    Secret secret = new Secret(reference.hashCode(), 2, 3, 4);
    return ledger.apply(
        millis,
        new Command.Instruct(
            new ClientId("desk"), new Reference(reference), Orders.settle(terms), secret));
  }

  @Test
  void theComparisonCanFail() throws IOException {
    LedgerReader birch = recover("birch");
    assertThatThrownBy(() -> assertSaysTheSame("alder", birch)).hasMessageContaining("balances");
  }

  @Test
  void aStatementInCsvIsTheSame() throws IOException {
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    writeStatement("alder", recover("alder"), new StatementCsv(csv, false));
    assertThat(csv.toString(UTF_8))
        .isEqualTo(Files.readString(Samples.file("alder/api/statement.csv")));
  }

  @Test
  void aCursorThatCouldMissRowsIsRefused() throws IOException {
    String cursor = Files.readString(Samples.file("cursor.txt")).strip();
    assertThatThrownBy(() -> Listings.instructionCursor(cursor))
        .hasRootCauseMessage("the cursor has version 1, not 2");
  }

  @Test
  void aCursorOfTheSecondReleaseIsRead() throws IOException {
    String cursor = Files.readString(Samples.file(Samples.SECOND_RELEASE + "cursor.txt")).strip();
    assertThat(Listings.instructionCursor(cursor)).isNotNull();
  }

  @Test
  void aClientsRequestsStillMeanTheSame() throws IOException {
    List<JsonNode> requests = stored("alder", "instructions").findValues("instruction");
    assertThat(requests)
        .hasSize(4)
        .allSatisfy(json -> {
          InstructionRequest request =
              Documents.readerFor(InstructionRequest.class).readValue(json);
          assertKeeps(
              "request",
              json,
              InstructionViews.request(request.reference(), Orders.settle(request)));
        });
  }

  private LedgerReader recover(String name) throws IOException {
    return Samples.recover(Samples.upgraded(name, scratch));
  }

  /** A checkout lets every user read the sample's key, and such a file is refused. */
  private LedgerKey keyOf(LedgerName ledger, String name) throws IOException {
    Path copy = scratch.resolve(LedgerKeys.FILE);
    WholeFile.save(copy, Files.readString(Samples.file(name + "/" + LedgerKeys.FILE)));
    return LedgerKeys.beside(copy, List.of(ledger)).of(ledger);
  }
}
