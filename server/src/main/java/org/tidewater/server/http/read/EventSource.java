package org.tidewater.server.http.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.tidewater.ledger.LedgerReader;

/** One client's numbered items, as an {@link EventStream} sends them. */
public interface EventSource<T> {
  /**
   * Those that follow a cursor.
   *
   * @param expired whether the cursor can no longer be followed
   * @param last the number of the newest
   */
  record Run<T>(List<T> items, boolean expired, long last) {}

  long newest(LedgerReader books);

  Run<T> after(LedgerReader books, long cursor, int limit);

  long numberOf(T item);

  ByteBuf encode(List<T> items, ByteBufAllocator allocator);

  /**
   * Whether they cost in step with the client's trades, and so need not wait for a read's turn. Any
   * thread may {@link #encode} such.
   */
  boolean mayLead();
}
