package org.tidewater.ledger.relay;

import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Leg;

/** Whoever is below a record: a child ledger, or one of this ledger's own instructions. */
public sealed interface Holder permits Child, Holder.Owner {
  /** The accounts that pay or receive this leg. */
  ResolvedLeg stake(Leg leg);

  /** Tells it from the others of its kind, in this replica's memory only. */
  int slot();

  /** Its {@link HolderCode}. */
  int code();

  /** One of this ledger's own instructions, which speaks to the relay just as a child does. */
  non-sealed interface Owner extends Holder {
    void tell(Message.Down message);

    /** Names it in the journal. */
    Cause.Origin origin();

    /** If not, its code follows from its origin. */
    boolean isReallocated();
  }
}
