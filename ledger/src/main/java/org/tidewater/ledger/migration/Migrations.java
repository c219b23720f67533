package org.tidewater.ledger.migration;

import java.util.List;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.Sha256;

/** Brings the books of an earlier release up to today's sections. */
public final class Migrations {
  private static final int FIRST_WITH_SECTIONS = 4;

  private Migrations() {}

  /**
   * First the old books become sections, in the layouts of 0.4.0. Then they take the steps of each
   * version from their own onwards. A step would damage books that are already past it.
   */
  public static StoredSections open(int version, List<byte[]> chunks, LedgerConfig config) {
    StoredSections sections =
        version < FIRST_WITH_SECTIONS
            ? cutIntoSections(version, chunks, config)
            : StoredSections.of(chunks);

    if (version <= VersionFive.VERSION) {
      VersionFive.migrate(sections, config);
    }
    if (version <= VersionSix.VERSION) {
      VersionSix.migrate(sections);
    }
    return sections;
  }

  private static StoredSections cutIntoSections(
      int version, List<byte[]> chunks, LedgerConfig config) {
    UntaggedBooks.Split old = UntaggedBooks.split(version, chunks, config);
    StoredSections sections = old.sections();
    new PartyPhases(sections, old.nowMillis()).migrate();
    askForIndexes(sections);
    return sections;
  }

  /**
   * They stored no index, so the archive must build one. Its secret has to be the same at every
   * replica, and no client knows all of the newest outcomes.
   */
  private static void askForIndexes(StoredSections sections) {
    ByteReader archive = sections.read("archive");
    byte[] digest = Sha256.newDigest().digest(archive.readRaw(archive.remaining()));
    sections.put("indexes", out -> out.writeBoolean(false).writeRaw(digest, 0, Long.BYTES));
  }
}
