package org.tidewater.ledger.migration;

import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.intake.Reception;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.wire.ByteReader;
import tools.jackson.databind.json.JsonMapper;

/** What 0.4.0 left out of its books, or left in them. */
public final class VersionFour {
  private static final int VERSION = 4;

  private VersionFour() {}

  /**
   * It kept nothing of the versions that an amendment replaced, so a leader must look for those in
   * the record of actions. 0.5.0 has not done that for the books that it took over, and they do not
   * say when that was.
   */
  static void askForAmendments(StoredSections sections, LedgerConfig config) {
    sections.remove("old-amendments");
    boolean beganLater =
        sections.has("ticket-marks") && sections.read("ticket-marks").readBoolean();
    if (config.role() == Role.INSTITUTION && !beganLater && sections.has("matching")) {
      ByteReader context = sections.read("context");
      long nowMillis =
          new JsonMapper()
              .readTree(context.readRaw(context.remaining()))
              .path("nowMillis")
              .asLong();
      sections.put("unrecorded-amendments", out -> out.writeLong(nowMillis));
    }
  }

  /** The steps that need the restored parts, and not only their bytes. */
  public static void complete(int version, Naming naming, Reception reception) {
    if (version == VERSION) {
      // It stored no listing for an instruction that had sent no note.
      naming.enterAll();
      // It kept the request for approval of an instruction that had ended without one.
      reception
          .proposals()
          .dropWaiting(one -> {
            Instruction found = reception.lookUp(one.client(), one.reference(), Abridgement.BRIEF);
            return found == null || found.status().isFinal();
          });
    }
  }
}
