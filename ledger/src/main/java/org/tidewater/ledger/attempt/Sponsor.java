package org.tidewater.ledger.attempt;

import org.tidewater.ledger.relay.Holder;
import org.tidewater.protocol.value.Direction;

/** Whoever funds and paces the parties' attempts. It hears of each step as that is taken. */
public interface Sponsor<P extends Party> {
  /** The party as a relay knows it. */
  Holder.Owner holder(P party);

  void begins(P party);

  boolean mayBid(P party);

  /** It is about to send an EXPECT. */
  void expects(P party);

  /** It has sent an EXPECT with no bid. */
  void asked(P party);

  /** Its EXPECT has ended. */
  void answered(P party);

  /** Its counterparty is there. Returns whether it has the funds. */
  boolean mayLock(P party);

  void locked(P party);

  /** Its parent has given its lock back. */
  void refunded(P party);

  /** A rebuild has dropped its lock. */
  void unlocked(P party);

  /** Just before the leg is marked as booked. */
  void willBook(P party, Direction direction);

  void paid(P party);
}
