package org.tidewater.replica.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.Disk;

/**
 * Tells the next start of a damaged page, since an entry that needs it halts the host. It is only a
 * hint, and is never synced: if it is lost, the host halts once more.
 */
final class MissedPage {
  private MissedPage() {}

  static void note(Disk disk, LedgerName ledger, Series series, long page) {
    ByteWriter out = new ByteWriter();
    new Extent(series, page, page + 1).write(out);
    try (Disk.File file = disk.open(name(ledger))) {
      file.write(0, ByteBuffer.wrap(out.toArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static @Nullable Extent last(Disk disk, LedgerName ledger) throws IOException {
    if (!disk.list().contains(name(ledger))) {
      return null;
    }
    try {
      return new ByteReader(disk.readWhole(name(ledger))).read(Extent::read);
    } catch (MalformedException torn) {
      return null;
    }
  }

  private static String name(LedgerName ledger) {
    return "missed-" + ledger;
  }
}
