package org.tidewater.ledger.pair;

import org.tidewater.ledger.view.Directory;

/** Takes bodies to one counterparty, in order and once each. */
sealed interface Conduit permits Channel, Circuit {
  int MOST_QUEUED = 1_024;

  /** False if too many are waiting. */
  boolean send(byte[] body);

  /** For a ledger that has lost, or cannot trust, what the two have said so far. */
  void renew();

  /** Shows the counterparty which of its cards this ledger now uses. */
  void greet();

  int queued();

  int acknowledged();

  /** As {@link Letter#backlog}, in the last note that came. */
  int theirBacklog();

  Directory.State state();
}
