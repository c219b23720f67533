package org.tidewater.ledger.liquidity;

import java.util.NavigableMap;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.section.Section;

/** The operator's choice of pause for each sub-tree. */
public final class PausePolicies extends SubtreeSettings<PausePolicy> {
  private record Stored(long revision, NavigableMap<String, PausePolicy> policies) {}

  PausePolicies() {
    super(PausePolicy.FULL, Field.PAUSE_REVISION);
  }

  public Result change(Command.SetPause change, Book book) {
    return change(change.subtree(), change.policy(), change.revision(), book);
  }

  /** A block takes the longest pause of its accounts'. */
  PausePolicy of(ResolvedLeg stake) {
    PausePolicy strictest = isEmpty() ? PausePolicy.FULL : PausePolicy.OFF;
    for (int share = 0; strictest != PausePolicy.FULL && share < stake.shares(); share++) {
      PausePolicy policy = of(stake.account(share).path());
      strictest = policy.mostMillis() > strictest.mostMillis() ? policy : strictest;
    }
    return strictest;
  }

  Section section() {
    return Section.ofRecord(
        "pause-policies",
        Stored.class,
        () -> new Stored(revision().number(), copy()),
        stored -> restore(stored.revision(), stored.policies()));
  }
}
