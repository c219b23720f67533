package org.tidewater.replica.keeper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.port.Vault;

/** One ledger's files in the vault. */
record Locker(Vault vault, LedgerName ledger) {
  /** A file's name, or the start of several. */
  static String name(String kind, long... numbers) {
    return LongStream.of(numbers)
        .mapToObj(HexFormat.of()::toHexDigits)
        .collect(Collectors.joining("-", kind + "-", ""));
  }

  /** The last number in the name of each file that starts so, in order. */
  NavigableSet<Long> numbers(String prefix) throws IOException {
    return files().stream()
        .filter(file -> file.startsWith(prefix))
        .map(file -> HexFormat.fromHexDigitsToLong(file.substring(file.lastIndexOf('-') + 1)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  List<String> files() throws IOException {
    return vault.files(ledger).stream().sorted().toList();
  }

  int count(String file) throws IOException {
    return vault.count(ledger, file);
  }

  byte[] read(String file, int record) throws IOException {
    return vault.read(ledger, file, record);
  }

  void append(String file, byte[] record) throws IOException {
    vault.append(ledger, file, record);
  }

  void fence() {
    vault.fence(ledger);
  }

  void delete(String file) throws IOException {
    vault.delete(ledger, file);
  }

  Entry readEntry(String file, int record, long index) throws IOException {
    ByteReader in = new ByteReader(read(file, record));
    return new Entry(in.readInt(), index, in.readRaw(in.remaining()));
  }

  void append(String file, Entry entry) throws IOException {
    byte[] body = entry.body();
    append(
        file,
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(entry.term()).put(body).array());
  }
}
