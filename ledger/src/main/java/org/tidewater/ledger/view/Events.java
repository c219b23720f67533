package org.tidewater.ledger.view;

import java.util.List;
import org.tidewater.ledger.command.Instruction;

/**
 * A run of one client's outcomes, in order and with none missing.
 *
 * @param expired whether some event after the cursor is no longer kept, or a restore lost the
 *     cursor's own. Then none is given
 * @param last the number of this client's newest event here, or 0
 */
public record Events(List<Instruction> outcomes, boolean expired, long last) {
  /** A run of events ends once its blocks weigh this much, for they are decoded whole. */
  public static final int MAX_BLOCK_WEIGHT = 1_000;

  public static int blockWeight(Instruction outcome) {
    int weight = outcome.order().weight();
    return weight > 1 ? weight : 0;
  }
}
