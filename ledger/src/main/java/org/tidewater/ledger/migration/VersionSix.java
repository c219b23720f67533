package org.tidewater.ledger.migration;

import org.tidewater.ledger.section.StoredSections;

/** The steps from the layouts of 0.6.0 to today's. */
final class VersionSix {
  static final int VERSION = 6;

  private VersionSix() {}

  static void migrate(StoredSections sections) {
    // Each section that has changed since takes its own step, which is called from here.
  }
}
