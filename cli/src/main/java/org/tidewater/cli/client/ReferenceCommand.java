package org.tidewater.cli.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.Waiting;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command on one instruction, which may be another client's if the caller supervises it. */
abstract class ReferenceCommand extends LedgerCommand {
  @Parameters(index = "0", paramLabel = "REFERENCE", description = "The instruction's reference.")
  String reference = "";

  @Option(
      names = "--client",
      paramLabel = "NAME",
      description = "Whose reference it is (default: your own).")
  private @Nullable String owner;

  abstract boolean run(DeskClient desk);

  @Override
  protected final boolean run(LedgerClient client) {
    return run(client.desk().of(owner));
  }

  /**
   * Sends a control that helps the instruction to settle. It may then do so at once, so only an
   * outcome that it had before makes the control vain.
   */
  final boolean further(DeskClient desk, Supplier<CompletableFuture<InstructionState>> control) {
    InstructionState before = asItStands(desk);
    InstructionState state = before.status().isFinal() ? before : control.get().join();
    print(state, DocumentText.headline(state));
    if (before.status().isFinal()) {
      return failure("It had its outcome already, so nothing changed.");
    } else if (before.isDecided()) {
      return failure("The trade was decided already, so this has no effect on it.");
    }
    return !state.status().isFinal()
        || state.status() == InstructionStatus.SETTLED
        || failure(
            state.parts() == null
                ? "It has ended without settling."
                : "It has ended before all its parts settled.");
  }

  /**
   * Prints where a control that is to stop the instruction has left it. An attempt that holds a
   * lock runs on, so its end is waited for.
   *
   * @param aim the statuses in which the control has done its work
   * @param vain what to say if it came too late
   */
  final boolean stop(
      DeskClient desk, InstructionState answer, Set<InstructionStatus> aim, String vain) {
    Predicate<InstructionState> known =
        now ->
            aim.contains(now.status())
                || now.status().isFinal()
                || now.isDecided()
                || (aim.contains(InstructionStatus.CANCELLED) && needsConsent(now));
    InstructionState state =
        known.test(answer)
            ? answer
            : new Polling(timeout()).poll(() -> lastKnown(desk, answer), known);
    print(state, DocumentText.headline(state));
    if (aim.contains(state.status())) {
      return true;
    } else if (aim.contains(InstructionStatus.CANCELLED) && needsConsent(state)) {
      Waiting waiting = state.waiting();
      return failure(
          waiting != null && waiting.rejected() != null
              ? "It was rejected and cannot settle, but it is matched, so it stays open until the counterparty cancels too."
              : "It is matched, so the request stands, and it may still settle until the counterparty cancels too.");
    }
    return failure(
        switch (state.status()) {
          case SETTLED -> "It had settled already, so " + vain + ".";
          case EXPIRED, CANCELLED, IRREGULAR, LOST, PARTLY_SETTLED ->
              "It had its outcome already, so " + vain + ".";
          case LOCKED, OVERDUE ->
              state.isDecided()
                  ? "The trade is decided, and will settle, so " + vain + "."
                  : "An attempt is under way, and may still settle. It stops only if that fails.";
          case HELD, SCHEDULED, SHORT, PENDING -> "It has not stopped.";
        });
  }

  private static boolean needsConsent(InstructionState state) {
    return state.matching() == Matching.MATCHED
        && !state.status().isFinal()
        && !state.isDecided()
        && !Boolean.TRUE.equals(state.counterpartyCancelRequested());
  }

  private InstructionState asItStands(DeskClient desk) {
    return desk.lookUp(reference, Consistency.AS_IT_STANDS).join();
  }

  /** The control is in the books, so a look-up that fails must not read as its refusal. */
  private InstructionState lastKnown(DeskClient desk, InstructionState known) {
    return desk.lookUp(reference, Consistency.AS_IT_STANDS).exceptionally(_ -> known).join();
  }

  private boolean failure(String why) {
    note(why);
    return false;
  }
}
