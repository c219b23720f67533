package org.tidewater.ledger.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Change;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One client's newest changes, and what it was last told of each open instruction. */
final class Feed {
  /** So that reading a page is a short step. */
  private static final int BYTES_A_PAGE = 64 << 10;

  private static final int BYTES_BESIDE_A_CHANGE = 32;
  private static final int BYTES_OF_A_MARK = 120;

  /** Each begins with a checksum of the rest. Those before {@link #start} are forgotten. */
  private final List<byte[]> changes = new ArrayList<>();

  private int start;
  private long bytes;
  private long last;
  private final NavigableMap<Reference, Integer> marks = new TreeMap<>();

  /** For each open trade in parts, how many settled parts its last change had. */
  private final NavigableMap<Reference, Integer> partsTold = new TreeMap<>();

  boolean isOn;
  Revision revision = Revision.FIRST;

  /** The number of the client's last outcome that this feed has. */
  long lastEvent;

  long last() {
    return last;
  }

  private int size() {
    return changes.size() - start;
  }

  long heapBytes() {
    return bytes + (long) BYTES_OF_A_MARK * (marks.size() + partsTold.size());
  }

  /** Whether the mark of that instruction's status is news, which it then no longer is. */
  boolean isNews(Reference reference, int mark) {
    Integer before = marks.put(reference, mark);
    return before == null || before != mark;
  }

  /** For a view that is about to be told. Returns how many of its parts were told before. */
  int notePartsOf(Instruction view) {
    Match.Parts parts = view.parts();
    Integer before = parts == null ? null : partsTold.put(view.reference(), parts.settled().size());
    return before == null ? 0 : before;
  }

  void forget(Reference finished) {
    marks.remove(finished);
    partsTold.remove(finished);
  }

  /** Returns its checksum. */
  int add(byte[] change) {
    int checksum = Damage.checksum(change, 0, change.length);
    keep(new ByteWriter().writeInt(checksum).writeRaw(change, 0, change.length).toArray());
    last++;
    return checksum;
  }

  private void keep(byte[] record) {
    changes.add(record);
    bytes += record.length + BYTES_BESIDE_A_CHANGE;
  }

  void trimTo(long mostBytes) {
    while (bytes > mostBytes && size() > 0) {
      bytes -= changes.set(start++, new byte[0]).length + BYTES_BESIDE_A_CHANGE;
    }
    if (start > size()) {
      changes.subList(0, start).clear();
      start = 0;
    }
  }

  /** Something may have gone untold, so every cursor that was given out is now expired. */
  void breakOff(long leastLast) {
    trimTo(0);
    marks.clear();
    partsTold.clear();
    last = Math.max(last + 1, leastLast);
  }

  /** A cursor below 0 means the oldest that is kept. */
  Change.Page after(long cursor, int limit) {
    long before = last - size();
    List<Change> page = new ArrayList<>();
    long number = cursor < 0 ? before : cursor;
    boolean expired = number < before;
    for (int read = 0; !expired && number < last && page.size() < limit && read < BYTES_A_PAGE; ) {
      byte[] record = changes.get(start + (int) (number++ - before));
      page.add(ChangeCodec.read(number, verified(record)));
      read += record.length;
    }
    return new Change.Page(page, isOn, expired, last, revision);
  }

  private static ByteReader verified(byte[] record) {
    ByteReader in = new ByteReader(record);
    int checksum = Damage.checksum(record, Integer.BYTES, record.length - Integer.BYTES);
    Damage.check(in.readInt() == checksum, "a change of status");
    return in;
  }

  Frozen freeze() {
    List<byte[]> kept = List.copyOf(changes.subList(start, changes.size()));
    Map<Reference, Integer> told = new TreeMap<>(marks);
    return Frozen.inOrder(
        Frozen.copyOf(
            out -> revision.write(out.writeBoolean(isOn).writeLong(last).writeLong(lastEvent))),
        out -> write(told, out.writeList(kept, (record, _) -> out.writeBytes(record))));
  }

  void writePartsTold(ByteWriter out) {
    write(partsTold, out);
  }

  void readPartsTold(ByteReader in) {
    read(partsTold, in);
  }

  private static void write(Map<Reference, Integer> numbers, ByteWriter out) {
    out.writeList(numbers.entrySet(), (one, _) -> one.getKey().write(out.writeInt(one.getValue())));
  }

  private static void read(Map<Reference, Integer> numbers, ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      int number = in.readInt();
      numbers.put(Reference.read(in), number);
    }
  }

  static Feed read(ByteReader in) {
    Feed feed = new Feed();
    feed.isOn = in.readBoolean();
    feed.last = in.readLong();
    feed.lastEvent = in.readLong();
    feed.revision = Revision.read(in);
    in.readList(ByteReader::readBytes).forEach(feed::keep);
    read(feed.marks, in);
    return feed;
  }
}
