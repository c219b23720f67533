package org.tidewater.ledger.archive;

import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.LoggedOrder;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A reference and its order, as the bytes that begin an outcome's record. An open instruction keeps
 * them so too, and is one small array in place of twenty objects.
 */
public final class StoredOrder {
  private StoredOrder() {}

  /** A ticket that only repeats the order's terms and the hash is left out. */
  public static byte[] encode(Reference reference, Order order, ByteWriter scratch) {
    return encode(reference, order, LoggedOrder.NONE, scratch);
  }

  public static byte[] encode(
      Reference reference, Order order, LoggedOrder logged, ByteWriter scratch) {
    scratch.clear();
    Compact.writeText(reference.value(), scratch);
    if (order instanceof Order.Settle settle) {
      OrderCodec.writeBesideItsHash(settle, logged, scratch);
    } else {
      OrderCodec.write(order, scratch);
    }
    return scratch.toArray();
  }

  public static Reference reference(byte[] stored) {
    return new Reference(Compact.readText(new ByteReader(stored)));
  }

  public static Order.Settle order(byte[] stored, HashLock hash, Abridgement abridgement) {
    ByteReader in = new ByteReader(stored);
    var _ = Compact.readText(in);
    Order.Settle order = (Order.Settle) OrderCodec.read(in, abridgement);
    return order.needsSecret() || order.ticket() != null
        ? order
        : order.withTicket(order.ticketFor(hash));
  }
}
