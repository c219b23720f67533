package org.tidewater.ledger.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;

/**
 * How far an instruction by name has come with its counterparty.
 *
 * @param agreed null while it is unmatched
 * @param original once it is amended, a checksum of its first order, by which a repeat of that is
 *     known
 * @param nearest only in a read of the whole order of one that is open and unmatched
 */
public record Match(
    @Nullable Agreed agreed,
    boolean counterpartyCancels,
    int original,
    @Nullable NearMiss nearest) {
  /**
   * What settles, which may differ from what this side instructed.
   *
   * @param cashUnits the seller's amount, or 0 if no cash moves
   * @param deadline the earlier of the two
   * @param date the later of the two
   */
  public record Agreed(long cashUnits, Deadline deadline, SettlementDate date) {}

  /** The allegement that is most like an instruction, and the terms that keep the two apart. */
  public record NearMiss(Allegement allegement, List<Field> differences) {}

  public boolean isMatched() {
    return agreed != null;
  }
}
