package org.tidewater.server.http;

import org.tidewater.api.json.UpgradeState;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.http.control.Upgrades;

/** A process that leads, and has a release ready. */
final class StagedRelease implements Upgrades {
  static final String NEXT = "00000000000000b2";

  private UpgradeState.Stage stage = UpgradeState.Stage.READY;

  @Override
  public UpgradeState state(LedgerName ledger) {
    return new UpgradeState(
        "00000000000000a1", stage, stage == UpgradeState.Stage.NONE ? null : NEXT, null, false);
  }

  @Override
  public boolean begin(LedgerName ledger, String rules) {
    stage = UpgradeState.Stage.SWITCHING;
    return true;
  }

  @Override
  public void cancel() {
    stage = UpgradeState.Stage.NONE;
  }
}
