package org.tidewater.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.operator.Cards;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Page;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.translate.Listings;

/** Each sample, as a later release might write it: sound, but with another version. */
class UnknownVersionTest {
  private static final byte LATER = 99;
  private static final int MAGIC_BYTES = 4;
  private static final int BLOCK_PREFIX_BYTES = 8;

  @TempDir private Path copy;
  private Path alder;

  /** Alder's data, as this release writes it. */
  private Path today;

  @BeforeEach
  void copySamples() throws IOException {
    alder = Samples.copy(Samples.FOLDER, copy).resolve("alder");
    today = Samples.upgraded("alder", copy.resolve("today"));
    Samples.recover(today);
  }

  @Test
  void aLogSegment() throws IOException {
    int checksumAt = 21;
    edit(
        dataFile("wal-"),
        bytes -> bytes.put(MAGIC_BYTES, LATER).putInt(checksumAt, crc(bytes, 0, checksumAt)));
    assertThatThrownBy(() -> Samples.recover(today))
        .hasMessageContaining("the write-ahead log has version 99");
  }

  @Test
  void aLogEntry() throws IOException {
    Ledger ledger = (Ledger) Samples.recover(today);
    assertThatThrownBy(() -> EntryBody.apply(new byte[] {LATER}, ledger, (_, _) -> {}))
        .hasMessageContaining("a log entry has version 99");
  }

  @Test
  void aSnapshotsFile() throws IOException {
    edit(
        dataFile("snapshot-"),
        bytes ->
            bytes
                .put(BLOCK_PREFIX_BYTES + MAGIC_BYTES, LATER)
                .putInt(Integer.BYTES, crc(bytes, BLOCK_PREFIX_BYTES, bytes.getInt(0))));
    assertThatThrownBy(() -> Samples.recover(today))
        .hasMessageContaining("snapshot-alder has version 99");
  }

  @Test
  void theBooksInASnapshot() throws IOException {
    LedgerReader ledger = Samples.recover(today);
    List<byte[]> chunks = ledger.snapshot();
    chunks.getFirst()[0] = LATER;
    assertThatThrownBy(() -> Ledger.restore(ledger.config(), chunks, ledger.shelf(), Salt.NONE))
        .hasMessageContaining("the ledger's snapshot has version 99");
  }

  @Test
  void aPageOfHistory() throws IOException {
    HostConfig host = Samples.config(today);
    try (DataDirectory data = DataDirectory.lock(today.resolve("data"))) {
      DiskShelf shelf = new DiskShelf(data.disk(host.id()), host.replicas().getFirst().ledger());
      byte[] page = shelf.find(Series.POSTINGS, 0);
      assertThat(page).isNotNull();
      assertThat(Page.isSound(0, page, page.length)).isTrue();

      page[0] = LATER;
      Page.seal(page);
      shelf.write(Series.POSTINGS, 0, page);

      assertThat(Page.isSound(0, page, page.length)).isFalse();
      assertThat(shelf.find(Series.POSTINGS, 0)).isNull();
    }
  }

  @Test
  void aBackup() throws IOException {
    Path backup = alder.resolve("backup.twb");
    edit(backup, bytes -> bytes.put(MAGIC_BYTES, LATER));
    assertRefused(CommandRun.of(List.of("restore", "--check", "--from=" + backup)));
  }

  @Test
  void anAuditExport() throws IOException {
    edit(copy.resolve("alder.twa"), bytes -> bytes.put(Integer.BYTES + MAGIC_BYTES, LATER));
    assertRefused(StoredFilesTest.verifyAudit(copy));
  }

  @Test
  void aStatement() throws IOException {
    later(copy.resolve("harbor/alder.json"));
    assertRefused(StoredFilesTest.verifyAudit(copy));
  }

  @Test
  void aTicket() throws IOException {
    String ticket = Files.readString(copy.resolve("ticket.txt")).replace("tw1.", "tw99.");
    assertThatThrownBy(() -> Ticket.parse(ticket)).hasMessageContaining("starts with tw1. or tw2.");
  }

  @Test
  void aCursor() throws IOException {
    byte[] cursor =
        Base64.getUrlDecoder().decode(Files.readString(copy.resolve("cursor.txt")).strip());
    cursor[0] = LATER;
    String text = Base64.getUrlEncoder().withoutPadding().encodeToString(cursor);
    assertThatThrownBy(() -> Listings.instructionCursor(text))
        .hasRootCauseMessage("the cursor has version 99, not 2");
  }

  @Test
  void settings() throws IOException {
    later(alder.resolve("data/" + Samples.config(alder).id() + ".json"));
    Path cards = Files.writeString(copy.resolve("cards.json"), Cards.toJson(List.of()));
    Stream.of(
            assertThatThrownBy(() -> StoredFilesTest.checkFixedSettings(alder)),
            assertThatThrownBy(() -> Samples.config(later(alder.resolve("node.json")).getParent())),
            assertThatThrownBy(() -> CredentialList.read(later(alder.resolve("credentials.json")))),
            assertThatThrownBy(() -> ClientProfile.read(later(copy.resolve("profile.json")))),
            assertThatThrownBy(() -> Cards.read(later(cards))),
            assertThatThrownBy(() ->
                new NetworkFolder(later(copy.resolve("network.json")).getParent()).readPlan()))
        .forEach(refusal -> refusal.hasMessageContaining("this release reads version 1"));
  }

  private static void assertRefused(CommandRun run) {
    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.out() + run.err()).contains("has version 99");
  }

  private Path dataFile(String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(today)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  private static Path later(Path json) throws IOException {
    return Files.writeString(
        json, Files.readString(json).replaceFirst("(\"version\" ?: ?)1", "$1\\" + LATER));
  }

  private static void edit(Path file, Consumer<ByteBuffer> change) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    change.accept(ByteBuffer.wrap(bytes));
    Files.write(file, bytes);
  }

  private static int crc(ByteBuffer bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(from, length));
    return (int) crc.getValue();
  }
}
