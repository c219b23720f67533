package org.tidewater.replica.log;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Consecutive entries, and the position just before the first. */
public record EntryRun(Position previous, List<Entry> entries) {
  public static EntryRun emptyAfter(Position previous) {
    return new EntryRun(previous, List.of());
  }

  public Position last() {
    return entries.isEmpty() ? previous : entries.getLast().position();
  }

  /** Cuts this into runs of about the given size. Each has an entry, unless this has none. */
  public List<EntryRun> split(int bytes) {
    List<EntryRun> runs = new ArrayList<>(1);
    Position before = previous;
    int from = 0;
    long size = 0;
    for (int i = 0; i < entries.size() - 1; i++) {
      size += entries.get(i).body().length;
      if (size >= bytes) {
        runs.add(new EntryRun(before, entries.subList(from, i + 1)));
        before = entries.get(i).position();
        from = i + 1;
        size = 0;
      }
    }
    runs.add(from == 0 ? this : new EntryRun(before, entries.subList(from, entries.size())));
    return runs;
  }

  public void write(ByteWriter out) {
    previous.write(out);
    out.writeInt(entries.size());
    for (Entry entry : entries) {
      out.writeInt(entry.term()).writeBytes(entry.body());
    }
  }

  public static EntryRun read(ByteReader in) {
    Position previous = Position.read(in);
    int count = in.readCount();
    List<Entry> entries = new ArrayList<>(count);
    int term = previous.term();
    for (int i = 1; i <= count; i++) {
      Entry entry = new Entry(in.readInt(), previous.index() + i, in.readBytes());
      if (entry.term() < term || entry.index() < 0) {
        throw new MalformedException("entries out of order");
      }
      term = entry.term();
      entries.add(entry);
    }
    return new EntryRun(previous, entries);
  }
}
