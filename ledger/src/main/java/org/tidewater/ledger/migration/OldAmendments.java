package org.tidewater.ledger.migration;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.posting.Action;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.SettlementDate;

/**
 * 0.4.0 forgot an amended instruction by its last version's deadline, though an earlier version
 * could have a later one. Only the record of actions still shows that its reference was amended.
 */
public final class OldAmendments {
  /** So long after an amendment, every version that it replaced is past its deadline. */
  private static final long ANY_VERSION_MILLIS = Ladder.HORIZON_MILLIS + SettlementDate.DAY_MILLIS;

  private OldAmendments() {}

  /** The instructions of which a replaced version may still have been good at that time. */
  public static List<Command.Amended.Of> in(Postings postings, long upgradeMillis) {
    long fromMillis = Math.max(postings.keptFromMillis(), upgradeMillis - ANY_VERSION_MILLIS);
    return postings
        .actions(fromMillis, upgradeMillis + 1)
        .map(JournalLine.Acted::action)
        .filter(action -> action.verb() == Action.Verb.AMEND)
        .map(action ->
            new Command.Amended.Of(
                requireNonNull(action.client()), new Reference(action.subject())))
        .distinct()
        .toList();
  }
}
