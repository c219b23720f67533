package org.tidewater.replica.member;

import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.operate.Protection;

/**
 * How much of a ledger's work comes before a tag that is lodged outside it. Disks that lack such
 * work lack that tag too, and halt. Books that were just loaded count as work, all of them.
 */
final class LodgedWork {
  private static final long NONE = -1;

  private final Protection protection;
  private CoverTag tag;
  private long tagIndex = NONE;
  private long lodgedIndex = NONE;
  private long workIndex;

  LodgedWork(Protection protection, long appliedIndex) {
    this.protection = protection;
    this.tag = awaitedTag();
    this.workIndex = appliedIndex;
  }

  /** That entry has a request of any kind, or an outcome. */
  void worked(long index) {
    workIndex = index;
  }

  void applied(long index) {
    if (!awaitedTag().equals(tag)) {
      tag = awaitedTag();
      tagIndex = index;
      // A turn may be that of a start on old disks, whose earlier tags prove nothing.
      workIndex = protection.isRenewing() ? workIndex : index;
    }
    lodgedIndex = protection.isLodged() ? tagIndex : lodgedIndex;
  }

  /** A covered ledger's renewals pass for lodged at once, and so must not count here. */
  private CoverTag awaitedTag() {
    return protection.isCovered() ? protection.run() : protection.tag();
  }

  /** The last entry that an answer from the books as they stand may tell of. */
  long workIndex() {
    return workIndex;
  }

  /** Whether that work, once past the gate, can no longer be lost unnoticed. */
  boolean includes(long index) {
    return lodgedIndex >= index
        || (protection.isCovered() && protection.isLodged())
        || protection.interim() == Protection.Interim.EVERYBODY
        || protection.isWaived();
  }
}
