package org.tidewater.cli.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Receipt;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that starts one side of a trade or a transfer. */
abstract class SettlingCommand extends InstructingCommand {
  final TermOptions terms = new TermOptions();

  @Option(
      names = "--wait",
      order = AFTER_TERMS,
      description = "Waits for the outcome, and fails unless it is settled.")
  private boolean waits;

  /** The last one that was counted from now. A claim needs it, so the user is told. */
  private volatile @Nullable String drawnDeadline;

  /** The fields that the command has no option for, because it spells them in its own way. */
  abstract Set<InstructionField> ownFields();

  /** Whether the instruction is one from before a loss, which may only claim its legs. */
  boolean claims() {
    return false;
  }

  /** Whether such a claim bears its sender's word that it has no rival. */
  boolean isCertain() {
    return false;
  }

  @Override
  protected final long epochFor(LedgerClient client, long ofProfile) {
    return claims() ? epochOfBooks(client) : ofProfile;
  }

  @Spec
  final void addTerms(CommandSpec command) {
    Set<InstructionField> fields = EnumSet.complementOf(EnumSet.of(InstructionField.REFERENCE));
    fields.removeAll(ownFields());
    terms.addTo(command, fields);
  }

  /** Sends the instruction that the options give. {@code own} has its {@link #ownFields}. */
  final boolean settle(LedgerClient client, Function<InstructionField, @Nullable Object> own) {
    InstructionRequest request =
        InstructionRequest.of(
                field -> ownFields().contains(field) ? own.apply(field) : terms.value(field))
            .with(InstructionField.REFERENCE, reference());
    boolean hasImpliedDeadline =
        request.deadline() == null
            && (request.ticket() != null || request.settlementDate() != null);
    if (claims()) {
      require(isGiven("--reference"), "a claim needs the --reference that was first sent");
      require(
          hasImpliedDeadline
              || (request.deadline() != null && RelativeDeadline.parse(request.deadline()) == null),
          "a claim needs --deadline as the date and time that was first sent, and not from now");
      return follow(
          client, report(isCertain() ? client.claimAsCertain(request) : client.claim(request)));
    } else if (hasImpliedDeadline) {
      return follow(client, report(client.instructAfresh(() -> request)));
    }
    return follow(
        client, send(client, deadline -> request.with(InstructionField.DEADLINE, deadline)));
  }

  /** Waits for the outcome, if that was asked for. */
  final boolean follow(LedgerClient client, Receipt receipt) {
    if (!waits || receipt.status().isFinal()) {
      return !receipt.status().isFinal() || receipt.status() == InstructionStatus.SETTLED;
    }
    out().flush();
    InstructionState state = outcome(client);
    print(state, DocumentText.headline(state));
    return state.status() == InstructionStatus.SETTLED;
  }

  /** The instruction is in the books, so a look-up that fails must not read as its end. */
  private InstructionState outcome(LedgerClient client) {
    try {
      return Polling.ENDLESS.poll(() -> lookUp(client), now -> now.status().isFinal());
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null) {
        throw e;
      }
      noteDoubt();
      throw new ApiException(
          ErrorCode.UNKNOWN_OUTCOME,
          null,
          "it was accepted, and may still settle, but the wait failed: " + error.message());
    }
  }

  /** The conflict may be with an earlier run's copy, which came just after the look-up. */
  private Receipt send(LedgerClient client, Function<String, InstructionRequest> withDeadline) {
    Supplier<String> first = deadline(client, withDeadline);
    try {
      Receipt receipt = report(client.instructAfresh(() -> withDeadline.apply(first.get())));
      if (drawnDeadline != null) {
        note("Its deadline is " + drawnDeadline);
      }
      return receipt;
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (drawnDeadline == null || error == null || error.code() != ErrorCode.REFERENCE_CONFLICT) {
        throw e;
      }
      return report(sendStored(client, withDeadline));
    }
  }

  /**
   * The reference is in use, perhaps by this command, so no passing error may say that nothing is.
   */
  private CompletableFuture<Receipt> sendStored(
      LedgerClient client, Function<String, InstructionRequest> withDeadline) {
    try {
      return completedFuture(
          client.instruct(withDeadline.apply(deadline(client, withDeadline).get())).join());
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      return failedFuture(error == null ? e : new ApiException(error.afterDoubt()));
    }
  }

  /** Only terms and outcomes are wanted, which never change, so a cut-off parent is no error. */
  private InstructionState lookUp(LedgerClient client) {
    return client.desk().lookUp(reference(), Consistency.AS_IT_STANDS).join();
  }

  private Supplier<String> deadline(
      LedgerClient client, Function<String, InstructionRequest> withDeadline) {
    String deadline = terms.text(InstructionField.DEADLINE);
    if (deadline == null) {
      return fromNow(client, RelativeDeadline.DEFAULT, withDeadline);
    }

    RelativeDeadline term = RelativeDeadline.parse(deadline);
    return term == null ? deadline::toString : fromNow(client, term, withDeadline);
  }

  /**
   * A command that is run again keeps its first deadline, or it would conflict with itself. Its
   * term is told from when it arrived, so each try of a first run counts from its own start.
   */
  private Supplier<String> fromNow(
      LedgerClient client,
      RelativeDeadline term,
      Function<String, InstructionRequest> withDeadline) {
    InstructionState earlier = earlier(client);
    if (earlier != null && earlier.instruction() != null && earlier.timeline() != null) {
      String first = earlier.instruction().deadline();
      Instant instructedAt = earlier.timeline().instructedAt();
      boolean stillHasIt =
          first != null && term.gave(Instant.parse(first), instructedAt, timeout());
      boolean amends = withDeadline.apply(term.from(instructedAt).toString()).amendment() != null;
      if (earlier.instruction().amendment() != null && !amends) {
        // The ledger keeps only a checksum of the first version, but that tells a repeat.
        String found =
            Stream.concat(
                    Stream.ofNullable(stillHasIt ? first : null),
                    term.mayHaveGiven(instructedAt, timeout()).map(Instant::toString))
                .filter(deadline -> isRepeat(client, withDeadline.apply(deadline)))
                .findFirst()
                .orElseThrow(() ->
                    new ApiException(
                        ErrorCode.REFERENCE_CONFLICT,
                        "reference",
                        "this reference was first sent with other terms, has been amended and is %s; nothing new was instructed"
                            .formatted(Json.name(earlier.status()))));
        return found::toString;
      } else if (first != null && stillHasIt) {
        return first::toString;
      }
      throw new ApiException(
          ErrorCode.REFERENCE_CONFLICT,
          "deadline",
          "this reference was first sent with another term; to send it unchanged, "
              + (first == null ? "leave out --deadline" : "give --deadline " + first));
    }
    return () -> {
      String deadline = term.from(Instant.now()).toString();
      drawnDeadline = deadline;
      return deadline;
    };
  }

  /** Its reference is in use, so it cannot be taken for new. */
  private static boolean isRepeat(LedgerClient client, InstructionRequest request) {
    try {
      client.instruct(request).join();
      return true;
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null || error.code() != ErrorCode.REFERENCE_CONFLICT) {
        throw e;
      }
      return false;
    }
  }

  final @Nullable InstructionState earlier(LedgerClient client) {
    try {
      return lookUp(client);
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null || error.retry()) {
        throw e;
      }
      return null;
    }
  }
}
