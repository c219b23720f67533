package org.tidewater.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Cover;
import org.tidewater.api.text.Remedies;
import org.tidewater.cli.client.DocumentText;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "condition",
    description = {
      "Shows a ledger's links and alarms, and what a restored ledger is missing.",
      "Exits 0 if it serves. Needs an operator's credential."
    })
public final class ConditionCommand extends LedgerCommand {
  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      arity = "0..1",
      fallbackValue = "300",
      description =
          "First waits for every neighbour's answer to a restored ledger (default: ${FALLBACK-VALUE}).")
  private int waitSeconds;

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    if (waitSeconds > 0) {
      new Polling(Duration.ofSeconds(waitSeconds))
          .await(() -> {
            Condition now = client.operator().condition().join();
            return now.stage() == Condition.Stage.UNCONFIRMED
                    || now.stage() == Condition.Stage.REBUILDING
                    || (now.lagging() != null && now.stage() != Condition.Stage.HALTED)
                ? Optional.of(verdict(now))
                : Optional.empty();
          });
    }
    Condition now = client.operator().condition().join();
    ApiError unproved = null;
    if (now.stage() == Condition.Stage.SERVING) {
      // One replica's books say that too while it is alone, or on an empty disk.
      try {
        now = client.operator().freshCondition().join();
      } catch (CompletionException e) {
        unproved = ApiException.errorOf(e);
        if (unproved == null) {
          throw e;
        }
      }
    }
    String verdict =
        unproved == null ? verdict(now) : now.ledger() + " does not serve: " + unproved.message();
    if (unproved != null || now.lagging() != null) {
      verdict += client.status(false).join().whyLeaderless().map(why -> "\n" + why).orElse("");
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NEIGHBOUR", "STATE", "SENT", "ACKNOWLEDGED", "RECEIVED"));
    for (Condition.LinkCondition link : now.links()) {
      rows.add(
          List.of(
              link.neighbour(),
              state(now, link),
              Long.toString(link.sent()),
              Long.toString(link.acknowledged()),
              Long.toString(link.received())));
    }
    print(
        now,
        DocumentText.table(rows, 2)
            + (Boolean.TRUE.equals(now.totalsRequired())
                ? "\nevery file needs a control total"
                : "")
            + "\n"
            + cover(now)
            + verdict
            + alarms(now));
    return unproved == null && now.stage() == Condition.Stage.SERVING && !isMismatched(now);
  }

  private static boolean isStuck(Condition now) {
    return now.stage() == Condition.Stage.BEHIND || now.stage() == Condition.Stage.HALTED;
  }

  private static boolean isMismatched(Condition now) {
    return now.alarms().containsKey("omnibus_mismatch");
  }

  static String openWork(Condition now) {
    return now.openInstructions()
        + " instructions and "
        + now.openRecords()
        + " EXPECTs and locks open";
  }

  private static String state(Condition now, Condition.LinkCondition link) {
    Condition.Gap gap = link.gap();
    if (gap != null) {
      return gap.equals(Condition.Gap.NONE)
          ? "confirmed"
          : "MISSING " + gap.sent() + " sent and " + gap.received() + " received";
    }
    if (now.stage() != Condition.Stage.SERVING) {
      if (link.unwitnessed() != null) {
        return "restored or frozen too";
      }
      return link.excused() == null ? "no answer yet" : "excused";
    }
    if (link.closed() != null) {
      return "closed";
    }
    return Boolean.TRUE.equals(link.suspended()) ? "suspended" : "open";
  }

  private static String verdict(Condition now) {
    if (now.lagging() != null && !isStuck(now)) {
      return "the replica of " + now.ledger() + " that answered has not caught up";
    } else if (now.stage() == Condition.Stage.SERVING && isMismatched(now)) {
      return now.ledger()
          + " is frozen until its omnibus is reconciled; see docs/operate/alarms.md";
    }
    Cover cover = now.keeper();
    if (cover != null && cover.awaitsFunds()) {
      return now.ledger() + " serves nothing, since " + cover.reason();
    }
    return now.ledger()
        + switch (now.stage()) {
          case SERVING ->
              (now.draining() ? " is draining, with " : " is serving, with ") + openWork(now);
          case UNCONFIRMED ->
              " has books from %s, and serves nothing until these have confirmed their links: %s"
                      .formatted(now.booksAt(), String.join(", ", now.unheard()))
                  + unwitnessed(now);
          case HALTED ->
              " is halted: its books are from %s, and may lack work that was acknowledged; see docs/operate/disaster.md"
                  .formatted(now.booksAt());
          case REBUILDING ->
              " is being rebuilt, and waits to hear from " + String.join(", ", now.unheard());
          case BEHIND ->
              " is frozen: its books are from %s, and it has lost messages since, or cannot prove that it has not. Look for a later disk, or run 'tidewater rebuild'; see docs/operate/disaster.md"
                  .formatted(now.booksAt());
        };
  }

  private static String unwitnessed(Condition now) {
    return now.links().stream().anyMatch(link -> link.unwitnessed() != null)
        ? ". A neighbour that is restored or frozen too may lack the same messages; if the wait does not end, see 'Rebuild a ledger' in docs/operate/disaster.md"
        : "";
  }

  private static String alarms(Condition now) {
    if (now.alarms().isEmpty()) {
      return "";
    }
    return "\nalarms: "
        + String.join(", ", now.alarms().keySet().stream().map(Remedies::explain).toList())
        + (now.alarms().containsKey("suspense")
            ? "\n'tidewater suspense list' shows what is left open"
            : "")
        + (now.alarms().containsKey("restored") || now.alarms().containsKey("rebuilt")
            ? "\nIt was rebuilt, or restored from a backup or from its keeper without proof, so later changes that no neighbour saw are lost; run 'tidewater next-step'"
            : "")
        + RebuildWatch.drainNote(now);
  }

  private static String cover(Condition now) {
    Cover cover = now.keeper();
    if (cover == null) {
      return "";
    }
    return "It is "
        + cover.describe()
        + (cover.isCovered() ? " by its keeper.\n" : "; see docs/operate/disaster.md\n");
  }
}
