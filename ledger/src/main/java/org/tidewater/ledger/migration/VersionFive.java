package org.tidewater.ledger.migration;

import java.util.List;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.wire.ByteReader;

/** The steps from the layouts of 0.5.0 to those of 0.6.0. */
final class VersionFive {
  static final int VERSION = 5;

  private VersionFive() {}

  static void migrate(StoredSections sections, LedgerConfig config) {
    VersionFour.askForAmendments(sections, config);
    new OldQuarantine(sections).migrate();
    dropCountOfFailedBids(sections);
    startAdmissionAfresh(sections);
    keepOpenTradesWhole(sections);
    OldCounterparties.migrate(sections, config, OldDateDoors.migrate(sections));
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
}
