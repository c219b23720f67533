package org.tidewater.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Page;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.MemoryDisk;
import org.tidewater.replica.Rig;
import org.tidewater.replica.port.Disk;

/** Which missing pages count as a lost write. */
class DiskShelfTest {
  private static final long IN_SECOND_FILE = 1_024;

  private final MemoryDisk disk = new MemoryDisk();
  private final DiskShelf shelf = new DiskShelf(disk, Rig.ledger(Rig.CSD));

  @Test
  void aPageThatASnapshotHasLetGoIsNotALostWrite() throws IOException {
    write(0);
    write(IN_SECOND_FILE);
    shelf.discardBefore(List.of(new Extent(Series.POSTINGS, IN_SECOND_FILE, IN_SECOND_FILE + 1)));

    assertThatCode(shelf.takeUnsynced()::syncAll).doesNotThrowAnyException();
  }

  @Test
  void pagesThatABackupHoldsOutlastALaterSnapshot() throws IOException {
    write(0);
    write(IN_SECOND_FILE);
    List<Extent> later = List.of(new Extent(Series.POSTINGS, IN_SECOND_FILE, IN_SECOND_FILE + 1));
    Runnable release = shelf.hold(List.of(new Extent(Series.POSTINGS, 0, 1)));

    shelf.discardBefore(later);
    assertThat(shelf.find(Series.POSTINGS, 0)).isNotNull();
    release.run();
    shelf.discardBefore(later);

    assertThat(shelf.find(Series.POSTINGS, 0)).isNull();
  }

  @Test
  void anyOtherMissingPageIs() {
    write(0);
    disk.list().forEach(disk::delete);

    assertThatThrownBy(shelf.takeUnsynced()::syncAll).hasMessageContaining("lost a write");
  }

  @Test
  void aPageOfAnotherLedgerOrTapeInTheRightSlotIsNotFound() {
    write(0);
    String file = disk.list().getFirst();
    DiskShelf other = new DiskShelf(disk, Rig.ledger(new LedgerName("seller")));
    assertThat(shelf.find(Series.POSTINGS, 0)).isNotNull();

    disk.rename(file, file.replace("csd", "seller"));
    assertThat(other.find(Series.POSTINGS, 0)).isNull();
    disk.rename(file.replace("csd", "seller"), file.replace("postings", "outcomes"));
    assertThat(shelf.find(Series.OUTCOMES, 0)).isNull();
  }

  @Test
  void aPageOfPostingsThatHasRottedAndEndsInPaddingIsNotALostWrite() throws IOException {
    write(0);
    try (Disk.File file = disk.open(disk.list().getFirst())) {
      file.write(Page.HEADER_BYTES, ByteBuffer.wrap(new byte[] {1}));
    }

    assertThatCode(shelf.takeUnsynced()::syncAll).doesNotThrowAnyException();
    assertThat(shelf.takeLost()).isEqualTo(new Extent(Series.POSTINGS, 0, 1));
  }

  @Test
  void zerosThatRunOnIntoThePaddingAreALostWrite() throws IOException {
    write(0, 2 * Disk.PAGE_BYTES);
    try (Disk.File file = disk.open(disk.list().getFirst())) {
      file.write(Disk.PAGE_BYTES, ByteBuffer.allocate(Disk.PAGE_BYTES));
    }

    assertThatThrownBy(shelf.takeUnsynced()::syncAll).hasMessageContaining("lost a write");
  }

  private void write(long number) {
    write(number, 0);
  }

  private void write(long number, int filledBytes) {
    byte[] page = new byte[Limits.DEFAULT.pageBytes()];
    Arrays.fill(page, 0, filledBytes, (byte) 7);
    ByteBuffer.wrap(page).put((byte) 1).putLong(number);
    Page.seal(page);
    shelf.write(Series.POSTINGS, number, page);
  }
}
