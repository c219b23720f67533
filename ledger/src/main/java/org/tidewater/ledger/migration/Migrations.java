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
   * First the old books become sections, in the layouts of 0.4.0. Then each section that has
   * changed since takes its own step, which is called from here.
   */
  public static StoredSections open(int version, List<byte[]> chunks, LedgerConfig config) {
    StoredSections sections =
        version < FIRST_WITH_SECTIONS
            ? cutIntoSections(version, chunks, config)
            : StoredSections.of(chunks);

    VersionFour.askForAmendments(sections, config);

    // Steps from version 5, which 0.5.0 wrote, to version 6.
    new OldQuarantine(sections).migrate();
    dropCountOfFailedBids(sections);
    startAdmissionAfresh(sections);
    keepOpenTradesWhole(sections);
    OldCounterparties.migrate(sections, config, OldDateDoors.migrate(sections));

    return sections;
  }

  /** Each side's phase says whether it waits for a turn. What the routes carry is learnt again. */
  private static void startAdmissionAfresh(StoredSections sections) {
    if (sections.has("stranded")) {
      List.of("stranded", "crowds", "standing-lags", "windows", "spells").forEach(sections::remove);
      sections.put("admission", out -> out.writeBoolean(false));
    }
  }

  /** Any of them may have said NPAR, which was not kept. */
  private static void keepOpenTradesWhole(StoredSections sections) {
    if (sections.has("instructions")) {
      long lastNumber = sections.read("instructions").readLong();
      sections.put("old-instructions", out -> out.writeLong(lastNumber));
    }
  }

  private static void dropCountOfFailedBids(StoredSections sections) {
    if (sections.has("guesses")) {
      ByteReader in = sections.read("guesses");
      var _ = in.readInt();
      byte[] rest = in.readRaw(in.remaining());
      sections.put("guesses", out -> out.writeRaw(rest, 0, rest.length));
    }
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
