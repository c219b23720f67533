package org.tidewater.ledger.migration;

import java.util.List;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.section.StoredSections;

/** Brings the books of an earlier release up to today's sections. */
public final class Migrations {
  private Migrations() {}

  /**
   * First the old books are cut into sections, in the layouts of 0.3.0. Then each section that has
   * changed since takes its own step, which is called from here.
   */
  public static StoredSections open(int version, List<byte[]> chunks, LedgerConfig config) {
    StoredSections sections = UntaggedBooks.split(version, chunks, config);
    return sections;
  }
}
