package org.tidewater.replica.log;

import java.util.PrimitiveIterator;
import org.tidewater.ledger.Scales;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.message.MessageRun;

/**
 * The weight of the blocks that one part of an entry names: its messages, or its requests. A few
 * bytes can name a thousand allocations, so an entry's size does not bound its work. Each part has
 * its own room, so that neither waits for the other's crowd.
 */
public final class EntryWeight {
  /** A leader stops adding to a part of this weight: twenty blocks of 1,000 allocations. */
  public static final int FULL = 2_000;

  private final Scales scales;
  private boolean mayNameUnapplied;
  private boolean addsBlock;
  private long weight;

  /**
   * {@code blocksInFlight} says that earlier entries add blocks that the scales do not know yet.
   */
  public EntryWeight(Scales scales, boolean blocksInFlight) {
    this.scales = scales;
    this.mayNameUnapplied = blocksInFlight;
  }

  public void add(Requests requests) {
    weight += requests.blockWeight();
    addsBlock |= requests.blockWeight() > 0;
    mayNameUnapplied |= addsBlock;
    if (mayNameUnapplied || scales.hasOpenBlock()) {
      for (Control control : requests.controls()) {
        weight += scales.weightOf(control).orElse(mayNameUnapplied ? Order.Settle.MAX_WEIGHT : 0);
      }
    }
  }

  /** Adds as many of the first messages as it has room for, and returns how many. */
  public int addFirstOf(MessageRun run) {
    if (!scales.hasOpenBlock()) {
      return run.size();
    }
    int count = 0;
    for (PrimitiveIterator.OfInt next = scales.weightsOf(run);
        next.hasNext() && !isFull();
        count++) {
      weight += next.nextInt();
    }
    return count;
  }

  public boolean isFull() {
    return weight >= FULL;
  }

  public boolean addsBlock() {
    return addsBlock;
  }
}
