package org.tidewater.server.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.ship.Shipper;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.server.bucket.ObjectStore;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.StoreSettings;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.trust.Admissions;
import org.tidewater.server.trust.Known;
import org.tidewater.server.trust.PemFiles;
import org.tidewater.server.upgrade.Releases;

/** Reads a backup by the configuration of a process that is not running. */
public final class Restore {
  private record Place(
      HostId host,
      LedgerConfig ledger,
      Path dataDirectory,
      Path authority,
      Path certificate,
      String operator,
      FixedSettings settings) {}

  private Restore() {}

  /**
   * Returns the children that joined after the backup, which the ledger will wait for too.
   *
   * @param adopted the ledger that an operator says it is a backup of, in case it names no owner
   * @param funds how many an operator says that it had. An institution needs that
   */
  public static List<LedgerName> into(
      Path configFile, BackupFile file, @Nullable LedgerName adopted, @Nullable Integer funds)
      throws IOException {
    Place place = find(configFile, file.heading().ledger());
    checkOwner(place, file.owner());
    checkAdopted(file, adopted);
    checkCounted(place.ledger(), funds);
    BackupReader backup = open(configFile, file);
    backup.limitFirstReleaseTo(
        Heap.limitFitting(
            List.of(Heap.optionsIfAlone(configFile, ConfigFiles.readNode(configFile)))));
    Releases releases = Releases.beside(configFile);
    Stream.of(releases.named(Releases.FIRST), releases.named(Releases.BEFORE))
        .flatMap(Optional::stream)
        .filter(rules -> !rules.equals(place.ledger().rules().toString()))
        .findFirst()
        .ifPresent(rules -> backup.succeed(new Rules(HexFormat.fromHexDigitsToLong(rules))));
    Known known = new Known(requireNonNull(configFile.toAbsolutePath().getParent()));
    try (DataDirectory data = DataDirectory.lock(place.dataDirectory())) {
      List<Newcomer> admitted =
          known.admittedBy(place.ledger().name()).stream().map(Admissions::newcomer).toList();
      // Before the books, which must never be there without them.
      Stream<Card> enclosed =
          backup.enclosures().cards().stream()
              .map(json -> PublicFiles.readerFor(Card.class).<Card>readValue(json));
      List<Card> kept = Cards.read(known.cardsFile(place.host()));
      List<Card> cards = Cards.newest(Stream.concat(kept.stream(), enclosed));
      checkNotReplaced(place, cards);
      checkNotReplaced(place, Cards.read(configFile.resolveSibling(Cards.GIVEN)));
      known.keep(place.host(), cards);
      LedgerReader restored =
          backup.restore(place.ledger(), data.disk(place.host()), admitted, funds);
      if (releases.has(place.ledger().rules().toString())) {
        // By this, another release that starts the process knows which jar to run.
        data.writeOnce(place.host() + ".json", ConfigFiles.toJson(place.settings()));
      }
      Heap.warnIfFull(restored);
      return restored.recovery().forgotten().stream().map(Newcomer::name).toList();
    }
  }

  /** Its process would never start, and the others would start as a new ledger. */
  private static void checkNotReplaced(Place place, List<Card> cards) throws IOException {
    X509Certificate own = PemFiles.read(place.certificate()).getFirst();
    if (cards.stream()
        .filter(card -> card.operator().equals(place.operator()))
        .flatMap(card -> card.moveOf(place.host().value()).stream())
        .anyMatch(move -> move.shutsOut(own))) {
      throw new IOException(
          "another machine has replaced " + place.host() + "; restore into its successor's folder");
    }
  }

  private static void checkCounted(LedgerConfig ledger, @Nullable Integer funds)
      throws IOException {
    if (ledger.role() == Role.INSTITUTION && funds == null) {
      throw new IOException(
          "%s may have admitted a fund since this backup; add --funds with the number that it has ever had, or 0"
              .formatted(ledger.name()));
    } else if (ledger.role() != Role.INSTITUTION && funds != null) {
      throw new IOException("--funds: %s is not an institution".formatted(ledger.name()));
    }
  }

  private static void checkAdopted(BackupFile file, @Nullable LedgerName adopted)
      throws IOException {
    LedgerName ledger = file.heading().ledger();
    if (adopted != null && !adopted.equals(ledger)) {
      throw new IOException("--adopt: the backup is of %s, not of %s".formatted(ledger, adopted));
    }
    if (adopted == null && file.owner().isEmpty()) {
      throw new IOException(
          "this backup of %s at %s does not say whose it is, so it may be another network's; if it is your own, add --adopt %1$s"
              .formatted(ledger, Instant.ofEpochMilli(file.heading().booksMillis())));
    }
  }

  private static void checkOwner(Place place, String owner) throws IOException {
    String founding = Certificates.encode(PemFiles.read(place.authority()).getFirst());
    if (!owner.isEmpty() && !owner.equals(Certificates.fingerprint(founding))) {
      throw new IOException(
          "the backup is of another network's %s: it was not founded with the authority in %s"
              .formatted(place.ledger().name(), place.authority()));
    }
  }

  /**
   * Writes the backup's audit export, by way of a scratch folder, and leaves the process's data
   * alone.
   */
  public static void export(Path configFile, BackupFile backup, Path scratch, OutputStream out)
      throws IOException {
    Place place = find(configFile, backup.heading().ledger());
    try (DataDirectory data = DataDirectory.lock(scratch)) {
      LedgerReader books =
          open(configFile, backup).restore(place.ledger(), data.disk(place.host()));
      ObjectStore store = ObjectStore.beside(configFile);
      if (store != null) {
        LedgerName name = place.ledger().name();
        Shipper.connect(
            (DiskShelf) books.shelf(),
            store.of(name, LedgerKeys.beside(configFile, List.of(name)).of(name)));
      }
      books.export().writeTo(out);
    } catch (PageLostException e) {
      throw new IOException(
          e.getMessage()
              + "; old postings come from the store that "
              + configFile.resolveSibling(StoreSettings.FILE)
              + " names",
          e);
    }
  }

  /** Reads the backup through with the process's key, and changes nothing. */
  public static void check(Path configFile, BackupFile backup) throws IOException {
    checkOwner(find(configFile, backup.heading().ledger()), backup.owner());
    open(configFile, backup).verify();
  }

  private static BackupReader open(Path configFile, BackupFile backup) throws IOException {
    return backup.open(ledger -> LedgerKeys.beside(configFile, List.of(ledger)).of(ledger));
  }

  private static Place find(Path configFile, LedgerName ledger) throws IOException {
    NodeConfig config = ConfigFiles.readNode(configFile);
    for (LoopConfig loop : config.loops()) {
      for (ReplicaConfig replica : config.hostConfig(loop).replicas()) {
        if (replica.name().equals(ledger)) {
          return new Place(
              loop.host(),
              replica.ledger(),
              configFile.toAbsolutePath().resolveSibling(config.dataDirectory()),
              configFile.resolveSibling(
                  requireNonNull(config.operators().get(config.operator())).authority()),
              configFile.resolveSibling(config.certificate()),
              config.operator(),
              FixedSettings.of(config, loop));
        }
      }
    }
    throw new IOException("the backup is of " + ledger + ", which " + configFile + " does not run");
  }
}
