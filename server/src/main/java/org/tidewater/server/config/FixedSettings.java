package org.tidewater.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.Sha256;
import org.tidewater.replica.port.HostId;

/**
 * The settings that decide what a log entry does. Two replicas that differ in them would keep
 * different books from one log, and so would one replica that replayed its log after a change.
 */
public record FixedSettings(int version, Ladder ladder, Limits limits, List<LedgerEntry> ledgers) {
  private static final int VERSION = 1;

  private record Shared(Ladder ladder, @Nullable Limits limits, List<LedgerEntry> ledgers) {}

  public FixedSettings {
    ledgers = ledgers.stream().sorted(Comparator.comparing(LedgerEntry::name)).toList();
  }

  public static FixedSettings of(NodeConfig node, LoopConfig loop) {
    return new FixedSettings(VERSION, node.ladder(), node.limits(), loop.ledgers());
  }

  /** Throws unless these are the settings that {@code file} recorded. */
  public void checkAgainst(Path file) throws IOException {
    FixedSettings first = ConfigFiles.read(file, FixedSettings.class, VERSION);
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

  /** A digest of what this host and a peer must agree on. With a neighbour, that is the ladder. */
  public String digestFor(HostId peer) {
    List<LedgerEntry> both =
        ledgers.stream().filter(ledger -> ledger.replicas().contains(peer)).toList();
    String json = ConfigFiles.toJson(new Shared(ladder, both.isEmpty() ? null : limits, both));
    MessageDigest sha256 = Sha256.newDigest();
    return HexFormat.of().formatHex(sha256.digest(json.getBytes(UTF_8)));
  }
}
