package org.tidewater.server.translate;

import java.time.Instant;
import org.tidewater.api.json.StatusChange;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.view.Change;

/** A feed's changes as the API shows them. */
public final class ChangeViews {
  private ChangeViews() {}

  public static StatusChange of(ClientId client, Change change) {
    Instant at = Instant.ofEpochMilli(change.atMillis());
    return switch (change) {
      case Change.OfInstruction(long number, long atMillis, var instruction, _) ->
          new StatusChange(
              number,
              at,
              instruction.status().isFinal() ? StatusChange.Kind.OUTCOME : StatusChange.Kind.STATUS,
              InstructionViews.state(client, instruction, atMillis),
              null);
      case Change.OfAllegement(long number, _, var allegement, boolean hasGone) ->
          new StatusChange(
              number,
              at,
              hasGone ? StatusChange.Kind.NO_LONGER_ALLEGED : StatusChange.Kind.ALLEGED,
              null,
              MatchViews.allegement(allegement));
    };
  }
}
