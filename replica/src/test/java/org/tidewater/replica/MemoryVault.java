package org.tidewater.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Vault;

/** A keeper's storage on the heap. */
final class MemoryVault implements Vault {
  final Map<String, List<byte[]>> files = new TreeMap<>();
  boolean full;

  /** What waits for a sync, while a test holds those back. */
  List<Runnable> heldBack;

  /** Records that fail their checksums. */
  final Set<byte[]> rotten = Collections.newSetFromMap(new IdentityHashMap<>());

  @Override
  public List<String> files(LedgerName ledger) {
    String prefix = ledger + "/";
    return files.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  @Override
  public int count(LedgerName ledger, String file) {
    return files.getOrDefault(ledger + "/" + file, List.of()).size();
  }

  @Override
  public byte[] read(LedgerName ledger, String file, int record) throws IOException {
    if (record >= count(ledger, file)) {
      throw new IOException("no record " + record + " in " + file);
    }
    byte[] found = files.get(ledger + "/" + file).get(record);
    if (rotten.contains(found)) {
      throw new IOException("record " + record + " of " + file + " is damaged");
    }
    return found;
  }

  @Override
  public void append(LedgerName ledger, String file, byte[] record) {
    files.computeIfAbsent(ledger + "/" + file, _ -> new ArrayList<>()).add(record);
  }

  @Override
  public void fence(LedgerName ledger) {}

  @Override
  public boolean isFencing(LedgerName ledger) {
    return false;
  }

  @Override
  public void note(LedgerName ledger, byte[] record, int needed) {
    List<byte[]> notes = files.computeIfAbsent("notes of " + ledger, _ -> new ArrayList<>());
    notes.add(record);
  }

  @Override
  public List<byte[]> notes(LedgerName ledger) {
    return files.getOrDefault("notes of " + ledger, List.of());
  }

  @Override
  public void whenDurable(List<LedgerName> ledgers, Runnable done) {
    if (heldBack == null) {
      done.run();
    } else {
      heldBack.add(done);
    }
  }

  @Override
  public void delete(LedgerName ledger, String file) {
    files.remove(ledger + "/" + file);
  }

  @Override
  public boolean isFull() {
    return full;
  }

  /** The files of one ledger whose names start so. */
  List<List<byte[]>> of(LedgerName ledger, String kind) {
    return files(ledger).stream()
        .filter(name -> name.startsWith(kind))
        .map(name -> files.get(ledger + "/" + name))
        .toList();
  }
}
