package org.tidewater.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Suspense;
import org.tidewater.server.config.RunningRules;

/** Takes books that have gone back in time through a rebuild, a step at a time. */
public final class RebuildWatch {
  /** Books that lack nothing are confirmed well within this, and then need no rebuild. */
  private static final Duration CONFIRMING = Duration.ofSeconds(10);

  private final Consumer<String> say;
  private final Set<String> doubts;
  private @Nullable Instant unconfirmedSince;
  private boolean hasAsked;

  /** It rebuilds a ledger that has had one of these alarms for too long. */
  public RebuildWatch(Consumer<String> say, String... doubts) {
    this.say = say;
    this.doubts = Set.of(doubts);
  }

  /** Does what can be done now, and says what is still awaited. */
  public Optional<String> step(OperatorClient operator, Condition now) throws IOException {
    if (now.stage() == Condition.Stage.REBUILDING) {
      return Optional.of(awaited(now));
    }
    if (now.alarms().keySet().containsAll(Set.of("rebuilt", "omnibus_mismatch"))) {
      throw new IOException(
          now.ledger()
              + " does not serve: its rebuilt totals differ from its omnibus at a parent. See omnibus_mismatch in docs/operate/alarms.md");
    }
    boolean unconfirmed = doubts.stream().anyMatch(now.alarms()::containsKey);
    unconfirmedSince =
        unconfirmed ? Objects.requireNonNullElseGet(unconfirmedSince, Instant::now) : null;
    if (now.stage() == Condition.Stage.BEHIND
        || (!hasAsked && now.alarms().containsKey("child_ahead"))
        || (unconfirmedSince != null && Instant.now().isAfter(unconfirmedSince.plus(CONFIRMING)))) {
      operator.rebuild().join();
      if (!hasAsked) {
        say.accept(
            "Rebuilding %s from its neighbours. Its own books are from %s."
                .formatted(now.ledger(), now.booksAt()));
      }
      hasAsked = true;
      return Optional.of(now.ledger() + " waits for a neighbour to bear out its clocks");
    }
    return now.stage() == Condition.Stage.SERVING
        ? Optional.empty()
        : Optional.of(unconfirmed(now));
  }

  /** What books wait for that no neighbour has found to be behind. */
  public static String unconfirmed(Condition now) {
    boolean isClosed =
        now.links().stream()
            .anyMatch(link -> link.closed() != null && now.unheard().contains(link.neighbour()));
    return now.ledger()
        + " waits to hear from "
        + String.join(", ", now.unheard())
        + (isClosed
            ? ". To go on without a child that is still closed, use 'tidewater excuse'"
            : "");
  }

  private static String awaited(Condition now) throws IOException {
    boolean isChild = false;
    for (Condition.LinkCondition link : now.links()) {
      if (link.keepsTooLittle() != null && link.excused() == null) {
        throw new IOException(
            "%s has not kept its postings back to %s, or booked some under an earlier release. Restore later books, and run this again"
                .formatted(link.neighbour(), now.booksAt()));
      }
      isChild |= link.suspended() != null && now.unheard().contains(link.neighbour());
    }
    return now.ledger()
        + " is being rebuilt, and waits to hear from "
        + String.join(", ", now.unheard())
        + (isChild ? ". To go on without a child that is gone, use 'tidewater excuse'" : "");
  }

  /** A line to add if other rules serve the ledger, as on disks from before an upgrade. */
  public static String releaseNote(OperatorClient operator) {
    return operator.upgradeState().join().rules().equals(RunningRules.RULES.toString())
        ? ""
        : "\nIt runs the release that wrote its data, and not this one. If that is the earlier, run 'tidewater upgrade'";
  }

  /** A line to add to what is said of a ledger that has lost work, or nothing. */
  public static String drainNote(Condition now) {
    return now.draining()
            && (now.alarms().containsKey("restored") || now.alarms().containsKey("rebuilt"))
        ? "\nIt is drained, since a suspension, a revoked card or a rule of four eyes may be lost. Enter those again, and then run 'tidewater resume --postings-days N'"
        : "";
  }

  /** Of a ledger that serves again. */
  public static String summary(String ledger, Suspense left) {
    return "%s is rebuilt, and serving. %s%nRun 'tidewater next-step' for what is left to do"
        .formatted(ledger, SuspenseCommand.describe(left));
  }
}
