package org.tidewater.ledger;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Events;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One ledger's whole state. The same commands at the same logged times give the same state, byte
 * for byte. Only {@link #apply} changes it.
 */
public final class Ledger {
  private final LedgerConfig config;
  private final Links links;
  private long nowMillis;

  public Ledger(LedgerConfig config) {
    this.config = config;
    this.links = new Links(config.neighbours());
  }

  /** Rebuilds a ledger from {@link #snapshot}. */
  public static Ledger restore(LedgerConfig config, List<byte[]> chunks) {
    Ledger ledger = new Ledger(config);
    ledger.links.restore(new ByteReader(chunks.getFirst()));
    return ledger;
  }

  /** Runs the timers that are due, then the command. An exception means a broken invariant. */
  public Result apply(long timeMillis, Command command) {
    nowMillis = Math.max(nowMillis, timeMillis);
    return Result.DONE;
  }

  /**
   * The whole state as chunks of at most 1 MiB. Nobody may change them, so any thread may read
   * them.
   */
  public List<byte[]> snapshot() {
    ByteWriter out = new ByteWriter();
    links.write(out);
    return List.of(out.toArray());
  }

  public LedgerConfig config() {
    return config;
  }

  /** The log's clock, which never goes back. */
  public long nowMillis() {
    return nowMillis;
  }

  /**
   * The earliest time at which a {@link Command.Tick} would do something, or {@code
   * Long.MAX_VALUE}.
   */
  public long nextTimerMillis() {
    return Long.MAX_VALUE;
  }

  /** For reading outboxes and positions. */
  public Links links() {
    return links;
  }

  /** Whom a fresh read, or a child's SYNC, must ask first; null if the books here are fresh. */
  public @Nullable LedgerName syncTarget(Tree tree) {
    return null;
  }

  public Balances balances(BalanceQuery query) {
    return new Balances.Refused(Refusal.UNKNOWN_ACCOUNT);
  }

  public @Nullable Instruction lookUp(ClientId client, Reference reference) {
    return null;
  }

  /** Up to {@code limit} of a client's outcomes that follow the event numbered {@code after}. */
  public Events events(ClientId client, long after, int limit) {
    return new Events(List.of(), false, 0);
  }

  /** Grows with every outcome of any client: a cheap way to see that there are new events. */
  public long outcomeCount() {
    return 0;
  }

  /**
   * Looks at every open lock, so it is for status calls. {@code wallMillis} judges what is overdue.
   */
  public Health health(long wallMillis) {
    return new Health(0, 0, 0, 0, 0, 0, 0, List.of(), Map.of(), 0, 0);
  }
}
