package org.tidewater.ledger.relay;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.message.Message;

/** Finds who holds each of a tree's records, and tells them. */
final class Holders {
  private final Context context;
  private final Children children;
  private final IntFunction<Holder.Owner> owners;

  Holders(Context context, Children children, IntFunction<Holder.Owner> owners) {
    this.context = context;
    this.children = children;
    this.owners = owners;
  }

  Holder of(OpenRecord record) {
    return record.isOwn() ? owners.apply(record.holderSlot()) : children.at(record.holderSlot());
  }

  int codeOf(OpenRecord record) {
    return record.isOwn() && !record.isPayment() ? HolderCode.OWN : of(record).code();
  }

  void tell(Holder holder, Message.Down message) {
    switch (holder) {
      case Child child -> child.link.send(message);
      case Holder.Owner owner -> context.later(() -> owner.tell(message));
    }
  }

  @Nullable Child childOn(Link link) {
    return children.on(link);
  }
}
