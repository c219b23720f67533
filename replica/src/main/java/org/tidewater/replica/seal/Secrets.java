package org.tidewater.replica.seal;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Derives each instruction's secret from the ledger's key. So one that is sent again, to a ledger
 * that has lost it, has the hash that it had before. See journal/secrets-and-links.md.
 */
public final class Secrets {
  private static final String HMAC = "HmacSHA256";
  private static final int OF_AN_INSTRUCTION = 1;
  private static final int OF_A_POOL = 2;

  private final Mac mac;
  private final ByteWriter fields = new ByteWriter();

  public Secrets(LedgerKey key) {
    try {
      mac = Mac.getInstance(HMAC);
      mac.init(key.derive("secrets", new byte[0]));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  /** No account counts, or two splits of one trade would give different bytes outside. */
  public synchronized Secret of(ClientId client, Reference reference, Order.Settle order) {
    ByName byName = order.byName();
    Remarks.Pool pool = order.remarks().pool();
    fields.clear();
    client.write(fields.writeByte(pool == null ? OF_AN_INSTRUCTION : OF_A_POOL));
    fields.writeString((pool == null ? reference : pool.id()).composed()).writeEnum(order.side());
    if (pool == null) { // A part's amounts are its split. Its block's secret takes in the totals.
      fields.writeNullable(order.securities(), (split, out) -> split.leg().simplified().write(out));
      fields.writeNullable(order.cash(), (split, out) -> split.leg().write(out));
    }
    order.deadline().write(fields);
    fields.writeInt(byName == null ? 0 : byName.amendment());
    mac.update(fields.view());
    return Secret.read(new ByteReader(mac.doFinal()));
  }

  /**
   * The secret of a reallocated block, had it come as a pool under this reference. Null for any
   * other order, whose own form tells.
   */
  public @Nullable Secret ifPooled(ClientId client, Reference reference, Order order) {
    if (order instanceof Order.Settle block
        && block.reallocation() > 0
        && block.amendment() == 0
        && block.needsSecret()
        && block.securities() != null) {
      Order.Settle part = block.remarked(Remarks.NONE.in(new Remarks.Pool(reference, 1)));
      return Pooling.secretOf(block, of(client, reference, part), new Hasher());
    }
    return null;
  }
}
