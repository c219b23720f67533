package org.tidewater.ledger.migration;

import org.tidewater.ledger.corporate.CorporateActions;
import org.tidewater.ledger.section.StoredSections;

/** The steps from the layouts of 0.6.0 to today's. */
public final class VersionSix {
  static final int VERSION = 6;

  private VersionSix() {}

  /** The steps that need the restored parts, and not only their bytes. */
  public static void complete(int version, CorporateActions actions) {
    if (version <= VERSION) {
      actions.takeOver();
    }
  }

  static void migrate(StoredSections sections) {
    // Each section that has changed since takes its own step, which is called from here.
  }
}
