package org.tidewater.ledger.migration;

import java.util.Collections;
import java.util.Set;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.corporate.CorporateActions;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.ledger.view.Alarm;

/** The steps from the layouts of 0.6.0 to today's. */
public final class VersionSix {
  static final int VERSION = 6;

  private VersionSix() {}

  /** The steps that need the restored parts, and not only their bytes. */
  public static void complete(int version, Context context, CorporateActions actions) {
    if (version <= VERSION) {
      // Only these alarms showed that the steps after a loss were unfinished.
      actions.takeOver(
          Collections.disjoint(context.alarms().keySet(), Set.of(Alarm.REBUILT, Alarm.RESTORED)));
    }
  }

  static void migrate(StoredSections sections) {
    // Each section that has changed since takes its own step, which is called from here.
  }
}
