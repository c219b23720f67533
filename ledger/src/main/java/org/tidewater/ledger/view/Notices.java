package org.tidewater.ledger.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;

/** As {@link Events}, with only what an event stream tells of each outcome. */
public record Notices(List<Notice> notices, boolean expired, long last) {
  /**
   * How one instruction ended.
   *
   * @param match null unless it went by name
   * @param divided its order, only if it went in parts
   */
  public record Notice(
      long event,
      Reference reference,
      Status status,
      long finishedMillis,
      @Nullable Match match,
      Order.@Nullable Settle divided) {
    public static Notice of(Instruction finished) {
      return new Notice(
          finished.event(),
          finished.reference(),
          finished.status(),
          finished.finishedMillis(),
          finished.match(),
          finished.parts() == null ? null : (Order.Settle) finished.order());
    }
  }
}
