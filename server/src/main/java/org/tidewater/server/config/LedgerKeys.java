package org.tidewater.server.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.seal.LedgerKey;

/** A file of ledgers' keys: an operator's own, or the copy beside a replica's configuration. */
public record LedgerKeys(int version, Map<LedgerName, String> keys) {
  public static final String FILE = "ledger-keys.json";
  public static final LedgerKeys NONE = new LedgerKeys(LedgerKeys.VERSION, Map.of());

  private static final int VERSION = 1;

  public LedgerKeys {
    keys = Collections.unmodifiableMap(new TreeMap<>(keys));
    keys.values().forEach(LedgerKey::parse);
  }

  /** None if there is no such file. */
  public static LedgerKeys read(Path file) throws IOException {
    return Files.exists(file) ? ConfigFiles.read(file, LedgerKeys.class, VERSION) : NONE;
  }

  /** Those beside a process's configuration, which must be private and include these ledgers'. */
  public static LedgerKeys beside(Path configFile, List<LedgerName> ledgers) throws IOException {
    Path file = configFile.resolveSibling(FILE);
    LedgerKeys found = read(file);
    for (LedgerName ledger : ledgers) {
      if (!found.has(ledger)) {
        throw new ConfigException(
            file,
            "the key of %s is missing; copy this file from another of its replicas or from authorities/ in the operator's folder. If 0.3.0 or earlier ran the ledger, run 'tidewater upgrade'"
                .formatted(ledger),
            null);
      }
    }
    requirePrivate(file);
    return found;
  }

  static void requirePrivate(Path file) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      throw new ConfigException(file, "every user can read these keys; run chmod 600 on it", null);
    }
  }

  public boolean has(LedgerName ledger) {
    return keys.containsKey(ledger);
  }

  public LedgerKey of(LedgerName ledger) {
    return LedgerKey.parse(requireNonNull(keys.get(ledger), ledger::value));
  }

  /** These, and a new key for each of those ledgers that has none. */
  public LedgerKeys drawnFor(Collection<LedgerName> ledgers) {
    SecureRandom random = new SecureRandom();
    Map<LedgerName, String> all = new TreeMap<>(keys);
    ledgers.forEach(ledger -> all.computeIfAbsent(ledger, _ -> LedgerKey.draw(random).toHex()));
    return new LedgerKeys(VERSION, all);
  }

  public LedgerKeys only(Collection<LedgerName> ledgers) {
    Map<LedgerName, String> some = new TreeMap<>(keys);
    some.keySet().retainAll(Set.copyOf(ledgers));
    return new LedgerKeys(VERSION, some);
  }

  /** These and the file's. It throws if they differ about a ledger, since no key may be lost. */
  public LedgerKeys with(Path file) throws IOException {
    Map<LedgerName, String> all = new TreeMap<>(read(file).keys());
    for (Map.Entry<LedgerName, String> own : keys.entrySet()) {
      String theirs = all.putIfAbsent(own.getKey(), own.getValue());
      if (theirs != null && !LedgerKey.parse(theirs).equals(of(own.getKey()))) {
        throw new ConfigException(
            file,
            "it has the key %s for %s, and another copy has %s; keep the one that its backups were made with, and move the other aside"
                .formatted(LedgerKey.parse(theirs), own.getKey(), of(own.getKey())),
            null);
      }
    }
    return new LedgerKeys(VERSION, all);
  }

  /** Durably adds them to the file, which only its owner can read. */
  public void addTo(Path file) throws IOException {
    LedgerKeys all = with(file);
    if (!all.equals(read(file))) {
      WholeFile.save(file, ConfigFiles.toJson(all));
    }
  }

  @Override
  public String toString() {
    return "the keys of " + keys.keySet();
  }
}
