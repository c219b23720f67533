package org.tidewater.server.http.control;

import java.io.IOException;
import org.tidewater.api.json.UpgradeState;
import org.tidewater.protocol.value.LedgerName;

/** A process's change of release, as one host's API sees it. Call it on that host's loop. */
public interface Upgrades {
  UpgradeState state(LedgerName ledger);

  /** Proposes the Stop. Returns false unless that ledger is led from here. */
  boolean begin(LedgerName ledger, String rules);

  void cancel() throws IOException;
}
