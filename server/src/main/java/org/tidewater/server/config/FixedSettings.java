package org.tidewater.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.Sha256;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.seal.LedgerKey;

/**
 * The settings that decide what a log entry does. Two replicas that differ in them would keep
 * different books from one log, and so would one replica that replayed its log after a change.
 *
 * @param rules of the program that wrote the data; release 0.1.0 recorded none
 */
public record FixedSettings(
    int version, @Nullable String rules, Ladder ladder, Limits limits, List<LedgerEntry> ledgers) {
  private static final int VERSION = 1;

  /** Neighbours may run other rules. Raise this when what they tell each other changes meaning. */
  private static final int LINKS_VERSION = 4;

  private record Shared(
      int links,
      Ladder ladder,
      @Nullable String rules,
      @Nullable Limits limits,
      List<LedgerEntry> ledgers) {}

  public FixedSettings {
    ledgers = ledgers.stream().sorted(Comparator.comparing(LedgerEntry::name)).toList();
  }

  public static FixedSettings of(NodeConfig node, LoopConfig loop) {
    return new FixedSettings(
        VERSION, RunningRules.RULES.toString(), node.ladder(), node.limits(), loop.ledgers());
  }

  public static FixedSettings read(Path file) throws IOException {
    return ConfigFiles.read(file, FixedSettings.class, VERSION);
  }

  public FixedSettings under(String other) {
    return new FixedSettings(version, other, ladder, limits, ledgers);
  }

  public boolean hasRunningRules() {
    return RunningRules.RULES.toString().equals(rules);
  }

  /** Throws unless these are the settings that {@code file} recorded. */
  public void checkAgainst(Path file) throws IOException {
    FixedSettings first = read(file);
    if (!Objects.equals(rules, first.rules)) {
      throw new ConfigException(
          file,
          "rules: another release wrote this data, and its log could mean something else to this"
              + " one; start it with that release, and run 'tidewater upgrade' (docs/operate/upgrade.md)",
          null);
    }
    if (!equals(first)) {
      String setting =
          !ladder.equals(first.ladder)
              ? "ladder"
              : !limits.equals(first.limits) ? "limits" : "ledgers";
      throw new ConfigException(
          file,
          setting + ": the data was written with what this file shows; configure the same",
          null);
    }
  }

  /**
   * What a connection's greeting shows. It has the ids of the keys that the two must share, since a
   * replica with another would write backups and entries that nobody could open.
   */
  public String digestFor(HostId peer, LedgerKeys keys) {
    long ids = 0;
    for (LedgerEntry ledger : ledgers) {
      ids ^= ledger.replicas().contains(peer) ? keys.of(ledger.name()).id() : 0;
    }
    return digestFor(peer) + LedgerKey.nameOf(ids);
  }

  /** A digest of what this host and a peer must agree on. A neighbour's rules are its own. */
  String digestFor(HostId peer) {
    List<LedgerEntry> both =
        ledgers.stream().filter(ledger -> ledger.replicas().contains(peer)).toList();
    Shared shared =
        both.isEmpty()
            ? new Shared(LINKS_VERSION, ladder, null, null, both)
            : new Shared(LINKS_VERSION, ladder, rules, limits, both);
    String json = ConfigFiles.toJson(shared);
    MessageDigest sha256 = Sha256.newDigest();
    return HexFormat.of().formatHex(sha256.digest(json.getBytes(UTF_8)));
  }
}
