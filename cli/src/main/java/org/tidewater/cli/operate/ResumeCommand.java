package org.tidewater.cli.operate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Json;
import org.tidewater.cli.client.ProcedureCommand;
import org.tidewater.ledger.config.Limit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "resume",
    description = {"Ends a drain, or a child's suspension.", "Needs an operator's credential."})
public final class ResumeCommand extends ProcedureCommand {
  @Option(names = "--child", paramLabel = "NAME", description = "The child that was suspended.")
  private @Nullable String child;

  @Option(
      names = "--confirm-cards",
      description =
          "After a loss: your word that every card is still to be trusted, with its aliases.")
  private boolean cardsConfirmed;

  @Option(
      names = "--postings-days",
      paramLabel = "N",
      description =
          "After a loss: how long to keep postings. Until that is stated, none is dropped.")
  private @Nullable Integer postingsDays;

  @Override
  protected void checkOptions() {
    if (child != null) {
      refuseIdle("with --child", "--confirm-cards", "--postings-days");
    } else if (postingsDays != null) {
      requireWithin("--postings-days", postingsDays, 1, Integer.MAX_VALUE);
    }
  }

  /** A child that was excused may return long after the other steps. */
  @Override
  protected boolean isStepAfterLoss(Condition now) {
    return now.mendsLoss()
        || now.links().stream()
            .anyMatch(link -> link.neighbour().equals(child) && link.excused() != null);
  }

  @Override
  protected boolean run(LedgerClient client) {
    OperatorClient operator = client.operator();
    if (child == null && !cardsConfirmed && operator.freshCondition().join().cardsHeld() != null) {
      throw misuse(
          "nothing was resumed, since the loss may have brought back a card that was revoked, or an alias that was removed. Check 'tidewater counterparty list' against your records, mend it, and add --confirm-cards");
    }
    if (postingsDays != null) {
      operator.raiseLimit(Json.name(Limit.POSTINGS_DAYS), postingsDays).join();
    }
    (cardsConfirmed ? operator.confirmCardsAndResume() : operator.resume(child)).join();
    Condition now = client.operator().freshCondition().join();
    List<String> suspended =
        now.links().stream()
            .filter(link -> Boolean.TRUE.equals(link.suspended()) && link.closed() == null)
            .map(Condition.LinkCondition::neighbour)
            .toList();
    print(
        now,
        (child == null ? now.ledger() : child)
            + " is resumed"
            + (now.draining() ? ", but " + now.ledger() + " is still draining" : "")
            + (suspended.isEmpty() ? "" : "; still suspended: " + String.join(", ", suspended))
            + (child == null && now.keepsAllPostings() != null
                ? "\nIt drops no posting until you run this with --postings-days, since a longer keeping time may be lost"
                : ""));
    return true;
  }
}
