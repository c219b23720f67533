package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.PostingsAudit;
import org.tidewater.replica.wire.PeerMessage;

/** Pages of a course that the books never took have the right numbers and checksums. */
class ForeignPagesTest {
  private static final Limits SMALL_PAGES =
      Limits.DEFAULT.withHistory(Limits.DEFAULT.postingsMillis(), 256);

  private final Rig rig = new Rig(1, 3, Rig.SMALL, SMALL_PAGES, Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final LedgerReader books = leader.replica().inspect();
  private final Ledger foreign = new Ledger(books.config());

  ForeignPagesTest() {
    Orders.write(rig, leader, "true", 600);
    rig.settled();
    foreign.apply(1_800_000_000_000L, Orders.open("main"));
    for (int i = 0; i < 300; i++) {
      foreign.apply(1_800_000_000_000L, Orders.issue("false" + i, Orders.SHARE));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyAdoptsNone(boolean peersLackOne) {
    Machine follower = rig.followers(Rig.CSD).getFirst();
    if (peersLackOne) {
      rig.group(Rig.CSD)
          .forEach(one -> one.disk.flipBit(one.disk.named("postings-").getFirst(), 100));
    }
    MemoryDisk disk = new MemoryDisk();
    DiskShelf shelf = leaveForeignPostings(disk);
    follower.restartWith(disk);
    rig.run(15_000);

    assertThat(follower.status().isCaughtUp()).isTrue();
    DiskShelf leaders = new DiskShelf(leader.disk, books.config());
    for (long page = 0; page < postingsOf(books).end(); page++) {
      assertThat(shelf.find(Series.POSTINGS, page)).isEqualTo(leaders.find(Series.POSTINGS, page));
    }
  }

  @Test
  void aRestoreKeepsNoneThatAFailedOneLeft() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    byte[] later = backUp(foreign);
    assertThatThrownBy(() -> restore(Arrays.copyOf(later, later.length - 1), disk))
        .hasMessageContaining("cut short");

    restore(backUp(new Ledger(books.config())), disk);

    assertThat(disk.named("postings-")).isEmpty();
  }

  @Test
  void noReaderOrBackupCrossesABreakInTheChain() {
    leaveForeignPostings(leader.disk);

    assertThatThrownBy(() -> books.export().forEach(_ -> {})).isInstanceOf(PageLostException.class);
    assertThatThrownBy(() -> backUp(books)).isInstanceOf(PageLostException.class);
  }

  @Test
  void theAuditOfAnUpgradeFindsThemHoweverOldTheyAre() {
    assertThat(PostingsAudit.lastFalsePage(books, leader.disk)).isEmpty();
    leader.disk.flipBit(leader.disk.named("postings-").getFirst(), 100);
    assertThat(PostingsAudit.lastFalsePage(books, leader.disk)).as("plain damage").isEmpty();

    leaveForeignPostings(leader.disk);

    assertThat(PostingsAudit.lastFalsePage(books, leader.disk))
        .hasValue(postingsOf(foreign).end() - 1);
  }

  @Test
  void noPeerIsSentThePagesBeforeABreak() {
    DiskShelf leaders = leaveForeignPostings(leader.disk);
    Machine follower = rig.followers(Rig.CSD).getFirst();
    long last = postingsOf(foreign).end() - 1;
    long sinceMillis = rig.nowMillis;

    rig.forge(
        follower,
        leader,
        new PeerMessage.PageRequest(new Extent(Series.POSTINGS, last - 1, last + 1)));
    rig.forge(
        follower, leader, new PeerMessage.PageRequest(new Extent(Series.POSTINGS, last, last + 2)));
    rig.run(2);

    assertThat(
            rig.sentSince(sinceMillis).stream()
                .flatMap(frame ->
                    frame.peerMessage() instanceof PeerMessage.PageRun run
                        ? run.pages().stream()
                        : Stream.empty()))
        .containsExactly(
            new byte[0], new byte[0], new byte[0], leaders.find(Series.POSTINGS, last + 1));
  }

  private DiskShelf leaveForeignPostings(MemoryDisk disk) {
    DiskShelf shelf = new DiskShelf(disk, books.config());
    for (long page = 0; page < postingsOf(foreign).end(); page++) {
      shelf.write(Series.POSTINGS, page, foreign.shelf().read(Series.POSTINGS, page));
    }
    shelf.syncNow(List.of(postingsOf(foreign)));
    return shelf;
  }

  private static Extent postingsOf(LedgerReader ledger) {
    return Extent.of(Series.POSTINGS, ledger.extents());
  }

  private static byte[] backUp(LedgerReader ledger) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Backup.of(ledger, Position.START).writeTo(out);
    return out.toByteArray();
  }

  private void restore(byte[] backup, MemoryDisk disk) throws IOException {
    new BackupReader(new ByteArrayInputStream(backup)).restore(books.config(), disk);
  }
}
